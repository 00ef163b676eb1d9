"""A location belongs to one namespace, and no team's restore gets in the way of the operator's.

`shared-by-0.5.zip` has five checkpoints that release 0.5 took at one URL. The second and the fifth are of the
namespace `exp`, and the others of the whole cluster. Before the third, `ads` lost 20 rows and got 10 of them
back, but the files of the third and the fourth still have all the old ones.
"""

import json
import os
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embank
import embank.serving
import embank.torch
from embank.torch.saves._save_folder import SaveFolder
from harness import NO_CACHE, Cluster, run_embank, wait_until
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S
from harness.wire import crc32c

IDS = np.arange(200)
SPOILT_ADS = [0] * 10 + [5] * 10 + [2] * 170 + [3] * 10
Connect = Callable[[str | None], embank.Client]


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def connect() -> Iterator[Connect]:
    with ExitStack() as stack:
        address = stack.enter_context(embank.local(shards=3)).address
        yield lambda it: stack.enter_context(embank.connect(address, namespace=it, cache=NO_CACHE))


@pytest.fixture
def shared(tmp_path: Path) -> Path:
    shutil.unpack_archive(Path(__file__).with_name("shared-by-0.5.zip"), tmp_path / "shared")
    return tmp_path / "shared"


def filled(client: embank.Client, value: float, name: str = "ads") -> embank.Client:
    table = client.table(name, 2, optimizer=embank.Sgd(1.0), init=embank.Zeros())
    table.overwrite(IDS, np.full((len(IDS), 2), value, np.float32))
    return client


def values(client: embank.Client, name: str = "ads") -> list[float]:
    return client.table(name).read(IDS)[0][:, 0].tolist()


def edit(manifest: Path, change: Callable[[dict[str, Any]], object]) -> None:
    contents = json.loads(manifest.read_text())
    change(contents["checkpoint"])
    contents["checksum"] = crc32c(json.dumps(contents["checkpoint"]).encode())
    manifest.write_text(json.dumps(contents))


def as_of_last_release(url: Path) -> None:
    for manifest in url.glob("checkpoint-*.json"):
        edit(manifest, lambda it: it.pop("namespace", None))


def prune_a_day_later(url: Path, keep: int) -> list[int]:
    for hold in url.glob("restoring-*"):
        hold.unlink()
    return embank.prune_checkpoints(url, keep=keep)


def save(client: embank.Client, folder: object, name: str = "ads", **options: Any) -> embank.Save:
    return embank.torch.save(folder, {"model": embank.torch.Embedding(client.table(name))}, **options)


PAIRS = [(None, "exp"), ("exp", None), ("exp/1", "exp/2")]


@pytest.mark.parametrize("where", ["folder", "S3", "folder of 0.5"])
@pytest.mark.parametrize(("owner", "other"), PAIRS)
def test_another_namespace_adds_nothing_and_restores_only_what_it_names(
    connect: Connect, s3: FaultyS3, tmp_path: Path, where: str, owner: str | None, other: str | None
) -> None:
    url = "s3://bucket/saved" if where == "S3" else tmp_path / "saved"
    own, stranger = filled(connect(owner), 1), filled(connect(other), 2)
    own.checkpoint(url)
    if where.endswith("0.5"):
        as_of_last_release(tmp_path / "saved")
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        stranger.checkpoint(url)
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        save(stranger, tmp_path / "saves", tables_url=str(url))
    with pytest.raises(ValueError, match=r"--table (exp/)?ads=ads"):
        stranger.restore(url, overwrite=True)
    assert values(stranger) == [2] * 200 and [it.id for it in embank.list_checkpoints(url)] == [1]

    stranger.restore(url, tables={"ads": "copy"})
    filled(own, 3).restore(url, overwrite=True)
    assert values(stranger, "copy") == values(own) == [1] * 200
    assert own.checkpoint(url).id == 2


@pytest.mark.parametrize(("owner", "other"), PAIRS)
def test_another_namespace_publishes_no_version(
    connect: Connect, tmp_path: Path, owner: str | None, other: str | None
) -> None:
    own, stranger = filled(connect(owner), 1), filled(connect(other), 2)
    embank.serving.publish(tmp_path, [own.table("ads")])
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        embank.serving.publish(tmp_path, [stranger.table("ads")])
    assert embank.serving.Reader(tmp_path).lookup([7]).tolist() == [[1, 1]]


