"""With the settings of deploy/kubernetes as they stand, the trainers can never save.

`trainers.yaml` says that they start again from the last save, and gives them the workers' token. That saves only
under a `--checkpoint-root`, which no manifest sets or mentions. The job trains, and dies at its first save.

Cause: deploy/kubernetes/kustomization.yaml has no `EMBANK_CHECKPOINT_ROOT`, and the servers get no keys for S3.
Right: the manifests have a root to fill in, or the trainers a token that saves.
"""

import os
import re
from pathlib import Path

from _rig import CONTROL, Trainer, judge, store
from harness.cluster import Cluster

import embank
import embank.torch


def scene(folder):
    store()
    texts = {it.name: it.read_text() for it in Path("deploy/kubernetes").glob("*.yaml")}
    has_root = CONTROL or re.search(
        "CHECKPOINT_ROOT|--checkpoint-root", texts["kustomization.yaml"] + texts["servers.yaml"]
    )
    token = re.search(r"EMBANK_TOKEN_FILE, value: /etc/embank/([\w-]+)", texts["trainers.yaml"])[1]
    for name in "operator-token", "worker-token":
        (folder / name).write_text(os.urandom(32).hex())
    env = {
        "EMBANK_TOKEN_FILE": str(folder / "operator-token"),
        "EMBANK_WORKER_TOKEN_FILE": str(folder / "worker-token"),
    }
    flags = ["--checkpoint-root", "s3://models"] if has_root else []
    with Cluster(folder / "cluster", 2, 2, env=env, server_flags=flags) as cluster:
        os.environ["EMBANK_TOKEN_FILE"] = str(folder / token)
        with embank.connect(cluster.address) as client:
            trainer = Trainer(client)
            trainer.train(3)
            try:
                embank.torch.save("s3://models/ads", trainer.state)
            except embank.Error as error:
                return False, f"the first save raises {type(error).__name__}: {error}"
    return True, "the trainers saved"


judge(scene)
