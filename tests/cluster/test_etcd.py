"""Several coordinators, with the map in a real etcd."""

import json
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

import embank
from harness import Cluster, Etcd, Load, Node, free_port, run_embank, wait_until
from harness.certificates import Authority
from harness.cluster import http_get
from harness.etcd import etcd_members
from harness.process import PATIENCE_S


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[Etcd]:
    with Etcd(tmp_path / "etcd") as running:
        yield running


def test_any_coordinator_can_die_along_with_a_primary(tmp_path: Path, etcd: Etcd) -> None:
    with Cluster(tmp_path, etcd=etcd, coordinators=2) as cluster, Load(cluster.address) as load:
        for coordinator in cluster.coordinators:
            primary = cluster.holders()[0]
            coordinator.kill()
            primary.kill()
            load.advance()
            for node in coordinator, primary:
                node.start()
            cluster.wait_until_redundant()


@pytest.mark.parametrize("count", [3, 5])
def test_a_cluster_that_tolerates_two_losses_asks_for_five_members(tmp_path: Path, count: int) -> None:
    metrics = f"127.0.0.1:{free_port()}"
    flags = {"coordinator_flags": ["--metrics-listen", metrics], "init_flags": ["--tolerate", 2]}
    with (
        etcd_members(tmp_path, count) as members,
        Cluster(tmp_path, shards=3, etcd=members, **flags) as cluster,
    ):
        line = f"\nembank_etcd_members {count}.0\n"
        wait_until(lambda: line in http_get(f"http://{metrics}/metrics")[1], "the members are counted")
        assert ("add members" in cluster.run("status")) == (count < 5)


def test_a_change_made_through_one_coordinator_shows_at_once_in_the_other(tmp_path: Path, etcd: Etcd) -> None:
    with Cluster(tmp_path, etcd=etcd, coordinators=2) as cluster:
        one, other = (embank.connect(coordinator.address) for coordinator in cluster.coordinators)
        with one, other:
            for count in range(1, 6):
                one.table(f"t{count}", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
                assert len(other.status()["tables"]) == count


@pytest.mark.parametrize("outage", ["killed", "paused"])
def test_training_outlives_etcd_and_failover_waits_for_it(tmp_path: Path, etcd: Etcd, outage: str) -> None:
    with Cluster(tmp_path, etcd=etcd, coordinators=2) as cluster, Load(cluster.address) as load:
        primary = cluster.holders()[0]
        etcd.process.send_signal(signal.SIGKILL if outage == "killed" else signal.SIGSTOP)
        wait_until(lambda: cluster.status()["trouble"], "the outage is noticed")
        load.advance_for(seconds=2.5)
        with load.connect() as newcomer:
            load.table(newcomer).lookup(load.ids)

        primary.kill()
        if outage == "killed":
            etcd.kill()
            etcd.start()
        else:
            etcd.process.send_signal(signal.SIGCONT)
        load.advance()
        cluster.wait_until_redundant()


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_primary_fails_over_while_the_leader_of_three_etcd_members_dies(
    tmp_path: Path, harm: signal.Signals
) -> None:
    with (
        etcd_members(tmp_path, 3) as members,
        Cluster(tmp_path, etcd=members, coordinators=2) as cluster,
        Load(cluster.address) as load,
    ):
        primary, [leader] = cluster.holders()[0], [member for member in members if member.is_leader()]
        leader.process.send_signal(harm)
        primary.kill()
        load.advance()
        cluster.wait_until_redundant()
        assert any(member.is_leader() for member in members if member is not leader)
        wait_until(lambda: not cluster.status()["trouble"], "the coordinators use another member")


def test_an_etcd_that_went_back_in_time_is_not_obeyed(tmp_path: Path, etcd: Etcd) -> None:
    with Cluster(tmp_path, etcd=etcd) as cluster, Load(cluster.address) as load:
        old_map = etcd.get("/embank/map")
        cluster.holders()[0].kill()
        load.advance()
        cluster.wait_until_redundant()
        (coordinator,) = cluster.coordinators

        coordinator.pause()
        etcd.put("/embank/map", old_map)
        coordinator.resume()
        wait_until(lambda: "back in time" in (cluster.status()["trouble"] or ""), "it is noticed")
        # One that never saw the newer map learns of it from the servers.
        coordinator.kill()
        coordinator.start()
        wait_until(lambda: "back in time" in (cluster.status()["trouble"] or ""), "it is noticed again")
        load.advance_for(seconds=2.5)
        assert etcd.get("/embank/map") == old_map


@pytest.mark.parametrize("mishap", ["restored", "emptied"])
def test_the_map_can_be_written_back_into_etcd(tmp_path: Path, etcd: Etcd, mishap: str) -> None:
    with Cluster(tmp_path, 4, etcd=etcd) as cluster, Load(cluster.address) as load:
        old_map, (coordinator,) = etcd.get("/embank/map"), cluster.coordinators
        cluster.holders()[0].kill()
        cluster.wait_until_redundant()
        if mishap == "restored":
            coordinator.kill()
            etcd.put("/embank/map", old_map)
            coordinator.start()
        else:
            etcd.ctl("del", "/embank/map")
        wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "it is noticed")
        cluster.run("rewrite-map")
        cluster.holders()[0].kill()
        load.advance()
        cluster.wait_until_redundant()


