"""A token that was taken away stays away: through other files' faults, an old map and a restore."""

import base64
import json
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import wait_until
from harness.teams import OPERATOR, Shared, replace_file
from harness.wire import crc32c

IDS, ONE = np.arange(100), np.ones((1, 1), np.float32)
WORKERS, READERS, NEW = "the workers' token", "the readers' token", "a token that is new"


def with_plain_tokens(folder: Path) -> Shared:
    (workers := folder / "workers").write_text(WORKERS)
    (readers := folder / "readers").write_text(READERS)
    return Shared(folder, WORKER_TOKEN_FILE=workers, READER_TOKEN_FILE=readers)


def refusal(shared: Shared, token: str) -> str:
    return shared.run_as(token, "tables list", "--timeout", 5).stderr


def fill(shared: Shared, token: str, namespace: str) -> None:
    with shared.connect(token, namespace) as client:
        client.table("ads", 1).overwrite([7], ONE)


@pytest.mark.parametrize(
    ("file", "text"), [("WORKER_TOKEN_FILE", ""), ("WORKER_TOKEN_FILE", OPERATOR), ("TLS_KEY", "no key")]
)
def test_an_unusable_file_holds_up_no_other(tmp_path: Path, file: str, text: str) -> None:
    def reads(token: str) -> bool:
        try:
            with shared.connect(token, timeout=2) as client:
                return client.table("ads").read([7])[0].item() == 1
        except (embank.Denied, embank.Unavailable):  # A server may know sooner than the coordinator.
            return False

    with with_plain_tokens(tmp_path) as shared:
        fill(shared, OPERATOR, "/")
        replace_file(shared.files[file], text)
        replace_file(shared.files["READER_TOKEN_FILE"], NEW)
        wait_until(lambda: not reads(READERS), "the removed token is refused")
        wait_until(lambda: reads(NEW), "the new one is taken")
        wait_until(lambda: reads(WORKERS) and reads(OPERATOR), "the others still hold")


@pytest.mark.parametrize(
    ("workers", "readers"),
    [(NEW, f"{READERS}\n{WORKERS}"), (READERS, WORKERS), ("", WORKERS), (None, WORKERS), (OPERATOR, WORKERS)],
    ids=["moved", "swapped", "the only one", "out of a deleted file", "out of one that clashes"],
)
def test_a_token_that_goes_to_the_readers_stops_writing(
    tmp_path: Path, workers: str | None, readers: str
) -> None:
    def ended() -> bool:
        return all("good for less" in it.log.read_text() for it in shared.servers)

    with with_plain_tokens(tmp_path) as shared:
        client = shared.connect(WORKERS, timeout=5)
        (table := client.table("ads", 1)).overwrite(IDS, np.ones((len(IDS), 1), np.float32))
        if workers is None:
            shared.files["WORKER_TOKEN_FILE"].unlink()
        else:
            replace_file(shared.files["WORKER_TOKEN_FILE"], workers)
        replace_file(shared.files["READER_TOKEN_FILE"], readers)
        wait_until(ended, "the servers end its connections")
        with pytest.raises(embank.Error), client:
            table.overwrite(IDS, np.zeros((len(IDS), 1), np.float32))
        with shared.connect(WORKERS) as reader:
            assert (reader.table("ads").read(IDS)[0] == 1).all()


def test_the_only_readers_token_can_replace_a_leaked_workers_token(tmp_path: Path) -> None:
    with with_plain_tokens(tmp_path) as shared:
        replace_file(shared.files["READER_TOKEN_FILE"], "")
        replace_file(shared.files["WORKER_TOKEN_FILE"], READERS)
        wait_until(lambda: "token is wrong" in refusal(shared, WORKERS), "the leaked token is refused")


def test_a_token_expires_on_servers_that_hear_no_coordinator(tmp_path: Path) -> None:
    def has_expired() -> bool:
        try:
            return table.read([7]) is None
        except embank.Unavailable as error:
            return "expired" in str(error)

    with Shared(tmp_path) as shared:
        token = shared.token(owns="exp", expires="15s")
        with shared.connect(token, "exp", timeout=3) as client:
            table = client.table("ads", 1)
            table.read([7])
            shared.coordinators[0].kill()
            wait_until(has_expired, "the servers turn it away")


def test_a_coordinator_on_an_old_map_admits_no_revoked_token(tmp_path: Path) -> None:
    with Shared(tmp_path) as shared:
        (coordinator,), (token, other) = shared.coordinators, [shared.token(owns="exp") for _ in range(2)]
        fill(shared, token, "exp")
        old_map = (coordinator.data / "cluster-map").read_bytes()
        shared.run("token revoke", token)
        shared.kill_all()
        (coordinator.data / "cluster-map").write_bytes(old_map)
        coordinator.start()
        assert shared.run_as(token, "status", "--timeout", 2, "--json").stdout == ""
        for server in shared.servers:
            server.start()
        wait_until(lambda: "revoked" in refusal(shared, token), "a server has brought the newer map")
        wait_until(lambda: shared.run_as(other, "status", "--json").stdout, "other teams are admitted")


@pytest.mark.parametrize("by_team", [False, True], ids=["by the operator", "by the team"])
@pytest.mark.parametrize("checkpoint", [None, 1], ids=["latest", "from before the revocation"])
def test_a_restore_into_a_new_cluster_revokes_again(tmp_path: Path, by_team: bool, checkpoint: int) -> None:
    with Shared(tmp_path / "lost") as shared:
        place = shared.root / ("exp" if by_team else "backups")
        leaked, sound = (shared.token(owns="exp") for _ in range(2))
        caller = (sound, "exp") if by_team else (OPERATOR,)
        fill(shared, leaked, "exp")
        with shared.connect(*caller) as client:
            client.checkpoint(place)
            shared.run("token revoke", leaked)
            client.checkpoint(place)
    with Shared(tmp_path / "new") as shared:
        place = place.rename(shared.root / place.name)
        with shared.connect(*caller) as client:
            client.restore(place, checkpoint=checkpoint)
        assert "revoked" in refusal(shared, leaked)
        with shared.connect(sound, "exp") as client:
            assert client.table("ads").read([7])[0].item() == 1


def test_an_edited_manifest_revokes_nobody(tmp_path: Path) -> None:
    with Shared(tmp_path) as shared:
        leaked, team, victim = (shared.token(owns=it) for it in ("exp", "exp", "prod"))
        fill(shared, team, "exp")
        shared.run("token revoke", leaked)
        with shared.connect(team, "exp") as client:
            client.checkpoint(place := shared.root / "exp")
            (manifest,) = place.glob("checkpoint-*.json")
            envelope = json.loads(manifest.read_text())
            envelope["checkpoint"]["revocations"]["revoked"].append(id_of(victim))
            envelope["checksum"] = crc32c(json.dumps(envelope["checkpoint"]).encode())
            manifest.write_text(json.dumps(envelope))
            client.restore(place, overwrite=True)
        fill(shared, victim, "prod")


def id_of(token: str) -> dict[str, int]:
    nonce, expires = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["jti"].split("-")
    return {"expires": int(expires), "nonce": int(nonce, 16)}