@pytest.mark.parametrize("min_updates", [0, 2])
def test_a_backup_that_the_last_release_spoilt_gives_its_own_rows(
    connect: Connect, shared: Path, min_updates: int
) -> None:
    assert embank.verify_checkpoint(shared, 4).tables["ads"] == 190
    (root := connect(None)).restore(shared, checkpoint=4, min_updates=min_updates)
    assert values(root) == ([0] * 20 + SPOILT_ADS[20:] if min_updates else SPOILT_ADS)
    if not min_updates:
        assert values(root, "users") == [3] * 200 and values(connect("exp")) == [7] * 200


def test_so_it_does_to_a_reader_and_after_a_prune(connect: Connect, shared: Path) -> None:
    assert embank.prune_checkpoints(shared, keep=1) == [1, 2, 3], "the namespace's replaces no whole one"
    with pytest.raises(ValueError, match="is of exp"):
        embank.serving.Reader(shared, table="ads")
    (shared / "checkpoint-000005.json").unlink()
    assert embank.serving.Reader(shared, table="ads").lookup(IDS)[:, 0].tolist() == SPOILT_ADS
    (root := connect(None)).restore(shared)
    assert values(root) == SPOILT_ADS


def test_a_location_that_the_last_release_shared_stays_the_clusters(connect: Connect, shared: Path) -> None:
    root, team = connect(None), connect("exp")
    for tables in None, ["ads"]:
        with pytest.raises(ValueError, match="--checkpoint 4"):
            root.restore(shared, tables=tables)
    for other in team, connect("secret"):
        with pytest.raises(ValueError, match="name the tables"):
            other.restore(shared, checkpoint=4)
    team.restore(shared)
    assert values(team) == [7] * 200
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        team.checkpoint(shared)
    assert filled(root, 1).checkpoint(shared).id == 6


def test_no_checkpoint_builds_on_one_that_names_no_namespace(connect: Connect, tmp_path: Path) -> None:
    first = (root := filled(connect(None), 1)).checkpoint(tmp_path)
    as_of_last_release(tmp_path)
    assert root.checkpoint(tmp_path).bytes_written == first.bytes > root.checkpoint(tmp_path).bytes_written


@pytest.mark.parametrize("count", ["rows", "versions"])
def test_verify_counts_as_a_restore_does(connect: Connect, shared: Path, count: str) -> None:
    edit(shared / "checkpoint-000004.json", lambda it: it["tables"][0].update({count: 195}))
    with pytest.raises(embank.FileDamaged, match="cannot be restored"):
        embank.verify_checkpoint(shared, 4)
    with pytest.raises(embank.FileDamaged, match="cannot be restored"):
        connect(None).restore(shared, checkpoint=4)


def test_a_prune_keeps_each_tables_latest_finished_save(connect: Connect, tmp_path: Path) -> None:
    root, url = filled(filled(connect(None), 1), 2, "users"), tmp_path / "rows"
    finished = save(root, tmp_path / "ads", tables_url=str(url))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(SaveFolder, "finish", lambda *_: 1 / 0)
        save(root, tmp_path / "ads", tables_url=str(url))
    for _ in range(3):
        save(root, tmp_path / "users", "users", tables_url=str(url))
    assert prune_a_day_later(url, keep=2) == [3]
    assert root.restore(finished, overwrite=True).id == 1


def test_and_each_namespaces_if_the_last_release_saved_them(connect: Connect, tmp_path: Path) -> None:
    first, second, url = filled(connect("exp/1"), 1), filled(connect("exp/2"), 2), tmp_path / "rows"
    only = save(first, tmp_path / "first", tables_url=str(url))
    first.drop_namespace()
    as_of_last_release(url)
    for _ in range(3):
        save(second, tmp_path / "second", tables_url=str(url))
    assert prune_a_day_later(url, keep=1) == [2, 3]
    first.restore(only, tables=["ads"])
    assert values(first) == [1] * 200


def test_but_not_one_whose_very_table_has_been_saved_again(connect: Connect, tmp_path: Path) -> None:
    root, url = filled(connect(None), 1), tmp_path / "rows"
    save(root, tmp_path / "saves", tables_url=str(url))
    as_of_last_release(url)
    save(root, tmp_path / "saves", tables_url=str(url))
    assert prune_a_day_later(url, keep=1) == [1]


