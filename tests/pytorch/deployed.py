"""`embank serve`, and an exported model in ONNX Runtime beside it."""

import onnxruntime
import torch
import tritonclient.grpc as triton
from torch.utils._pytree import tree_leaves

from harness import Node


class Serving(Node):
    def __init__(self, folder, url, *flags, env=None):
        super().__init__(folder / "reader", ["serve", url, "--threads", 2, *flags], env)

    def __enter__(self):
        return self.spawn().wait_until_ready()

    def __exit__(self, *_):
        self.kill()


def in_onnx_runtime(exported, folder, address):
    """Returns a function of the model's arguments, which uses no PyTorch to compute."""
    sessions, client = [], triton.InferenceServerClient(address)
    for name in "ids", "program":
        torch.onnx.export(getattr(exported, name), f=folder / f"{name}.onnx", dynamo=True, verbose=False)
        sessions.append(onnxruntime.InferenceSession(folder / f"{name}.onnx"))

    def run(session, arrays):
        return session.run(
            None, {it.name: array for it, array in zip(session.get_inputs(), arrays, strict=True)}
        )

    def score(*inputs):
        arrays = [it.numpy() for it in tree_leaves(inputs)]
        wanted = zip(exported.tables, run(sessions[0], arrays), strict=True)
        asked = [triton.InferInput(name, it.shape, "INT64").set_data_from_numpy(it) for name, it in wanted]
        answer = client.infer("rows", asked, str(exported.version))
        return torch.from_numpy(run(sessions[1], arrays + [answer.as_numpy(it) for it in exported.tables])[0])

    return score
