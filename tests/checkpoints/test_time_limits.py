"""Restores, followers, readers and interrupts take no longer than they should."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import embank
import embank.serving
from harness import Cluster, embank_command, wait_until
from harness.process import PATIENCE_S, pause
from known_issues import (
    STEADY,
    add_one,
    begin,
    counting_table,
    exits_within,
    in_own_process,
    running,
    tried_thrice,
)


def follower(address: str, name: str, folder: Path, timeout: float = 60):
    flags = ["--follow", "--every", 2, "--timeout", timeout]
    return running(*embank_command(), "export", address, name, folder, *flags, stdout=subprocess.DEVNULL)


@tried_thrice
def test_a_direct_restore_gives_up_soon_after_its_timeout(tmp_path: Path) -> None:
    saved = tmp_path / "saved"
    flags = ["--checkpoint-root", saved]
    with Cluster(tmp_path, servers=2, shards=1, coordinator_flags=STEADY, server_flags=flags) as cluster:
        add_one(cluster.address)
        with embank.connect(cluster.address) as client:
            client.checkpoint(saved)
        backup = cluster.holders()[1]
        (rows,) = saved.rglob("*.rows")
        command = [*embank_command(), "restore", cluster.address, saved, "--overwrite", "--timeout", 4]
        with rows.open("rb") as file:

            def is_being_opened() -> bool:
                return fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK

            # With this lease, the server's `open` waits until the backup is dead.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            for _ in range(10):  # On a busy machine it may time out before it gets that far.
                with running(*command) as restore:
                    wait_until(lambda it=restore: is_being_opened() or it.poll() is not None, "it begins")
                    if is_being_opened():
                        backup.kill()
                        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
                        assert exits_within(10, restore), "it still waits, 10 s into a timeout of 4 s"
                        assert restore.returncode != 0
                        return
    pytest.fail("no server opened the rows")


def test_a_follower_that_starts_in_a_long_outage_outlasts_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        add_one(cluster.address)
        cluster.kill_all()
        with follower(cluster.address, "counts", tmp_path / "served", timeout=1) as process:
            assert not exits_within(40, process), "it exited"
            cluster.start_all()
            wait_until((tmp_path / "served/index.json").exists, "it has exported")


@tried_thrice
def test_a_follower_ends_soon_after_another_cluster_takes_the_address(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        add_one(cluster.address)
        with follower(cluster.address, "counts", tmp_path / "served", timeout=5) as process:
            wait_until((tmp_path / "served/index.json").exists, "it has exported")
            pause(process.pid)  # Or it might end because the table is not back yet.
            for node in cluster.coordinators + cluster.servers:
                node.destroy()
            cluster.start_all()
            add_one(cluster.address)
            process.send_signal(signal.SIGCONT)
            assert exits_within(8, process), "it takes the new cluster for an outage"
            assert process.returncode != 0


@in_own_process()
def test_a_reader_works_after_a_fork_beside_a_lookup(tmp_path: Path) -> None:
    ids = np.arange(100_000)
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        counting_table(client, dim=8)
        client.export("counts", tmp_path / "served")
        reader = embank.serving.Reader(tmp_path / "served")
        add_one(cluster.address, dim=8)
        client.export("counts", tmp_path / "served", since=tmp_path / "served")
    lookups = []

    def look_up() -> None:
        while True:
            lookups.append(len(reader.lookup(ids)))

    begin(look_up)
    for attempt in range(100):
        wait_until(lambda attempt=attempt: len(lookups) > attempt, "the thread looks rows up")
        if (child := os.fork()) == 0:
            signal.alarm(3)
            try:
                reader.refresh()
            finally:
                os._exit(0)  # An error would be fair too.
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        assert code != -signal.SIGALRM, "the child's refresh hung"


def test_ctrl_c_soon_ends_a_checkpoint_to_a_silent_s3(cluster: Cluster) -> None:
    source = (
        "import embank, signal, sys; signal.signal(signal.SIGINT, signal.default_int_handler);"
        "embank.connect(sys.argv[1]).checkpoint('s3://models/run')"
    )
    with socket.create_server(("127.0.0.1", 0)) as s3:
        s3.settimeout(PATIENCE_S)
        env = os.environ | {
            "AWS_ENDPOINT": f"http://127.0.0.1:{s3.getsockname()[1]}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "a-secret-for-tests",
            "NO_PROXY": "127.0.0.1",
        }
        with running(sys.executable, "-c", source, cluster.address, env=env) as caller, s3.accept()[0]:
            caller.send_signal(signal.SIGINT)
            assert exits_within(5, caller), "the checkpoint goes on"