@pytest.mark.parametrize("failing", [".rows", "save-000001.json"])
def test_a_save_that_failed_claims_no_folder(connect: Connect, s3: FaultyS3, failing: str) -> None:
    own, stranger, url = filled(connect("prod"), 1), filled(connect("exp"), 2), "s3://bucket/saves"
    s3.fault = lambda method, key, _: 403 if method in ("PUT", "POST") and key.endswith(failing) else None
    with pytest.raises(embank.FileError):
        save(stranger, url)
    s3.fault = lambda *_: None
    saved = save(own, url)
    filled(own, 3).restore(saved, overwrite=True)
    assert values(own) == [1] * 200


def test_of_two_namespaces_that_find_a_folder_empty_only_one_saves(connect: Connect, s3: FaultyS3) -> None:
    own, stranger, url = filled(connect("prod"), 1), filled(connect("exp"), 2), "s3://bucket/saves"

    def refused_save() -> None:
        with pytest.raises(embank.Conflict):
            save(stranger, url)

    with held_up(s3, "PUT", "save-000001.json", refused_save):
        saved = save(own, url)
    assert embank.saves(url) == [saved]
    save(own, url)


@contextmanager
def held_up(s3: FaultyS3, method: str, ending: str, call: Callable[[], object]) -> Iterator[None]:
    """Holds a `call` up at its first such request, and at the end sees it through."""
    is_stuck, is_over = threading.Event(), threading.Event()

    def fault(its_method: str, key: str, stage: str) -> None:
        if its_method == method and key.endswith(ending) and not is_stuck.is_set():
            is_stuck.set()
            is_over.wait()

    s3.fault = fault
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(call)
        try:
            assert is_stuck.wait(PATIENCE_S)
            yield
        finally:
            is_over.set()
        outcome.result()


@pytest.mark.parametrize("act", ["restores", "imports", "drops its namespace"])
def test_the_clusters_restore_goes_on_while_a_team(
    connect: Connect, s3: FaultyS3, tmp_path: Path, act: str
) -> None:
    root, team, url = filled(connect(None), 1), filled(connect("exp"), 2), "s3://bucket/saved"
    root.checkpoint(url)
    filled(team, 3).checkpoint(tmp_path)
    acts: dict[str, Callable[[], object]] = {
        "restores": lambda: team.restore(tmp_path, overwrite=True),
        "imports": lambda: team.import_table("ads", [[3.0]] * 200, optimizer=embank.Sgd(1.0), overwrite=True),
        "drops its namespace": team.drop_namespace,
    }
    filled(root, 4)
    with ThreadPoolExecutor() as pool:
        with held_up(s3, "GET", ".rows", lambda: root.restore(url, overwrite=True)):
            wait([teams := pool.submit(acts[act])], timeout=1)
        teams.result()
    assert values(connect(None)) == [1] * 200
    assert values(connect("exp")) == [2 if act.startswith("drops") else 3] * 200


def test_a_teams_restore_holds_up_no_checkpoint_of_the_cluster(
    connect: Connect, s3: FaultyS3, tmp_path: Path
) -> None:
    root, team, url = filled(connect(None), 1), filled(connect("exp"), 2), "s3://bucket/saved"
    root.checkpoint(tmp_path)
    team.checkpoint(url)
    team.drop_namespace()
    with ThreadPoolExecutor() as pool, held_up(s3, "GET", ".rows", lambda: team.restore(url)):
        assert list(pool.submit(root.checkpoint, tmp_path).result(PATIENCE_S).tables) == ["ads"]


def test_a_teams_limit_does_not_count_the_clusters_restore(connect: Connect, tmp_path: Path) -> None:
    root, team = connect(None), connect("video")
    team.import_table("ads", np.ones((60_000, 64), np.float32), optimizer=embank.Sgd(1.0))
    assert run_embank("namespace", "limit", root.address, "video", "18MiB").returncode == 0
    root.checkpoint(tmp_path / "all")
    team.checkpoint(tmp_path / "own")
    with pytest.raises(embank.Full, match="namespace"):
        team.restore(tmp_path / "own", overwrite=True)
    assert root.restore(tmp_path / "all", overwrite=True).tables == {"video/ads": 60_000}


def test_a_restore_into_an_empty_namespace_checks_for_room(connect: Connect, tmp_path: Path) -> None:
    url = tmp_path / "model"
    filled(connect("exp"), 1).checkpoint(url)
    edit(url / "checkpoint-000001.json", lambda it: it["tables"][0].update(rows=10**12))
    with (
        Cluster(tmp_path / "cluster", 1, 1) as cluster,
        embank.connect(cluster.address, namespace="prod") as prod,
        embank.connect(cluster.address, namespace="exp") as team,
    ):
        filled(prod, 1)
        wait_until(lambda: all(it["usage"] for it in prod.status()["servers"]), "the server has reported")
        with pytest.raises(embank.Full, match="beside the live tables"):
            team.restore(url)


