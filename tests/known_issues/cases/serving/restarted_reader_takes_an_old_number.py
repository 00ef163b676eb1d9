"""After a URL is emptied, and its cluster, publisher and reader are all new, a bare number gets other rows.

Cause: nothing is left that shows that the number was used before. `created_ms` is a safe name.
Right: the lookup is refused.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import tritonclient.grpc as triton

import embank
from harness import Node

PUBLISH = """
import sys, embank, embank.serving
embank.serving.publish(sys.argv[2], [embank.connect(sys.argv[1]).table("ads")], dtype="f32")
"""
ids = triton.InferInput("ads", [1], "INT64").set_data_from_numpy(np.array([7]))
with tempfile.TemporaryDirectory() as folder:
    url, version = Path(folder, "served"), None
    for value in 1, 2:
        shutil.rmtree(url, ignore_errors=True)
        with embank.local() as client:
            client.table("ads", 1).overwrite([7], np.full((1, 1), value, np.float32))
            subprocess.run([sys.executable, "-c", PUBLISH, client.address, url], check=True)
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
