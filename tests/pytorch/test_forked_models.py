"""Experiments fork production's model on its own cluster, and nobody holds the operator's token."""

import json
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from ranks import _let_other_threads_finish, on_ranks, spawn
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import embank
import embank.serving
import embank.torch
from embank._save_files import encode_manifest
from embank.torch.saves import _warm_start
from harness import run_embank
from harness.faulty_s3 import FaultyS3
from harness.teams import OPERATOR, Shared, replace_file
from known_issues import expect, known_issue


class Model(nn.Module):
    def __init__(self, dim=4):
        super().__init__()
        self.users, self.ads = nn.Embedding(100, dim), nn.Embedding(50, 4, device="meta")
        self.top = nn.Linear(dim + 4, 1)

    def forward(self, ids):
        return self.top(torch.cat([self.users(ids), self.ads(ids % 50)], 1)).squeeze(1)


def log_loss(model, seed):
    ids = torch.randint(100, (32,), generator=torch.Generator().manual_seed(seed))
    return nn.functional.binary_cross_entropy_with_logits(model(ids), (ids % 3 == 0).float())


def train(model, optimizer, seeds):
    for seed in seeds:
        optimizer.zero_grad()
        log_loss(model, seed).backward()
        optimizer.step()


def rows(model):
    return torch.cat([model.users(torch.arange(100)), model.ads(torch.arange(50))]).detach()


def converted(client, model=None, **options):
    return embank.torch.convert(model or Model(), client, **{"optimizer": embank.Adagrad(0.1)} | options)


@pytest.fixture
def prod(client, tmp_path):
    """Its latest save needs the files of the one before."""
    optimizer = embank.torch.Optimizer(model := converted(client, prefix="prod."))
    for seeds in range(4), [4]:
        train(model, optimizer, seeds)
        embank.torch.save(tmp_path, {"model": model})
    return model, optimizer


@pytest.mark.parametrize("optimizer_state", [False, True])
def test_a_forks_rows_start_at_age_zero(client, tmp_path, optimizer_state):
    def train_one_row(model, seconds):
        optimizer, end = embank.torch.Optimizer(model, rows_state="keep"), time.monotonic() + seconds
        while time.monotonic() < end:
            optimizer.zero_grad()
            model(torch.tensor([0])).sum().backward()
            optimizer.step()
            time.sleep(0.02)

    source = converted(client, prefix="prod.")
    train_one_row(source, 5)
    embank.torch.save(tmp_path, {"model": source})
    fork = converted(client, retention=embank.Retention(ttl=2))
    embank.torch.warm_start(tmp_path, fork, optimizer_state=optimizer_state)
    time.sleep(2)
    with torch.no_grad():
        assert torch.equal(rows(fork), rows(source))
    deadline = time.monotonic() + 30
    while client.table_stats("users")[0] > 1:
        assert time.monotonic() < deadline, "the fork's own training ages its rows"
        train_one_row(fork, 0.5)


def test_a_fork_has_the_rows_and_its_own_settings(client, tmp_path, prod):
    fork = converted(
        client,
        optimizer=lambda name, _: embank.Sgd(0.5) if name == "ads" else embank.RowwiseAdagrad(0.2),
        retention=lambda name, _: embank.Retention(max_rows=10_000) if name == "ads" else None,
    )
    settings, files = client.tables(), sorted(tmp_path.rglob("*"))
    own = {it.name: (type(it.optimizer), it.retention.max_rows) for it in settings if "." not in it.name}
    assert own == {"ads": (embank.Sgd, 10_000), "users": (embank.RowwiseAdagrad, None)}
    optimizer, before = embank.torch.Optimizer(fork), rows(prod[0])
    embank.torch.warm_start(tmp_path, fork)
    assert torch.equal(rows(fork), before) and log_loss(fork, 9) == log_loss(prod[0], 9)
    assert {it.name: (it.optimizer, it.retention) for it in client.tables()} == {
        it.name: (it.optimizer, it.retention) for it in settings
    }
    assert sorted(tmp_path.rglob("*")) == files
    train(fork, optimizer, [5])
    assert torch.equal(rows(prod[0]), before) and not torch.equal(rows(fork), before)