@pytest.mark.parametrize("whose", ["the workers'", "a team's"])
def test_a_job_goes_on_after_the_last_releases_checkpoints_of_tables_that_are_gone(
    tmp_path: Path, whose: str
) -> None:
    tokens = {"EMBANK_TOKEN": "the operator's long token", "EMBANK_WORKER_TOKEN": "the workers' long token"}
    token = run_embank("token", "create", "--owns", "prod", env=tokens).stdout.strip()
    token, url = token if whose == "a team's" else tokens["EMBANK_WORKER_TOKEN"], tmp_path / "prod/rows"
    with (
        Cluster(tmp_path / "cluster", 1, 1, server_flags=["--checkpoint-root", tmp_path], env=tokens) as it,
        embank.connect(it.address, namespace="prod", token=tokens["EMBANK_TOKEN"]) as operator,
        embank.connect(it.address, namespace="prod", token=token) as job,
    ):
        filled(operator, 1).checkpoint(url)
        operator.drop_table("ads")
        filled(operator, 2)
        as_of_last_release(url)
        assert save(job, tmp_path / "dense", tables_url=str(url)).checkpoint == 2


def test_on_a_new_cluster_a_team_does_not_take_over_the_old_ones_backups(
    connect: Connect, shared: Path
) -> None:
    for stray in 2, 5:
        (shared / f"checkpoint-{stray:06}.json").unlink()
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        filled(connect("exp"), 1).checkpoint(shared)


def test_a_damaged_manifest_opens_no_url_to_another_namespace(connect: Connect, tmp_path: Path) -> None:
    own, stranger = filled(connect("prod"), 1), filled(connect("exp"), 2)
    _, latest = (embank.serving.publish(tmp_path, [own.table("ads")]) for _ in range(2))
    (tmp_path / f"version-{latest}.json").write_text("{")
    with pytest.raises(embank.Conflict, match="a URL of its own"):
        embank.serving.publish(tmp_path, [stranger.table("ads")])
    embank.serving.publish(tmp_path, [own.table("ads")])


@pytest.mark.parametrize("tables_url", [None, "s3://bucket/backups"])
def test_a_timer_spares_the_rows_of_a_save_that_is_under_way(
    connect: Connect, s3: FaultyS3, tables_url: str | None
) -> None:
    root, timer, folder = filled(connect(None), 1), connect(None), "s3://bucket/saves"
    url = tables_url or f"{folder}/tables"
    with held_up(s3, "PUT", "save-000001.json", lambda: save(root, folder, tables_url=tables_url)):
        timer.checkpoint(url)
        assert embank.prune_checkpoints(url, keep=1) == []
    filled(root, 2).restore(embank.saves(folder)[-1], overwrite=True)
    assert values(root) == [1] * 200 and not [it for it in s3.objects if "saving-" in it]


def test_backups_push_out_no_frameworks_save(connect: Connect, tmp_path: Path) -> None:
    root = filled(connect(None), 1)
    for _ in range(3):
        embank.torch.save_tables(embank.torch.Embedding(root.table("ads")), tmp_path)
    for _ in range(3):
        root.checkpoint(tmp_path)
    assert embank.prune_checkpoints(tmp_path, keep=2) == [1, 4]


def test_a_team_that_keeps_rolling_back_fails_no_backup(
    connect: Connect, s3: FaultyS3, tmp_path: Path
) -> None:
    root, team, url = filled(connect(None), 1), filled(connect("exp"), 2), "s3://bucket/saved"
    root.checkpoint(url)
    team.checkpoint(tmp_path)

    def roll_back(method: str, key: str, stage: str) -> None:
        if (method, stage) == ("POST", "before") and "shard-00000" in key:
            team.restore(tmp_path, overwrite=True)

    filled(team, 5)
    s3.fault = roll_back
    assert list(filled(root, 3).checkpoint(url).tables) == ["ads"]
    s3.fault = lambda *_: None
    s3.objects = {key: it for key, it in s3.objects.items() if "restoring" not in key}
    embank.prune_checkpoints(url, keep=1)
    filled(team, 4)
    root.restore(url, overwrite=True)
    assert values(connect(None)) == [3] * 200 and values(connect("exp")) == [2] * 200


