"""Paths that fail while the coordinator hears every server."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

SETUP = """
import subprocess, sys, time, types
from pathlib import Path
import numpy as np
import embank
from harness import NO_CACHE, Cluster
from testing.audit.hosts import OPERATOR, Network

cluster, network = Cluster(Path(sys.argv[1]), servers=3, shards=3), Network()
nodes, unused = cluster.coordinators + cluster.servers, cluster.address
hosts = {node: network.add_host(f"paths-{node.data.name}") for node in nodes}
cluster.address = f"{hosts[nodes[0]].address}:7400"
for node, host in hosts.items():
    node.launcher = host.command([])
    node.args = [cluster.address if it == unused else it for it in node.args] + ["--insecure"]
    node.args += ["--listen", f"{host.address}:7401"] * (node in cluster.servers)

# Less than the 30 s for which pings alone excuse a silent follower.
with cluster, embank.connect(cluster.address, timeout=28, cache=NO_CACHE) as client:
    table = client.table("t", dim=64, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())

    def add_one():
        table.update(np.arange(200), np.full((200, 64), -1, np.float32))
        table.flush()

    add_one()
    primary, backup = cluster.holders(0)
"""

BETWEEN_SERVERS = """
    hosts[primary].filter([hosts[backup]], sys.argv[2])
    hosts[backup].filter([hosts[primary]], sys.argv[2])
    add_one()
    assert (table.read(np.arange(200))[0] == 2).all()
"""

FROM_THE_TRAINER = """
    hosts[primary].filter([types.SimpleNamespace(address=OPERATOR)], sys.argv[2])
    add_one()
    assert (table.read(np.arange(200))[0] == 2).all()
    assert cluster.holders(0) == [backup, primary]
    assert "Some workers cannot connect" in cluster.run("status")
"""


BOTH_WAYS_FROM_THE_TRAINER = """
    # Otherwise the filters would see the kernel's batches of packets, and not what a wire carries.
    subprocess.run("ip link set switch gso_max_segs 1".split(), check=True)
    subprocess.run(hosts[primary].command("ip link set eth0 gso_max_segs 1".split()), check=True)
    rule = f"ip saddr {hosts[primary].address} {sys.argv[2]}"
    chain = "add table ip faults; add chain ip faults arriving { type filter hook input priority 0; }"
    if sys.argv[3] != "from the trainer":
        subprocess.run(["nft", f"{chain}; add rule ip faults arriving {rule}"], check=True)
    if sys.argv[3] != "to the trainer":
        hosts[primary].filter([types.SimpleNamespace(address=OPERATOR)], sys.argv[2])
    add_one()
    assert (table.read(np.arange(200))[0] == 2).all()
    assert cluster.holders(0) == [primary, backup]
"""


def run_on_hosts(script: str, folder: Path, *arguments: str) -> None:
    apart = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    env = os.environ | {
        "PYTHONPATH": f"{ROOT}:{ROOT / 'tests'}",
        "PATH": f"{ROOT / '.tools/bin'}:{os.environ['PATH']}:/usr/sbin:/sbin",
    }
    if not shutil.which("ip", path=env["PATH"]):
        pytest.skip("it needs iproute2")
    command = [*apart, sys.executable, "-c", SETUP + script, str(folder), *arguments]
    subprocess.run(command, env=env, check=True, timeout=240)


@pytest.mark.parametrize("rule", ["ip protocol tcp drop", "ip length > 1000 drop"])
def test_a_path_that_spares_pings_gets_other_pairs(tmp_path: Path, rule: str) -> None:
    run_on_hosts(BETWEEN_SERVERS, tmp_path, rule)


def test_a_server_that_the_trainer_cannot_reach_stops_leading(tmp_path: Path) -> None:
    run_on_hosts(FROM_THE_TRAINER, tmp_path, "drop")


@pytest.mark.parametrize("directions", ["both", "to the trainer", "from the trainer"])
def test_a_trainer_gets_through_a_path_that_drops_large_packets(tmp_path: Path, directions: str) -> None:
    run_on_hosts(BOTH_WAYS_FROM_THE_TRAINER, tmp_path, "ip length > 1000 drop", directions)
