"""Teams share a cluster. Each has a namespace and a token, and can neither see nor harm the others."""

import json
import pickle
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Load, run_embank, wait_until
from harness.certificates import Authority
from harness.process import embank_command
from harness.teams import OPERATOR, Shared, replace_file

ONE = np.ones((1, 1), np.float32)


@pytest.fixture
def shared(tmp_path: Path) -> Iterator[Shared]:
    with Shared(tmp_path) as cluster:
        yield cluster


def filled(client: embank.Client, value: float, name: str = "ads") -> embank.Table:
    table = client.table(name, 1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    table.overwrite([7], [[value]])
    return table


def value(client: embank.Client, name: str = "ads") -> float:
    return float(client.table(name).read([7])[0][0, 0])


def is_refused(shared: Shared, token: str, why: str) -> bool:
    return why in shared.run_as(token, "tables list").stderr


def test_one_name_is_another_table_and_another_job_in_each_namespace(shared: Shared) -> None:
    token = shared.token(owns="exp")
    with shared.connect(token, "exp/1") as one, shared.connect(token, "exp/2") as two:
        tables = filled(one, 1), filled(two, 2)
        jobs = [it.client.job("train", [it]) for it in tables]
        for job, table in zip(jobs * 3, tables * 3, strict=True):
            job.step([(table, [7], ONE)])
        for job in jobs:
            job.close()
        assert (value(one), value(two)) == (-2, -1)
        assert [it.name for it in one.tables()] == ["ads"]
        with shared.connect(OPERATOR) as operator:
            assert not operator.tables()
        listed = json.loads(shared.run("tables list", "--json"))
        assert [(it["namespace"], it["name"]) for it in listed] == [("exp/1", "ads"), ("exp/2", "ads")]
        assert token.encode() not in pickle.dumps(tables[0])

        one.drop_namespace()
        assert not one.tables() and value(two) == -1


def test_a_team_reads_what_it_may_and_changes_only_its_own(shared: Shared) -> None:
    token, saves = shared.token(owns="exp", reads="prod"), shared.root
    with shared.connect(OPERATOR, "prod") as prod, shared.connect(OPERATOR, "secret") as secret:
        filled(prod, 1), filled(secret, 2, "hidden")
        prod.checkpoint(saves / "prod/ads"), secret.checkpoint(saves / "secret/ads")
        before = prod.tables(), sorted(it for it in saves.rglob("*") if it.is_file())
        for change in (
            lambda it: it.table("ads").update([7], ONE),
            lambda it: it.table("ads").overwrite([7], ONE * 5),
            lambda it: it.table("ads").delete([7]),
            lambda it: it.table("ads", staleness=embank.Staleness(read_bound=1)),
            lambda it: it.table("new", 1),
            lambda it: it.drop_table("ads"),
            lambda it: it.drop_namespace(),
            lambda it: it.import_table("ads", ONE, optimizer=embank.Sgd(lr=1.0), overwrite=True),
            lambda it: it.restore(saves / "prod/ads", overwrite=True),
            lambda it: it.checkpoint(saves / "exp/copy"),
        ):
            with pytest.raises(embank.Error), shared.connect(token, "prod") as client:
                change(client)
        for namespace in "secret", "experts", "pro":
            with pytest.raises(embank.Denied, match="may not read"):
                shared.connect(token, namespace)

        with shared.connect(token, "prod") as reader, shared.connect(token, "exp") as own:
            assert value(reader) == 1
            for name in "../prod/ads", "/prod/ads", "prod/ads", "..":
                with pytest.raises((ValueError, embank.Error)):
                    own.table(name)
            own.restore(saves / "prod/ads", tables=["ads"])
            assert value(own) == 1
            own.checkpoint(saves / "exp/ads")
            with pytest.raises(embank.Error, match="may not use"):
                own.restore(saves / "secret/ads")
            for place in "prod/new", "exp/../prod/new", "experts":
                with pytest.raises(embank.Error):
                    own.checkpoint(saves / place)
        assert not list(saves.glob("prod/new/**/*.rows")) and value(prod) == 1
        assert prod.tables() == before[0] and all(it.exists() for it in before[1])

    for command in "status", "tables list":
        done = shared.run_as(token, command, "--json")
        assert "ads" in done.stdout and "hidden" not in done.stdout
    for command, *args in ("drain", 1), ("namespace limit", "exp", "1GiB"), ("token revoke", token):
        assert "operator's token" in shared.run_as(token, command, *args).stderr
    assert run_embank("token", "create", "--owns", "prod", env={"EMBANK_TOKEN": token}).returncode == 1
    forged = run_embank("token", "create", "--owns", "prod", env={"EMBANK_TOKEN": "a guess"}).stdout
    assert is_refused(shared, forged.strip(), "token is wrong")


def test_a_team_that_owns_the_root_restores_without_a_new_history(shared: Shared) -> None:
    with shared.connect(shared.token(owns="/")) as owner, shared.connect(OPERATOR, "exp") as other:
        table = filled(owner, 1)
        owner.checkpoint(shared.root)
        table.overwrite([7], ONE * 2)
        spared = filled(other, 3)
        owner.restore(shared.root, overwrite=True)
        assert value(owner) == 1 and spared.read([7])[0][0, 0] == 3


def test_the_operators_checkpoint_brings_back_one_teams_table(shared: Shared) -> None:
    with shared.connect(OPERATOR) as operator, shared.connect(OPERATOR, "exp") as team:
        filled(team, 1), operator.checkpoint(shared.root), team.drop_namespace()
        with pytest.raises(ValueError, match="connect to that namespace"):
            operator.restore(shared.root, tables=["exp/ads"])
        team.restore(shared.root, tables={"exp/ads": "ads"})
        assert value(team) == 1


@pytest.mark.parametrize("end", ["expired", "revoked"])
def test_a_token_that_ends_loses_its_open_connections(shared: Shared, end: str) -> None:
    token, other = (
        shared.token(owns="exp", expires="8s" if end == "expired" else "1d"),
        shared.token(owns="exp"),
    )
    with shared.connect(token, "exp", timeout=5) as client:
        table = filled(client, 1)
        if end == "revoked":
            shared.run("token revoke", token)

        def fails() -> bool:
            try:
                return table.read([7]) is None
            except embank.Unavailable as error:  # Until then it would take a new token from its file.
                return end in str(error)

        wait_until(fails, "the client is turned away")
    shared.kill_all(), shared.start_all()
    assert is_refused(shared, token, end)
    with shared.connect(other, "exp") as client:
        assert value(client) == 1


def test_a_revocation_is_not_confirmed_while_silent_servers_may_still_take_the_token(shared: Shared) -> None:
    token = shared.token(owns="exp")
    for server in shared.servers:
        server.pause()
    unheard = shared.run_as(OPERATOR, "token revoke", token, "--timeout", 5)
    assert unheard.returncode == 1 and not unheard.stdout, unheard
    wait_until(lambda: is_refused(shared, token, "revoked"), "the coordinator has stored it all the same")
    for server in shared.servers:
        server.resume()
    assert shared.run("token revoke", token, "--timeout", 60).startswith("revoked")


def test_secrets_and_certificates_change_under_training(
    shared: Shared, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    new_secret, files, new = "the operator's second secret", shared.files, Authority(tmp_path / "new")
    (own := tmp_path / "team-token").write_text(old_token := shared.token(owns="exp"))
    monkeypatch.setenv("EMBANK_TOKEN_FILE", str(own))
    pids = [it.pid for it in shared.servers]
    with Load(shared.address, namespace="exp", tls_ca=files["TLS_CA"]) as load:
        replace_file(files["TLS_CA"], files["TLS_CA"].read_text() + new.certificate.read_text())
        shared.set_secrets(OPERATOR, new_secret)
        load.advance()
        for name, file in zip(("TLS_CERT", "TLS_KEY"), new.issue("node"), strict=True):
            replace_file(files[name], file.read_text())
        shared.set_secrets(new_secret, OPERATOR)
        replace_file(own, shared.token(owns="exp"))
        load.advance()
        replace_file(files["TLS_CA"], new.certificate.read_text())
        shared.set_secrets(new_secret)
        assert is_refused(shared, old_token, "token is wrong") and is_refused(shared, OPERATOR, "wrong")

        files["TOKEN_FILE"].write_text("")  # As for a moment, while an editor writes it.
        wait_until(
            lambda: load.advance() or "keeping the earlier" in shared.servers[0].log.read_text(),
            "it is noticed",
        )
        shared.set_secrets(new_secret)
        assert pids == [it.pid for it in shared.servers if it.running]
        shared.servers[0].kill()
        load.advance()
        shared.wait_until_redundant()


def test_a_full_namespace_stops_only_its_own_writes(shared: Shared) -> None:
    shared.run("namespace limit", "exp", "256KiB")
    token, rows = shared.token(owns="exp,other"), np.ones((1000, 16), np.float32)

    def fill(namespace: str) -> None:
        with shared.connect(token, namespace) as client:
            for first in range(0, 50_000, len(rows)):
                client.table("ads", 16).overwrite(np.arange(first, first + len(rows)), rows)

    with pytest.raises(embank.UpdatesLost, match="namespace has reached its limit"):
        fill("exp/1")
    fill("other")
    with shared.connect(token, "exp/1") as client:
        assert client.table("ads").read([7])[0].all() and 1000 < client.table_stats("ads")[0] < 8000
        with pytest.raises(embank.Full) as refusal:
            client.import_table("more", rows, optimizer=embank.Sgd(lr=1.0))
        assert refusal.value.resource == "namespace"
        client.drop_namespace()
        filled(client, 1)
    shared.run("namespace limit", "exp", "none")
    fill("exp/2")


def test_a_token_says_what_it_is_good_for() -> None:
    made = run_embank("token", "create", "--owns", "exp", "--reads", "prod", env={"EMBANK_TOKEN": OPERATOR})
    shown = subprocess.check_output([*embank_command(), "token", "show"], input=made.stdout, text=True)
    assert "owns exp" in shown and "prod" in shown and shown.split()[1] in made.stderr
    for bad in "", "..", "exp//1", "exp/../prod":
        assert run_embank("token", "create", "--owns", bad, env={"EMBANK_TOKEN": OPERATOR}).returncode == 2