@pytest.mark.parametrize("optimizer_state", [False, True])
def test_a_fork_takes_the_optimizers_state_only_if_told(client, tmp_path, prod, optimizer_state):
    embank.torch.warm_start(tmp_path, fork := converted(client), optimizer_state=optimizer_state)
    train(fork, embank.torch.Optimizer(fork), [5])
    train(*prod, [5])
    assert torch.equal(rows(fork), rows(prod[0])) == optimizer_state


def test_a_fork_may_store_one_table_in_half_the_bytes(client, tmp_path, prod):
    fork = converted(client, storage=lambda name, _: "int16" if name == "users" else None)
    embank.torch.warm_start(tmp_path, fork)
    assert [client.table(it).storage for it in ("users", "ads")] == ["int16", "f32"]
    torch.testing.assert_close(rows(fork), rows(prod[0]), atol=1e-3, rtol=0)


def test_a_fork_does_not_take_the_saved_models_padding(client, tmp_path):
    (padded := Model()).users.padding_idx = 0
    embank.torch.Optimizer(converted(client, padded, prefix="prod."))
    embank.torch.save(tmp_path, {"model": padded})
    embank.torch.Optimizer(fork := converted(client))
    embank.torch.warm_start(tmp_path, fork, resized=["users"])
    with embank.connect(client.address) as exporter:
        assert [exporter.table(it)._open().special_ids()[0] for it in ("prod.users", "users")] == [0, None]


def test_a_fork_may_not_name_an_init_that_its_restart_would_miss(client, tmp_path, prod):
    with pytest.raises(
        embank.torch.RowsMismatch, match=r"'other.ads' was opened with init=Normal\(.*std=0.3"
    ):
        embank.torch.warm_start(tmp_path, converted(client, init=embank.Normal(0, 0.3), prefix="other."))
    for _ in range(2):
        with embank.connect(client.address) as run:
            fork = converted(run, init=embank.Normal(0, 0.01), if_exists="keep")
            embank.torch.warm_start(tmp_path, fork)
            assert torch.equal(rows(fork), rows(prod[0]))


def test_a_forks_tables_go_by_their_keys_in_the_state_dict(client, tmp_path, prod):
    fork = converted(client)
    fork.users = checkpoint_wrapper(fork.users)
    embank.torch.warm_start(tmp_path, fork)
    assert torch.equal(rows(fork), rows(prod[0]))


def test_what_does_not_fit_is_named_and_nothing_changes(client, tmp_path, prod):
    model = Model(dim=6)
    model.extra, model.head = nn.Embedding(5, 4), nn.Linear(1, 1, bias=False)
    before = (fork := converted(client, model, optimizer=embank.Sgd(0.1))).ads(ids := torch.arange(50))
    with pytest.raises(embank.torch.RowsMismatch) as error:
        embank.torch.warm_start(tmp_path, fork)
    assert set(re.findall(r"'([\w.]+)'", str(error.value))) == {"extra", "head.weight", "top.weight", "users"}
    skip = ["extra", "head.*", "top.weight", "users"]
    with pytest.raises(ValueError, match="cannot take the saved state"):
        embank.torch.warm_start(tmp_path, fork, skip=skip, optimizer_state=True)
    assert torch.equal(fork.ads(ids), before) and fork.top.bias != prod[0].top.bias
    embank.torch.warm_start(tmp_path, fork, skip=skip)
    assert torch.equal(fork.ads(ids), prod[0].ads(ids)) and fork.top.bias == prod[0].top.bias
    with pytest.raises(embank.CheckpointNotFound):
        embank.torch.warm_start(tmp_path / "none", fork)


