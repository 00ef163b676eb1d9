"""`embank up`, the operator's commands, and what they say to a folder or a flag that is wrong."""

import json
import os
import select
import shutil
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embank
from harness import Cluster, Load, Node, run_embank, wait_until
from harness.cluster import http_get
from harness.process import PATIENCE_S


def up(folder: Path, *flags: object) -> Node:
    return Node(folder / "up", ["up", "--data", folder / "up", *flags])


def status_of(address: str) -> Any:
    return json.loads(run_embank("status", address, "--json").stdout)


def processes_using(folder: Path) -> list[str]:
    def command_line(process: Path) -> str:
        try:
            return (process / "cmdline").read_text(errors="replace")
        except OSError:
            return ""

    return [
        line for process in Path("/proc").glob("[0-9]*") if f"{folder}/" in (line := command_line(process))
    ]


def refusal(*args: object) -> str:
    done = run_embank(*args)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda it: it.name)
def test_up_leaves_nothing_behind_and_carries_on_when_run_again(
    tmp_path: Path, ending: signal.Signals
) -> None:
    with up(tmp_path, "--servers", 3, "--shards", 4) as first:
        with Load(first.address) as load:
            pass
        assert len(processes_using(tmp_path)) == 5
        os.kill(status_of(first.address)["servers"][0]["pid"], signal.SIGSTOP)
        if ending == signal.SIGKILL:
            first.kill()
            wait_until(lambda: not processes_using(tmp_path), "its children have gone")
        else:
            assert first.stop(ending) == 0
            assert not processes_using(tmp_path)
    with up(tmp_path) as second:
        assert second.address == first.address
        load.check()


def test_a_server_of_up_that_died_is_brought_back_as_the_status_advises(tmp_path: Path) -> None:
    with up(tmp_path, "--servers", 2) as cluster, Load(cluster.address) as load:
        dead = status_of(cluster.address)["servers"][0]
        os.kill(dead["pid"], signal.SIGKILL)
        wait_until(lambda: "is dead" in run_embank("status", cluster.address).stdout, "it is missed")
        advice = run_embank("status", cluster.address).stdout.split("To bring it back:")[1].splitlines()[0]
        with Node(tmp_path / "by-hand", advice.split()[1:]) as revived:
            load.advance()
            entry = status_of(cluster.address)["servers"][0]
            assert (entry["id"], entry["machine"], entry["pid"]) == (dead["id"], dead["machine"], revived.pid)
            load.finish()


def test_up_is_ready_after_a_restart_of_a_cluster_that_has_grown(tmp_path: Path) -> None:
    def serves_with_the_third_server() -> bool:
        shards = json.loads(run_embank("status", own.address, "--json").stdout or "{}").get("shards", [])
        return any(3 in it["in_sync"] for it in shards) and all(it["state"] == "healthy" for it in shards)

    with (
        up(tmp_path, "--servers", 2) as own,
        Node(tmp_path / "more", ["server", "--data", tmp_path / "more", "--coordinator", own.address]),
    ):
        wait_until(serves_with_the_third_server, "the cluster has grown")
        # If the third server is late, the others take its shards and are ready by themselves.
        for _ in range(5):
            own.stop(signal.SIGINT)
            own.spawn()
            wait_until(serves_with_the_third_server, "every shard is healthy again")
            assert select.select([own.process.stdout], [], [], 4)[0], "it is silent"
            own.wait_until_ready()


def test_up_is_ready_also_if_a_second_copy_fits_nowhere(tmp_path: Path) -> None:
    def is_degraded() -> bool:
        return status_of(own.address)["shards"][0]["state"] == "degraded"

    def has_two_copies(shard: Any) -> bool:
        return shard["state"] == "healthy" and len(shard["in_sync"]) == 2

    def server(name: str, *flags: object) -> Node:
        folder = tmp_path / name
        return Node(folder, ["server", "--data", folder, "--coordinator", own.address, *flags])

    with up(tmp_path, "--servers", 1, "--shards", 1) as own:
        with embank.connect(own.address, timeout=PATIENCE_S) as client:
            client.import_table("ads", np.ones((3000, 64), np.float32), optimizer=embank.Sgd(1.0))
        with server("large"):
            wait_until(lambda: has_two_copies(status_of(own.address)["shards"][0]), "it has grown")
        with server("small", "--memory", "1"):
            wait_until(is_degraded, "the new server takes the log alone")
            own.stop(signal.SIGINT)
            own.start()
            wait_until(is_degraded, "it is as before")


