"""The runbook's way back from "Old disks were noticed late", after shards have moved to other servers."""

import re
import shutil
import time
from functools import partial
from pathlib import Path

import embank
from harness import Cluster, Node, wait_until
from known_issues import IDS, STEADY, counting_table, ones

SHARDS = 6
RUNBOOK = Path(__file__).parents[2] / "docs/operate/salvage.md"


def add(table: embank.Table, amount: int) -> None:
    table.update(IDS, -amount * ones(len(IDS), 1))
    table.flush()


def values(cluster: Cluster) -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table("counts").read(IDS)[0].ravel().tolist())


def warned_of(cluster: Cluster) -> set[int]:
    return set(map(int, re.findall(r"Shard (\d+) went on from old", " ".join(cluster.status()["warnings"]))))


def has_saved(server: Node, address: str) -> bool:
    saved_map = server.data / "map"
    return saved_map.exists() and address.encode() in saved_map.read_bytes()


def shards_in(folder: Path) -> set[int]:
    return {int(it.name.removeprefix("shard-")) for it in folder.glob("shard-*")}


def restart_with(cluster: Cluster, servers: list[Node], disks: str, keep_as: str) -> None:
    """The other servers stay stopped."""
    cluster.kill_all()
    cluster.coordinators[0].start()
    for server in servers:
        server.data.rename(f"{server.data}-{keep_as}")
        Path(f"{server.data}-{disks}").rename(server.data)
        server.start()
    for server in servers:
        cluster.id_of(server)


def test_the_right_disks_bring_back_every_shard_wherever_it_has_moved(tmp_path: Path) -> None:
    first_mark_due = time.monotonic() + 10
    with Cluster(tmp_path, servers=2, shards=SHARDS) as cluster:
        holders = list(cluster.servers)
        witness = cluster.new_server()
        witness.start()
        cluster.run("drain", cluster.id_of(witness))
        cluster.wait_until_redundant()
        for server in holders:
            wait_until(partial(has_saved, server, witness.address), "they know where the witness listens")
        with embank.connect(cluster.address) as client:
            table = counting_table(client)
            add(table, 1)
            cluster.coordinators[0].kill()
            for server in holders:
                server.pause()
                shutil.copytree(server.data, f"{server.data}-old")
                server.resume()
            add(table, 10)
            # On a slow machine, a mark from before that update may be on its way.
            rounds = 1 if time.monotonic() < first_mark_due - 1 else 2
            for _ in range(rounds):
                (witness.data / "marks").unlink(missing_ok=True)
                add(table, 10)
                wait_until((witness.data / "marks").exists, "the witness has saved a mark")

        restart_with(cluster, holders, "old", keep_as="right")
        assert values(cluster) == {1}
        with embank.connect(cluster.address) as client:
            add(client.table("counts"), 100)
        witness.start()
        named = wait_until(lambda: warned_of(cluster), "the loss is reported")
        others = [witness, cluster.new_server()]
        others[1].start()
        ids = {cluster.id_of(server) for server in others}
        cluster.run("drain", cluster.id_of(holders[0]))
        wait_until(
            lambda: (
                {len(ids.intersection(it["in_sync"])) for it in cluster.wait_until_redundant()["shards"]}
                == {1, 2}
            ),
            "some shards have left one of the two servers, and the rest both",
        )

        # From here on it is the runbook, step by step.
        restart_with(cluster, holders, "right", keep_as="old")
        shards = sorted(shards_in(holders[0].data) & shards_in(holders[1].data))
        assert shards == list(range(SHARDS))
        wait_until(lambda: all(it["state"] == "lost" for it in cluster.status()["shards"]), "all are lost")
        for shard in shards:
            assert "from the copy" in cluster.run("accept-loss", shard, "--without", ",".join(map(str, ids)))
            assert warned_of(cluster) == {it for it in named if it > shard}
        wait_until(lambda: all(it["state"] == "healthy" for it in cluster.status()["shards"]), "all serve")
        for server in others:
            server.start()
        cluster.wait_until_redundant()
        assert values(cluster) == {11 + 10 * rounds}
        assert not warned_of(cluster)


def test_the_way_back_gives_up_no_sound_shard_that_has_moved_to_those_servers(tmp_path: Path) -> None:
    steps = RUNBOOK.read_text().split("## Back to the right disks")[1].lower()
    lists_first = steps.index("list the shards") < steps.index("start the coordinators")

    def in_state(state: str) -> set[int]:
        return {it["id"] for it in cluster.status()["shards"] if it["state"] == state}

    def on_both(disks: str) -> set[int]:
        return set.intersection(*(shards_in(Path(f"{server.data}{disks}")) for server in pair))

    with Cluster(tmp_path, servers=3, shards=SHARDS, coordinator_flags=STEADY) as cluster:
        pair = cluster.holders(0)
        (third,) = (server for server in cluster.servers if server not in pair)
        third_id = cluster.id_of(third)
        with embank.connect(cluster.address) as client:
            table = counting_table(client)
            add(table, 1)
            for server in pair:
                server.pause()
                shutil.copytree(server.data, f"{server.data}-right")
                server.resume()
        theirs = on_both("-right")
        sound = set(range(SHARDS)) - theirs
        cluster.run("drain", third_id)
        cluster.wait_until_redundant()
        # Later epochs show that the copied disks are not those that the shards went on from.
        for node in cluster.coordinators + cluster.servers:
            node.kill()
        for node in cluster.coordinators + pair:
            node.start()
        with embank.connect(cluster.address) as client:
            add(client.table("counts"), 100)
        wait_until(lambda: all(it["id"] != third_id for it in cluster.status()["servers"]), "it is forgotten")

        listed = on_both("-right")
        restart_with(cluster, pair, "right", keep_as="out")
        wait_until(lambda: len(in_state("lost")) == len(on_both("")) == SHARDS, "all are lost")
        cluster.run("accept-loss", *(listed if lists_first else on_both("")))
        wait_until(lambda: theirs <= in_state("healthy"), "the listed shards serve")
        assert in_state("lost") == sound != set()

        # Step 6.
        for server in pair:
            server.kill()
        for server in pair:
            for name in (f"shard-{it}" for it in sound):
                shutil.rmtree(server.data / name)
                shutil.copytree(f"{server.data}-out/{name}", server.data / name)
            server.start()
        assert values(cluster) == {1, 101}