def test_a_fork_has_another_num_embeddings_only_if_told(client, tmp_path, prod):
    (model := Model()).ads = nn.Embedding(70, 4, device="meta")
    before = rows(fork := converted(client, model))
    with pytest.raises(embank.torch.RowsMismatch, match=r"'ads' has num_embeddings=70, saved as 50.*resized"):
        embank.torch.warm_start(tmp_path, fork)
    assert torch.equal(rows(fork), before)
    embank.torch.warm_start(tmp_path, fork, resized=["ads"])
    assert torch.equal(rows(fork), rows(prod[0]))


def test_a_fork_leaves_a_frozen_table_to_the_job_that_trains_it(client, tmp_path, prod):
    def fork_of(own, users):
        fork = converted(own, include=lambda name, _: name == "ads", if_exists="keep")
        converted(own, fork, prefix=users, if_exists="keep").users.requires_grad_(False)
        return fork

    with embank.connect(client.address) as own:
        embank.torch.warm_start(tmp_path, fork := fork_of(own, "prod."))
        assert torch.equal(rows(fork), rows(prod[0]))
        train(*prod, [5])  # Its table has not been replaced.
    train(rival := converted(client, prefix="rival."), embank.torch.Optimizer(rival), [6])
    before = rows(prod[0]), rows(rival)
    for users in "prod.", "rival.":
        with embank.connect(client.address) as own, embank.torch.replace_current_rows():
            with pytest.raises(embank.torch.RowsMismatch, match=f"has trained the table '{users}users'"):
                embank.torch.warm_start(tmp_path, fork := fork_of(own, users))
            embank.torch.warm_start(tmp_path, fork, skip=["users.weight"])
    assert all(map(torch.equal, before, (rows(prod[0]), rows(rival))))
    train(*prod, [7])


@pytest.mark.parametrize("optimizer_state", [False, True])
def test_a_fork_that_restarts_replaces_its_own_tables_frozen_or_not(client, tmp_path, prod, optimizer_state):
    for seed in range(2):
        train(*prod, [seed])
        embank.torch.save(tmp_path, {"model": prod[0]})
        with embank.connect(client.address) as own:
            (fork := converted(own, if_exists="keep")).users.requires_grad_(False)
            embank.torch.warm_start(tmp_path, fork, optimizer_state=optimizer_state)
            assert torch.equal(rows(fork), rows(prod[0]))
            train(fork, embank.torch.Optimizer(fork), [9])


def test_a_fork_replaces_the_saved_table_itself_only_if_told_once_that_has_moved_on(client, tmp_path, prod):
    saved = rows(prod[0])
    train(*prod, [5])
    with embank.connect(client.address) as own:
        fork = converted(own, prefix="prod.", if_exists="keep")
        with pytest.raises(embank.torch.RowsMismatch, match="replace_current_rows"):
            embank.torch.warm_start(tmp_path, fork)
        assert torch.equal(rows(fork), rows(prod[0])) and not torch.equal(rows(fork), saved)
        with embank.torch.replace_current_rows():
            embank.torch.warm_start(tmp_path, fork)
        assert torch.equal(rows(fork), saved)


def test_a_fork_takes_the_next_save_if_its_own_has_just_gone(client, tmp_path, prod, monkeypatch):
    def find_late(rows):
        if saves_left and saves_left.pop():
            train(*prod, [len(saves_left)])
            prod[0].top.reset_parameters()
            embank.torch.save(tmp_path, {"model": prod[0]})
        return find(rows)

    fork, find, saves_left = converted(client), _warm_start.find_checkpoint, [True] * 3
    monkeypatch.setattr(_warm_start, "find_checkpoint", find_late)
    embank.torch.warm_start(tmp_path, fork)
    assert not saves_left and torch.equal(rows(fork), rows(prod[0])) and fork.top.bias == prod[0].top.bias

    saves_left += [True]
    with pytest.raises((embank.FileMissing, embank.CheckpointNotFound)):
        embank.torch.warm_start(embank.saves(tmp_path)[-1], fork)


