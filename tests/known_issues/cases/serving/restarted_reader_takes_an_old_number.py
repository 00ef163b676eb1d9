"""After a URL is emptied and its reader restarted, a scorer that names a bare number gets other rows.

Cause: neither the request nor the URL shows that the number was used before. `created_ms` is a safe name.
Right: the lookup is refused.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
import tritonclient.grpc as triton

import embank
import embank.serving
from harness import Node

ids = triton.InferInput("ads", [1], "INT64").set_data_from_numpy(np.array([7]))
with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    url, table, version = Path(folder, "served"), client.table("ads", 1), None
    for value in 1, 2:
        shutil.rmtree(url, ignore_errors=True)
        table.overwrite([7], np.full((1, 1), value, np.float32))
        embank.serving.publish(url, [table], dtype="f32")
        node = Node(Path(folder, "reader"), ["serve", url]).start()
        try:
            caller = triton.InferenceServerClient(node.address, channel_args=[("grpc.enable_http_proxy", 0)])
            version = version or caller.infer("dense", []).get_response().model_version
            is_wrong = caller.infer("rows", [ids], version).as_numpy("ads").item() != 1
        except triton.InferenceServerException:
            is_wrong = False
        finally:
            node.kill()
sys.exit(int(is_wrong))
