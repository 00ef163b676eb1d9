"""One process at a time writes to a checkpoint URL, and one that dies or stalls does not keep it."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from trained import train

import embank
from harness import NO_CACHE, S3, Cluster, embank_command, wait_until


@pytest.fixture(params=["folder", "s3"])
def url(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    if request.param == "folder":
        yield str(tmp_path / "saved")
        return
    with S3(tmp_path / "s3") as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        yield "s3://models/ads"


def test_a_second_writer_is_locked_out_until_the_first_falls_silent(tmp_path: Path, url: str) -> None:
    with Cluster(tmp_path, 1, 1) as cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        train(client, 1)
        client.checkpoint(url)

        # With its server paused, a checkpoint holds the lock for as long as the test likes.
        cluster.servers[0].pause()
        command = [*embank_command(), "checkpoint", cluster.address, url, "--relay", "--timeout", "600"]
        first = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        try:
            locked = wait_until(lambda: try_to_prune(url), "the first writer holds the lock")
            assert locked.url == url and f"-{first.pid}-" in locked.holder

            first.send_signal(signal.SIGSTOP)
            cluster.servers[0].resume()
            assert json.loads(cluster.run("checkpoint", url, "--keep", 1, "--json"))["id"] == 2

            # The checkpoint that the first writer was adding to is gone, so it must not finish.
            first.send_signal(signal.SIGCONT)
            complaint = first.communicate()[1]
            assert first.returncode == 1 and "another has taken its lock" in complaint
        finally:
            first.kill()
            first.wait()
    assert embank.verify_checkpoint(url).id == 2


def try_to_prune(url: str) -> embank.CheckpointLocked | None:
    time.sleep(0.5)
    try:
        embank.prune_checkpoints(url, keep=1)
    except embank.CheckpointLocked as locked:
        return locked
    return None