@pytest.mark.parametrize("may_write", [True, False])
def test_a_fork_starts_though_its_source_saves_amid_the_copy(monkeypatch, may_write):
    def model_of(client, value):
        model = nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 1))
        for weight in model.parameters():
            nn.init.constant_(weight, value)
        return converted(client, model, if_exists="replace")

    def save_as(value):
        """Of a new table, so that it needs no file of the save before."""
        embank.torch.save(url, {"model": model_of(production, value)})

    def answer(method, key, query, body):
        if method == "PUT" and "/restoring-" in key and "-00000002." in key and not may_write:
            return 403, b"<Error><Code>AccessDenied</Code></Error>", {}
        if method == "GET" and key.endswith(".rows") and once.acquire(blocking=False):
            save_as(2.0)

    url, once = "s3://models/prod", threading.Lock()
    with FaultyS3() as store:
        for name, value in store.env.items():
            monkeypatch.setenv(name, value)
        with embank.local() as production, embank.local() as lab:
            fork = model_of(lab, 0.0)
            save_as(1.0)
            store.answer = answer
            embank.torch.warm_start(url, fork)
            found = {*fork[0](torch.arange(9)).flatten().tolist(), fork[1].bias.item()}
        store.shutdown()
    assert once.locked() and found == {1.0 if may_write else 2.0}
    assert not [it for it in store.objects if "restoring-" in it]


def show_in_top(table, rank):
    model = embank.torch.Embedding(table)
    optimizer = embank.torch.Optimizer(model, name="lower-rate")
    with ThreadPoolExecutor() as pool:
        screen, is_over = pool.submit(run_embank, "top", table.client.address, "--once", "--interval", 4), [0]
        while not is_over[0]:
            model(torch.tensor([rank])).sum().backward()
            optimizer.step(), optimizer.zero_grad(), time.sleep(0.01)
            is_over = [screen.done()]
            dist.broadcast_object_list(is_over)
    optimizer.drain()
    return screen.result().stdout


@pytest.mark.parametrize("ranks", [1, 2])
def test_top_shows_an_optimizers_name(client, tmp_path, ranks):
    screen = on_ranks(ranks, show_in_top, table := client.table("ads", 4), tmp_path)[0]
    assert re.search("^lower-rate ", screen, re.MULTILINE), screen
    with pytest.raises(ValueError, match="name must be"):
        embank.torch.Optimizer(embank.torch.Embedding(table), name="a/b")