def test_a_copy_rate_at_which_no_shard_would_be_rebuilt_is_refused(tmp_path: Path) -> None:
    for command in ["up"], ["server", "--coordinator", "127.0.0.1:1"]:
        for rate in 0, 100, "0GiB":
            flags = ["--data", tmp_path, "--copy-rate", rate, "--until-stdin-closes"]
            assert "--copy-rate" in refusal(*command, *flags)


def test_up_says_why_it_cannot_start(tmp_path: Path) -> None:
    with up(tmp_path, "--servers", 1, "--shards", 2) as running:
        assert "in use" in refusal("up", "--data", running.data)
        assert "cannot listen" in refusal("up", "--data", tmp_path / "other", "--listen", running.address)
    assert "--shards 2" in refusal("up", "--data", running.data, "--shards", 3)
    assert "--insecure" in refusal("up", "--data", tmp_path / "open", "--listen", "0.0.0.0:0")
    assert "choose an empty one" in refusal("up", "--data", tmp_path)
    assert not processes_using(tmp_path)


def test_a_folder_that_is_in_use_copied_or_another_clusters_is_refused_untouched(tmp_path: Path) -> None:
    with Cluster(tmp_path / "ours", 2, 2) as ours, Cluster(tmp_path / "theirs", 1, 1) as theirs:
        with Load(ours.address):
            pass
        busy, (foreign,) = ours.servers[0].data, theirs.servers
        join = ["server", "--coordinator", ours.address, "--data"]
        assert "in use by another process" in refusal(*join, busy)
        assert "copy of this data folder" in refusal(*join, shutil.copytree(busy, tmp_path / "copy"))
        assert "not this command's data folder" in refusal(*join, ours.coordinators[0].data)

        foreign.stop(signal.SIGINT)
        before = {file: file.read_bytes() for file in foreign.data.rglob("*") if file.is_file()}
        assert "belongs to another cluster" in refusal(*join, foreign.data)
        assert {file: file.read_bytes() for file in foreign.data.rglob("*") if file.is_file()} == before
        assert len(ours.status()["servers"]) == 2


def test_tables_are_listed_described_and_dropped(tmp_path: Path) -> None:
    with Cluster(tmp_path, 2, 4) as cluster:
        with Load(cluster.address) as load:
            pass
        assert cluster.run("tables list").splitlines()[1].split()[:2] == ["oracle", "16"]
        described = json.loads(cluster.run("tables describe", "oracle", "--json"))
        assert described["rows"] == load.accepted.any(axis=1).sum()
        assert described["updates"] == load.accepted.sum()

        cluster.run("tables drop", "oracle")
        assert "no table" in refusal("tables", "describe", cluster.address, "oracle")
        usages = lambda: [server["usage"]["memory_bytes"] for server in cluster.status()["servers"]]  # noqa: E731
        wait_until(lambda: usages() == [0, 0], "the memory is given back")


def test_liveness_needs_no_coordinator_and_readiness_needs_every_copy(tmp_path: Path) -> None:
    with Cluster(tmp_path, 2, 2, server_flags=["--log-format", "json"]) as cluster:
        first, second = cluster.servers
        wait_until(lambda: cluster.get(first, "/readyz")[0] == 200, "it is ready")
        second.kill()
        first.kill()
        first.start()
        assert cluster.get(first, "/readyz")[0] == 503
        second.start()
        wait_until(lambda: cluster.get(first, "/readyz")[0] == 200, "it is ready again")

        metrics = (cluster.describe(first) or {})["metrics"]
        cluster.coordinators[0].kill()
        assert http_get(metrics.replace("/metrics", "/healthz"))[0] == 200
        assert "embank_shard_serving" in http_get(metrics)[1]
        assert {json.loads(line)["message"] for line in first.log.read_text().splitlines()} >= {"serving"}


def test_an_address_that_does_not_answer_is_named(tmp_path: Path) -> None:
    assert "127.0.0.1:1" in refusal("status", "127.0.0.1:1", "--timeout", 0.2)
    assert "HOST:PORT" in refusal("server", "--data", tmp_path, "--coordinator", "nowhere")


def test_a_server_that_is_dialled_as_a_coordinator_is_named_as_the_likely_mistake(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        [server] = cluster.status()["servers"]
        with pytest.raises(embank.Unavailable, match="a coordinator's, and not a server's"):
            embank.connect(server["address"], timeout=2)
