"""The whole way from training a click model to a score, on a cluster that loses a server halfway.

    trainer --publish--> servers --> a folder --> two of `embank serve` <--Triton's client-- scorer

The scorer is a process of its own, which imports no PyTorch and knows only a reader's address.
It needs `pip install 'tritonclient[grpc]'`.
"""

import argparse
import multiprocessing
import socket
import tempfile
import time
from contextlib import ExitStack
from typing import Any

import launch
import numpy as np

import embank
from embank.workloads import Stream

DIM, BATCH, HELDOUT, READERS = 16, 512, 5_000, 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--versions", type=int, default=20)
    parser.add_argument("--every", type=float, default=1, help="seconds from one version to the next")
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")

    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="embank-"))
        address = stack.enter_context(launch.cluster(3, 6, "--checkpoint-root", folder))
        peers = free_addresses(READERS)
        for part in range(READERS):
            flags = "--part", f"{part}/{READERS}", "--peers", ",".join(peers)
            stack.enter_context(launch.running("serve", folder, *flags))

        last_version, results = context.Value("q", 0), context.Queue()
        context.Process(target=score, args=(peers[0], last_version, results), daemon=True).start()
        client = stack.enter_context(embank.connect(address))
        last_version.value, evaluated = train(client, folder, options.versions, options.every)
        error = abs(results.get(timeout=60) - evaluated).max()
    print(f"With rows of int8, the served logits differ from the model's by at most {error:.4f}")


def by_table(ids: np.ndarray) -> dict[str, np.ndarray]:
    """A sample's first fields are about its user, and the others about the ad."""
    return {"users": ids.view(np.int64)[:, :6], "ads": ids.view(np.int64)[:, 6:]}


def train(client: embank.Client, folder: str, versions: int, every: float) -> tuple[int, np.ndarray]:
    """Returns the last version, and the model's logits for the held-out samples."""
    import torch
    from demo import kill_a_server

    model = torch.nn.ModuleDict(
        {name: embank.torch.EmbeddingBag(client.table(name, DIM), mode="sum") for name in ("users", "ads")}
    )
    model["tower"] = torch.nn.Sequential(
        torch.nn.Linear(2 * DIM, 32), torch.nn.ReLU(), torch.nn.Linear(32, 1)
    )
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model["tower"].parameters()))

    def logits_of(ids: np.ndarray) -> torch.Tensor:
        pooled = [model[name](torch.tensor(it)) for name, it in by_table(ids).items()]
        return model["tower"](torch.cat(pooled, 1)).squeeze(1)

    stream = Stream("clicks")
    for version in range(versions):
        end = time.monotonic() + every
        embank.torch.publish(folder, model, wait=False)
        while time.monotonic() < end:
            ids, labels = stream.take(BATCH)
            torch.nn.functional.binary_cross_entropy_with_logits(
                logits_of(ids), torch.from_numpy(labels)
            ).backward()
            optimizer.step()
            optimizer.zero_grad()
        if version == versions // 2:
            kill_a_server(client.address)
    last = embank.torch.publish(folder, model)
    model.eval()
    return last, logits_of(Stream("clicks", worker=None).take(HELDOUT)[0]).detach().numpy()


def score(reader: str, last_version: Any, results: Any) -> None:
    """Scores the held-out samples with each version that it sees. Hands back the logits of the last."""
    import tritonclient.grpc as triton

    client = triton.InferenceServerClient(reader)
    ids, labels = Stream("clicks", worker=None).take(HELDOUT)
    inputs = [
        triton.InferInput(name, it.shape, "INT64").set_data_from_numpy(it)
        for name, it in by_table(ids).items()
    ]
    version, logits = "", None
    while version != str(last_version.value):
        time.sleep(0.1)
        try:
            dense = client.infer("dense", [])
            if (newest := dense.get_response()).model_version == version:
                continue
            # Naming the version is what makes the rows belong to these dense weights.
            rows = client.infer("rows", inputs, newest.model_version)
        except triton.InferenceServerException as error:
            if error.status() in ("StatusCode.UNAVAILABLE", "StatusCode.NOT_FOUND"):
                continue  # There is no version yet, or we were too slow for that one.
            raise
        weights = {it.name: dense.as_numpy(it.name) for it in newest.outputs}
        pooled = np.hstack([rows.as_numpy(it.name()).sum(1) for it in inputs])
        hidden = np.maximum(pooled @ weights["tower.0.weight"].T + weights["tower.0.bias"], 0)
        logits = hidden @ weights["tower.2.weight"][0] + weights["tower.2.bias"]
        version, step = newest.model_version, newest.parameters["step"].int64_param
        loss = np.mean(np.logaddexp(0, logits) - labels * logits)
        print(f"version {version}, of step {step:6,}: log loss {loss:.4f}", flush=True)
    results.put(logits)


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{it.getsockname()[1]}" for it in sockets]


if __name__ == "__main__":
    main()
