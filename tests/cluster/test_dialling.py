"""A server is ready only once the coordinator has reached it at the address that it advertises."""

from pathlib import Path

import pytest

from harness import Cluster, free_port, wait_until
from known_issues import add_one


@pytest.mark.parametrize("leads_to", ["nothing", "another server"])
def test_a_server_with_a_wrong_address_is_named_unready_and_not_chosen(tmp_path: Path, leads_to: str) -> None:
    with Cluster(tmp_path, servers=3, shards=6) as cluster:
        dying, staying, _ = cluster.servers
        address = staying.address if leads_to == "another server" else f"127.0.0.1:{free_port()}"
        wrong = cluster.new_server()
        wrong.args += ["--advertise", address]
        warning = f"Server {cluster.id_of(wrong.start())} cannot be dialled at {address}"
        wait_until(lambda: "cannot dial this server" in cluster.get(wrong, "/readyz")[1], "it is told")
        assert cluster.get(wrong, "/readyz")[0] == 503
        assert warning in cluster.run("status")
        assert [server["reachable"] for server in cluster.status()["servers"]] == [True, True, True, False]

        dying.kill()
        add_one(cluster.address)
        cluster.wait_until_redundant()
        assert not list(wrong.data.glob("shard-*"))

        wrong.stop()
        del wrong.args[-2:]
        wrong.start()
        wait_until(lambda: cluster.get(wrong, "/readyz")[0] == 200, "it is ready")
        wait_until(lambda: list(wrong.data.glob("shard-*")), "it gets its share")
        assert "cannot be dialled" not in cluster.run("status")
