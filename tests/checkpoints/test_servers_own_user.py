"""Servers may run as another user than their operator."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from trained import IDS, train

import embank
import embank.serving
from harness import Cluster, embank_command

USER = 61401
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


def test_root_writes_a_checkpoint_and_a_version_to_the_servers_folder(monkeypatch):
    trial = [*AS_USER, *embank_command(), "--version"]
    if not shutil.which("setpriv") or subprocess.run(trial, capture_output=True, check=False).returncode:
        pytest.skip("embank cannot be run as another user")
    monkeypatch.setenv("EMBANK_TOKEN", "the-operators-secret")
    with tempfile.TemporaryDirectory() as name:  # Other users cannot enter `tmp_path`.
        (folder := Path(name)).chmod(0o755)
        (url := folder / "backups").mkdir()
        cluster = Cluster(folder / "cluster", 2, 2, server_flags=["--checkpoint-root", url])
        for it in url, cluster.folder:
            os.chown(it, USER, USER)
        for server in cluster.servers:
            server.launcher = AS_USER
        with cluster, embank.connect(cluster.address) as client:
            train(client, 1, IDS[:100], "ads")
            client.checkpoint(url)
            embank.serving.publish(url, [client.table("ads")])
        assert not list(url.glob("*invitation"))