def test_the_guides_recipe(tmp_path, monkeypatch):
    page = (Path(__file__).parents[2] / "docs/guide/teams.md").read_text()
    [recipe] = re.findall(r"^```python\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    with Shared(tmp_path) as shared, shared.connect(shared.token(owns="prod"), "prod") as production:
        embank.torch.save(shared.root / "prod/ads", {"model": (model := converted(production))})
        monkeypatch.setenv("EMBANK_TOKEN", shared.token(owns="exp", reads="prod"))
        monkeypatch.setenv("EMBANK_TLS_CA", str(shared.files["TLS_CA"]))
        losses = []

        def train_fork(fork, optimizer):
            losses.append(log_loss(fork, 0))
            train(fork, optimizer, [1])

        exec(recipe.replace("s3://models", str(shared.root)), defined := {})
        defined["experiment"](shared.address, Model(), train_fork)
        monkeypatch.delenv("EMBANK_TOKEN")  # The operator's command has its own, in a file.
        assert losses == [log_loss(model, 0)] and "exp" not in shared.run("tables list")


def run_team(rank, address, folder, namespace, steps, dies):
    """One of two hosts. It resumes, or else forks production, and writes down its first and last log loss."""
    torch.set_num_threads(1)
    results, saves = folder / namespace.replace("/", "-"), folder / "saves" / namespace
    dist.init_process_group("gloo", f"file://{results}-{steps}-{dies}.store", rank=rank, world_size=2)
    os.environ["EMBANK_TOKEN_FILE"] = str(folder / f"{namespace.partition('/')[0]}.token")
    with embank.connect(address, namespace=namespace, cache=embank.CacheConfig(shared=False)) as client:
        torch.manual_seed(len(namespace))
        model = converted(client, if_exists="keep")
        wrapped = nn.parallel.DistributedDataParallel(model)
        optimizer = embank.torch.Optimizer(
            wrapped, name="a-team", dense=torch.optim.SGD(model.top.parameters(), 0.1)
        )
        saved = embank.torch.resume(saves / "ads", {"model": model}, tables="roll back")
        if not saved and namespace != "prod":
            embank.torch.warm_start(folder / "saves/prod/ads", model)
        with torch.no_grad():
            first = float(log_loss(model, 999))
        train(wrapped, optimizer, range(2 * (saved["step"] if saved else 0) + rank, 2 * steps, 2))
        embank.torch.save(saves / "ads", {"model": model, "step": steps})
        with torch.no_grad():
            results.write_text(f"{first} {float(log_loss(model, 999))}") if rank == 0 else None
        if dies:
            train(wrapped, optimizer, range(3))
            optimizer.drain()
            os.kill(os.getpid(), signal.SIGKILL)
        embank.torch.publish(saves / "served", model)
        dist.barrier()
    _let_other_threads_finish()


def test_two_experiments_beside_production(tmp_path, monkeypatch):
    def run(namespace, steps, dies=False):
        try:
            spawn(run_team, (shared.address, tmp_path, namespace, steps, dies), 2)
        except torch.multiprocessing.ProcessExitedException:
            assert dies
        return (tmp_path / namespace.replace("/", "-")).read_text().split()

    def hand_out_tokens():
        replace_file(tmp_path / "prod.token", shared.token(owns="prod"))
        replace_file(tmp_path / "exp.token", token := shared.token(owns="exp", reads="prod"))
        return token

    with Shared(tmp_path) as shared:
        monkeypatch.setenv("EMBANK_TLS_CA", str(shared.files["TLS_CA"]))
        hand_out_tokens()
        _, of_prod = run("prod", 5)
        first, at_save = run("exp/1", 3, dies=True)
        assert first == of_prod != at_save

        shared.set_secrets(new := "the operator's second secret", OPERATOR)
        token = hand_out_tokens()
        shared.set_secrets(new)
        shared.servers[0].kill()
        assert run("exp/2", 2)[0] == of_prod
        assert run("exp/1", 6)[0] == at_save
        assert shared.run_as(token, "namespace drop", "exp").returncode == 0
        assert "exp" not in shared.run("tables list") and list(shared.root.glob("exp/1/served/*"))
        assert run("prod", 8)[0] == of_prod


def files_in(folder):
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


@pytest.mark.parametrize(("owner", "other"), [("prod", "exp/1"), (None, "exp"), ("prod", None), ("a", "a/b")])
def test_nobody_saves_in_another_namespaces_folder(client, tmp_path, owner, other):
    folder, rows_url = tmp_path / "prod", tmp_path / "rows"
    with embank.connect(client.address, namespace=owner) as production:
        embank.torch.save(folder, {"model": converted(production)})
    with embank.connect(client.address, namespace=other) as team:
        state = {"model": converted(team), "step": 9}
        embank.torch.resume(folder, state, tables="roll back")
        before = files_in(folder)
        for options in {"tables_url": rows_url}, {}, {"overwrite": True}, {"tables": False}:
            with pytest.raises(embank.Conflict, match=r"a folder of its own.*warm_start"):
                embank.torch.save(folder, state, **options)
            with pytest.raises(embank.Conflict, match=r"a folder of its own.*warm_start"):
                embank.torch.save(folder, state, wait=False, **options).result()
        assert files_in(folder) == before and not rows_url.exists()


@pytest.mark.parametrize("taken", [0, 1])
def test_a_run_moves_to_another_namespace_and_leaves_the_old_folders_job_alone(client, tmp_path, taken):
    def resumed(namespace, folder, tables="roll back"):
        optimizer = embank.torch.Optimizer(model := converted(namespace, if_exists="keep"))
        return model, optimizer, embank.torch.resume(folder, {"model": model}, tables=tables)

    old, new, at_save = tmp_path / "old", tmp_path / "new", []
    with embank.connect(client.address, namespace="prod") as production:
        model, optimizer, _ = resumed(production, old)
        for step in range(2):
            train(model, optimizer, [step])
            embank.torch.save(old, {"model": model, "step": step}, keep=2)
            at_save.append(rows(model))
        with embank.connect(client.address, namespace="exp") as team:
            moved, its_optimizer, _ = resumed(team, embank.saves(old)[taken])
            assert torch.equal(rows(moved), at_save[taken])
            train(moved, its_optimizer, [7])
            embank.torch.save(new, {"model": moved, "step": 7})
        embank.torch.save(old, {"model": model, "step": 2})
    for namespace, folder, step in ("prod", old, 2), ("exp", new, 7):
        with embank.connect(client.address, namespace=namespace) as restarted:
            assert resumed(restarted, folder)[2]["step"] == step


def test_a_roll_back_in_another_namespace_leaves_productions_count_of_steps(client, tmp_path, prod):
    for _ in range(5):  # These have no gradient, so the tables' own counts leave them out.
        prod[1].zero_grad()
        prod[1].step()
    train(*prod, [5])
    with embank.connect(client.address, namespace="exp") as team:
        embank.torch.resume(tmp_path, {"model": converted(team, prefix="prod.")}, tables="roll back")
    assert embank.torch.resume(tmp_path, {"model": prod[0]}, tables="skip ahead").steps_ahead == 6


def test_a_save_that_names_no_namespace_is_the_roots(client, tmp_path, prod):
    [path] = tmp_path.glob("save-*.json")
    manifest = json.loads(path.read_text())["save"]
    manifest.pop("namespace", None)
    path.write_bytes(encode_manifest(manifest))
    with embank.connect(client.address, namespace="exp") as team:
        state = {"model": converted(team, prefix="prod.")}
        embank.torch.resume(tmp_path, state, tables="roll back")
        assert torch.equal(rows(state["model"]), rows(prod[0]))
        with pytest.raises(embank.Conflict, match="of the namespace '/'"):
            embank.torch.save(tmp_path, state)
    assert [embank.torch.save(tmp_path, {"model": prod[0]})] == embank.saves(tmp_path)


@known_issue("A fork that may only read can fail to start beside a source that saves often")
def test_a_fork_that_may_only_read_starts_though_each_save_goes_amid_its_copy(monkeypatch):
    """Only a mark in the source's folder keeps a save from being pruned, and each try copies all anew."""

    def save():
        """Of a new table, so that it needs no file of the save before."""
        model = converted(production, nn.Sequential(nn.Embedding(1, 4)), if_exists="replace")
        embank.torch.save(url, {"model": model})

    def answer(method, key, query, body):
        if method == "PUT" and "/restoring-" in key:
            return 403, b"<Error><Code>AccessDenied</Code></Error>", {}
        if method == "GET" and key.endswith(".rows") and saving.acquire(blocking=False):
            save()
            saving.release()

    url, saving = "s3://models/prod", threading.Lock()
    monkeypatch.setattr(_warm_start, "_MOST_SAVES_TRIED", 2)
    with FaultyS3() as store:
        for name, value in store.env.items():
            monkeypatch.setenv(name, value)
        with embank.local(shards=1) as production, embank.local(shards=1) as lab:
            fork = converted(lab, nn.Sequential(nn.Embedding(1, 4)))
            save()
            store.answer, failure = answer, None
            try:
                embank.torch.warm_start(url, fork)
            except (embank.FileMissing, embank.CheckpointNotFound) as error:
                failure = error
        store.shutdown()
    expect(failure is None, failure)