def test_clusters_with_different_prefixes_share_an_etcd(tmp_path: Path, etcd: Etcd) -> None:
    def up(name: str) -> Node:
        flags = ["--etcd", etcd.url, "--etcd-prefix", f"/{name}", "--coordinators", 2]
        return Node(tmp_path / name, ["up", "--data", tmp_path / name, *flags])

    with up("one") as one, up("other") as other:
        assert len(one.address.split(",")) == 2
        with Load(one.address), Load(other.address):
            pass


def test_etcd_with_tls_and_a_password(tmp_path: Path) -> None:
    authority, stranger = Authority(tmp_path / "authority"), Authority(tmp_path / "stranger")
    certificate, key = authority.issue("etcd")
    flags = [f"--cert-file={certificate}", f"--key-file={key}"]
    with Etcd(tmp_path / "etcd", flags, [f"--cacert={authority.certificate}"]) as etcd:
        for command in (
            "user add root:root-secret",
            "user grant-role root root",
            "user add embank:etcd-secret",
            "role add embank",
            "role grant-permission embank --prefix readwrite /embank/",
            "user grant-role embank embank",
            "auth enable",
        ):
            etcd.ctl(*command.split())
        right = {
            "EMBANK_ETCD_CA": str(authority.certificate),
            "EMBANK_ETCD_USER": "embank",
            "EMBANK_ETCD_PASSWORD": "etcd-secret",
        }
        for wrong, complaint in (
            ({"EMBANK_ETCD_PASSWORD": "guess"}, "authentication failed"),
            ({"EMBANK_ETCD_PREFIX": "/another"}, "permission denied"),
            ({"EMBANK_ETCD_CA": str(stranger.certificate)}, "certificate"),
        ):
            refused = run_embank("coordinator", "--etcd", etcd.url, env=right | wrong)
            assert refused.returncode == 1
            assert complaint in refused.stderr

        with Cluster(tmp_path, etcd=etcd, env=right) as cluster, Load(cluster.address) as load:
            # A restart forgets the coordinator's login.
            etcd.kill()
            etcd.start()
            cluster.holders()[0].kill()
            load.advance()
        assert "etcd-secret" not in cluster.coordinators[0].log.read_text()


def test_etcd_that_demands_a_client_certificate(tmp_path: Path) -> None:
    authority = Authority(tmp_path / "authority")
    ca, (certificate, key) = authority.certificate, authority.issue("etcd")
    flags = [
        f"--cert-file={certificate}",
        f"--key-file={key}",
        f"--trusted-ca-file={ca}",
        "--client-cert-auth",
    ]
    with Etcd(tmp_path / "etcd", flags, [f"--cacert={ca}", f"--cert={certificate}", f"--key={key}"]) as etcd:
        certificate, key = authority.issue("coordinator")
        flags = ["--etcd-ca", str(ca), "--etcd-cert", str(certificate), "--etcd-key", str(key)]
        with Cluster(tmp_path, etcd=etcd, coordinator_flags=flags) as cluster, Load(cluster.address):
            pass


