"""A cluster that is started on a snapshot of another's folders, while that one runs on."""

import contextlib
import shutil
from pathlib import Path

import embank
from harness import NO_CACHE, Cluster, wait_until
from known_issues import IDS, counting_table, ones


def test_a_clone_whose_coordinator_is_late_serves(tmp_path: Path) -> None:
    flags = ["--failure-timeout", 20]
    clone = Cluster(tmp_path / "clone", servers=3, shards=1, coordinator_flags=flags)
    with (
        Cluster(tmp_path / "real", servers=3, shards=1, coordinator_flags=flags) as real,
        embank.connect(real.address, cache=NO_CACHE) as client,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(clone.kill_all)
        table, holders, nodes = counting_table(client), real.holders(), real.coordinators + real.servers
        (witness,) = (server for server in real.servers if server not in holders)
        wait_until(lambda: b"counts" in (witness.data / "map").read_bytes(), "it has saved the map")
        for node in nodes:
            node.pause()
        for node in nodes:
            shutil.copytree(node.data, clone.folder / node.data.name)
        for node in nodes:
            node.resume()
        table.update(IDS, ones(len(IDS), 1))
        table.flush()

        marks = clone.folder / witness.data.name / "marks"
        marks.unlink(missing_ok=True)
        for server in clone.servers:
            server.spawn()
        wait_until(
            lambda: marks.exists() or "gave no marks" in holders[0].log.read_text(),
            "the clone's witness has asked the real primary",
        )
        clone.coordinators[0].start()

        def outcome() -> str:
            status = clone.status()
            has_all = all(clone.describe(server, status) for server in clone.servers)
            state = status["shards"][0]["state"]
            return state if has_all and state in ("lost", "healthy") else ""

        assert wait_until(outcome, "it has started") == "healthy", "it took the real cluster's marks"
