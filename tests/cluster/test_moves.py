"""A planned move needs no coordinator to keep its shard in service."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, run_embank, wait_until
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap

IDS = np.arange(100)


def test_training_goes_on_if_the_coordinator_dies_in_the_middle_of_a_drain(tmp_path: Path) -> None:
    """It has told neither the next primary nor the trainer, which have to learn it from the servers."""
    cluster = Cluster(tmp_path, servers=3, shards=1, coordinator_flags=("--failure-timeout", 3))
    (coordinator,) = cluster.coordinators
    last_epoch: dict[Path, int] = {}

    def tap_for(data: Path) -> WireTap:
        def passes(_: bytes) -> bool:
            if data not in last_epoch:
                return True
            time.sleep(0.05)  # The coordinator logs a map just after it has sent it.
            if max(map(int, re.findall(r"epoch=(\d+)", coordinator.log.read_text()))) <= last_epoch[data]:
                return True
            coordinator.process.kill()
            return False

        return WireTap(cluster.address, passes)

    taps = [tap_for(server.data) for server in cluster.servers]
    for server, tap in zip(cluster.servers, taps, strict=True):
        server.args[server.args.index("--coordinator") + 1] = tap.address
    with (
        taps[0],
        taps[1],
        taps[2],
        cluster,
        WireTap(cluster.address) as trainers_tap,
        embank.connect(trainers_tap.address, timeout=PATIENCE_S, cache=NO_CACHE) as client,
    ):
        table = client.table("ads", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(IDS, np.ones((len(IDS), 1), np.float32))
        table.flush()
        trainers_tap.cut()
        primary, backup = cluster.holders()
        leaving, epoch = cluster.id_of(primary), cluster.status()["shards"][0]["epoch"]
        last_epoch[backup.data] = epoch
        # It may not live to answer.
        run_embank("drain", cluster.address, leaving, "--no-wait", "--timeout", 5)
        wait_until(lambda: not coordinator.running, "the coordinator begins the handover")

        table.update(IDS, np.ones((len(IDS), 1), np.float32))
        table.flush()
        assert (table.read(IDS)[0] == -2).all()
        last_epoch.clear()
        coordinator.start()
        assert "drained" in cluster.run("drain", leaving)
        assert (table.read(IDS)[0] == -2).all()


def test_checkpoints_go_on_while_primaries_are_drained(tmp_path: Path) -> None:
    """The routes that a checkpoint began with name the old primary, and its successor."""
    rows = np.random.default_rng(0).random((20_000, 128), np.float32)
    with (
        Cluster(tmp_path, servers=6, shards=1) as cluster,
        embank.connect(cluster.address, timeout=PATIENCE_S) as client,
        ThreadPoolExecutor() as pool,
    ):
        client.import_table("ads", rows, optimizer=embank.Sgd(lr=1.0))
        for _ in range(4):
            drain = pool.submit(cluster.run, "drain", cluster.id_of(cluster.holders()[0]))
            while not drain.done():
                client.checkpoint(tmp_path / "saved", full=True, progress=False)
                embank.prune_checkpoints(tmp_path / "saved", keep=1)
            assert "drained" in drain.result()
