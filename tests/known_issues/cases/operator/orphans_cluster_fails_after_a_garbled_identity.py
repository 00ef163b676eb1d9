"""Step 3 of salvage.md's "cluster around an orphan" fails for the orphans of a garbled `identity`. Small harm.

Symptom: the second server, on an empty folder, exits with "server 4 is already running ... start it on an empty
folder". If it is simply started again it runs, which neither the message nor the recipe says.
Cause: `DataDir::begin_run` saves the orphan's map from the folder's old map, which does not know the server's new id.
`rewrite-map` does not raise the last id past those of the servers that report, so that id is given out again.
Right: no id is given out that a running server has.
Control: the server's old `identity`, which an operator no longer has.
"""

import json

from _rig import *
from harness import Node, free_port

import embank.serving


def check(folder):
    with Cluster(folder / "real", servers=3, shards=1) as cluster:
        with embank.connect(cluster.address) as client:
            add(counters(client, "ads"), range(1000), 7)
        server = cluster.holders(0)[0]
        server.kill()
        sound = (server.data / "identity").read_bytes()
        (server.data / "identity").write_bytes(b"x" * len(sound))
        server.start()
        cluster.wait_until_redundant()
    # The recipe. The real cluster has ended, so nothing can reach it.
    (new := folder / "new").mkdir()
    (new / "identity").write_bytes(sound if CONTROL else (server.data / "identity").read_bytes())
    shutil.copy(server.data / "orphan-0/map", new)
    shutil.copytree(server.data / "orphan-0", new / "shard-0")
    address = f"127.0.0.1:{free_port()}"
    nodes = [
        Node(
            folder / "map",
            ["coordinator", "--data", folder / "map", "--listen", address, "--shards", 1, "--servers", 3],
        ),
        Node(new, ["server", "--data", new, "--coordinator", address]),
        second := Node(
            folder / "two", ["server", "--data", folder / "two", "--coordinator", address, "--machine", "two"]
        ),
    ]

    def dead():
        servers = json.loads(run_embank("status", address, "--json").stdout)["servers"]
        return [it["id"] for it in servers if it["state"] == "dead"]

    try:
        for node in nodes[:2]:
            node.start()
        time.sleep(2)
        assert "wrote" in must("rewrite-map", address, "--without", "1,2,3")
        second.spawn()
        time.sleep(5)
        if not second.running:
            said = second.log.read_text().strip().splitlines()[-1]
            second.spawn()
            time.sleep(5)
            return (
                False,
                f"the server of step 3 exits with {said!r}; after a second start it runs: {second.running}",
            )
        wait_until(dead, "the others are dead", 40)
        time.sleep(1)
        for it in dead():
            must("forget", address, it)
        run_embank("accept-loss", address, 0)  # Not needed if `forget` has vouched for the copy.
        must("export", address, "ads", folder / "out")
        rows = embank.serving.Reader(folder / "out").rows
        return rows == 1000, f"the recipe gave {rows} rows"
    finally:
        for node in nodes:
            if hasattr(node, "process"):
                node.kill()


run(check)