def test_each_save_that_a_folder_keeps_after_a_roll_back_keeps_its_rows(
    connect: Connect, tmp_path: Path
) -> None:
    root, folder, url = filled(connect(None), 1), tmp_path / "saves", tmp_path / "rows"
    made = [save(root, folder, tables_url=str(url), keep=4, step=it) for it in range(4)]
    embank.torch.resume(made[1], {"model": embank.torch.Embedding(root.table("ads"))}, tables="roll back")
    for step in range(5, 9):
        save(root, folder, tables_url=str(url), keep=4, step=step)
        prune_a_day_later(url, keep=4)
        left = {it.id for it in embank.list_checkpoints(url)}
        assert left >= {it.checkpoint for it in embank.saves(folder)}
    assert left == {5, 6, 7, 8}


def test_a_save_leaves_the_rows_of_a_copy_of_its_folder_protected(connect: Connect, tmp_path: Path) -> None:
    root, url = filled(connect(None), 1), tmp_path / "rows"
    for _ in range(2):
        save(root, tmp_path / "saves", tables_url=str(url))
    for _ in range(2):
        root.checkpoint(url)
    assert prune_a_day_later(url, keep=2) == []


def test_a_dropped_experiments_old_checkpoint_is_not_productions(connect: Connect, tmp_path: Path) -> None:
    url, root = tmp_path / "own", filled(connect(None), 1)
    root.checkpoint(url)
    (team := filled(connect("exp"), 2)).checkpoint(stray := tmp_path / "stray")
    team.drop_namespace()
    shutil.copytree(stray / "rows", url / "rows", dirs_exist_ok=True)
    shutil.copy(stray / "checkpoint-000001.json", url / "checkpoint-000002.json")
    as_of_last_release(url)
    with pytest.raises(ValueError, match="--checkpoint 1"):
        root.restore(url, overwrite=True)


@pytest.mark.parametrize("owner", [None, "prod"])
def test_a_stray_version_of_the_last_release_does_not_win_the_url(
    connect: Connect, tmp_path: Path, owner: str | None
) -> None:
    own, stranger = filled(connect(owner), 1), filled(connect("exp"), 2)
    for client in own, stranger:
        number = embank.serving.publish(aside := tmp_path / str(client.namespace), [client.table("ads")])
        shutil.copytree(aside, url := tmp_path / "served", dirs_exist_ok=True)
        head, rest = (manifest := url / f"version-{number}.json").read_text().split("\n", 1)
        rest = re.sub(',"namespace":"[a-z]*"', "", rest)
        head = re.sub(r'("checksum": ?)\d+', rf"\g<1>{crc32c(rest.encode())}", head)
        manifest.write_text(f"{head}\n{rest}")
        assert embank.serving.Reader(url).lookup([7])[0, 0] == values(client)[7]
    with pytest.raises(embank.Conflict, match="another namespace"):
        embank.serving.publish(url, [stranger.table("ads")])
    embank.serving.publish(url, [own.table("ads")])
    assert embank.serving.Reader(url).lookup([7]).tolist() == [[1, 1]]


def test_a_teams_restore_from_the_wrong_url_leaves_a_hold_after_a_right_one(
    connect: Connect, tmp_path: Path
) -> None:
    (team := filled(connect("exp"), 1)).checkpoint(wrong := tmp_path / "wrong")
    filled(team, 2).checkpoint(own := tmp_path / "own")
    team.restore(own, overwrite=True)
    good = filled(team, 3).checkpoint(own).id
    team.restore(wrong, overwrite=True)
    team.checkpoint(own)
    assert good not in embank.prune_checkpoints(own, keep=1)


def test_a_failed_save_does_not_supersede_one_that_was_killed_as_it_finished(
    connect: Connect, tmp_path: Path
) -> None:
    root, url = filled(connect(None), 1), tmp_path / "rows"
    for number in 1, 2:
        save(root, tmp_path / "saves", tables_url=str(url), keep=2)
        os.utime((url / f"saved-{number}").rename(url / f"saving-{number}"), (0, 0))
        for note in url.glob("saved-*"):
            note.unlink()
    root.checkpoint(url)
    assert prune_a_day_later(url, keep=1) == []
    save(root, tmp_path / "saves", tables_url=str(url))
    assert prune_a_day_later(url, keep=1) == [1, 2, 3]