def test_a_certificate_for_etcd_whose_key_is_not_renewed_yet_is_not_taken(tmp_path: Path) -> None:
    authority, own = Authority(tmp_path / "authority"), tmp_path / "own"
    ca, (cert, key) = authority.certificate, authority.issue("both")
    own.write_bytes(cert.read_bytes())
    flags = [f"--cert-file={cert}", f"--key-file={key}", f"--trusted-ca-file={ca}", "--client-cert-auth"]
    with Etcd(tmp_path / "etcd", flags, [f"--cacert={ca}", f"--cert={cert}", f"--key={key}"]) as etcd:
        flags = ["--etcd-ca", str(ca), "--etcd-cert", str(own), "--etcd-key", str(key)]
        with Cluster(tmp_path, etcd=etcd, coordinator_flags=flags) as cluster:
            own.write_bytes(Authority(tmp_path / "next").issue("both")[0].read_bytes())
            etcd.kill()
            with pytest.raises(embank.Error), embank.connect(cluster.address, timeout=2) as client:
                client.table("early", 1)
            etcd.start()
            with embank.connect(cluster.address) as client:
                assert client.table("new", 1).name == "new"


def test_a_coordinator_takes_renewed_certificates_for_etcd(tmp_path: Path) -> None:
    def issue_all(number: int) -> None:
        authority = Authority(tmp_path / f"authority-{number}")
        for file, new in zip((ca, cert, key), (authority.certificate, *authority.issue("both")), strict=True):
            file.write_bytes(new.read_bytes())

    ca, cert, key = (tmp_path / it for it in ("ca", "cert", "key"))
    issue_all(0)
    flags = [f"--cert-file={cert}", f"--key-file={key}", f"--trusted-ca-file={ca}", "--client-cert-auth"]
    with Etcd(tmp_path / "etcd", flags, [f"--cacert={ca}", f"--cert={cert}", f"--key={key}"]) as etcd:
        flags = ["--etcd-ca", str(ca), "--etcd-cert", str(cert), "--etcd-key", str(key)]
        with Cluster(tmp_path, etcd=etcd, coordinator_flags=flags) as cluster:
            etcd.kill()
            issue_all(1)
            etcd.start()
            with embank.connect(cluster.address) as client:
                assert client.table("new", 1).name == "new"


def test_a_large_map_is_stored_as_changes_and_outlives_its_coordinators_and_its_store(tmp_path: Path) -> None:
    names = [f"{number:x>128}" for number in range(400)]
    with Etcd(tmp_path / "etcd") as etcd, Cluster(tmp_path, etcd=etcd, coordinators=2) as cluster:

        def assert_whole() -> None:
            for address in cluster.address.split(","):
                with embank.connect(address) as client:
                    assert [table["name"] for table in client.status()["tables"]] == names
                    table = client.table(names[-1])
                    table.update([7], [[1.0]])
                    table.flush()

        with embank.connect(cluster.address) as client:
            for name in names:
                client.table(name, dim=1)
        assert len(etcd.get("/embank/map")) < len(etcd.get("/embank/map-base")) / 4
        assert_whole()
        for node in [*cluster.coordinators, cluster.servers[0]]:
            node.kill()
        for node in [*cluster.coordinators, cluster.servers[0]]:
            node.start()
        cluster.wait_until_redundant()
        assert_whole()

        etcd.ctl("del", "--prefix", "/embank/")
        cluster.run("rewrite-map")
        names.append("one-more")
        with embank.connect(cluster.address) as client:
            client.table(names[-1], dim=1)
        wait_until(lambda: not cluster.status()["warnings"], "both coordinators have the map")
        assert_whole()


def test_a_coordinator_that_was_paused_while_etcd_went_back_notices_it(tmp_path: Path, etcd: Etcd) -> None:
    def revision() -> int:
        return int(json.loads(etcd.ctl("get", "/embank/map", "-w", "json").stdout)["kvs"][0]["mod_revision"])

    with Cluster(tmp_path, servers=1, shards=1, etcd=etcd) as cluster:
        [coordinator] = cluster.coordinators
        etcd.kill()
        shutil.copytree(etcd.data, tmp_path / "backup")
        etcd.start()
        with embank.connect(cluster.address, timeout=PATIENCE_S) as client:
            client.table("ads", dim=1)
        wait_until(lambda: not cluster.status()["trouble"], "the coordinator reaches etcd")
        coordinator.pause()
        known = revision()
        etcd.kill()
        shutil.rmtree(etcd.data)
        (tmp_path / "backup").rename(etcd.data)
        etcd.start()
        while revision() < known:
            etcd.put("/embank/map", etcd.get("/embank/map"))
        coordinator.resume()
        wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "it is noticed")
