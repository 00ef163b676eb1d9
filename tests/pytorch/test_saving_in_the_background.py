"""A save that does not wait has the rows of its step, and leaves the last one in force until it is whole."""

import itertools
import threading
from contextlib import nullcontext, suppress
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Embedding, Optimizer, prefetch, resume, save
from harness import Cluster
from harness.faulty_s3 import FaultyS3

URL, ROWS = "s3://models/ads", 400


@pytest.fixture
def s3(monkeypatch):
    with FaultyS3() as server:
        server.socket.listen(256)
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


def hold_up(s3, is_meant=lambda key: True):
    """Such requests wait until the result is set."""
    goes_on = threading.Event()
    s3.fault = lambda _method, key, _stage: None if not is_meant(key) or goes_on.wait(60) else 403
    return goes_on


def make(client, name="ads", **settings):
    torch.manual_seed(0)
    table = client.table(name, 8, **{"optimizer": embank.Adagrad(0.1)} | settings)
    model = nn.Sequential(Embedding(table), nn.Linear(8, 1))
    return {"model": model, "optimizer": Optimizer(model, dense=torch.optim.Adam(model.parameters()))}


def train(state, ids=range(ROWS)):
    state["optimizer"].zero_grad()
    (state["model"](torch.as_tensor(ids)) - 1).square().mean().backward()
    state["optimizer"].step()


def weights(state, drains=True):
    if drains:
        state["optimizer"].drain()
    return state["model"][0].table.read(range(ROWS))[0].tolist(), state["model"][1].weight.tolist()


@pytest.mark.parametrize("flags", [["--checkpoint-root", URL], []], ids=["direct", "relayed"])
def test_the_files_have_the_state_of_the_cut_though_training_and_deleting_go_on(s3, tmp_path, flags):
    with Cluster(tmp_path, 2, 6, server_flags=flags) as cluster, embank.connect(cluster.address) as client:
        client.table("other", 1).overwrite([0], [[1]])
        state, expected = make(client), []
        for step in range(3):
            train(state, range(0, ROWS, 1 + 20 * step))
            state["model"][0].table.delete([100 + step])
            expected.append(weights(state))
            goes_on = hold_up(s3)
            saving = save(URL, state | {"step": step}, wait=False, keep=3)
            train(state, range(0, ROWS, 30))
            state["model"][0].table.delete([200 + step])
            assert weights(state) != expected[-1] and not saving.done()
            goes_on.set()
            assert saving.result() == embank.saves(URL)[-1]
        first, *later = embank.list_checkpoints(f"{URL}/tables")
        assert all(it.bytes_written < first.bytes / 4 and list(it.tables) == ["ads"] for it in later)
        for step, it in enumerate(embank.saves(URL)):
            assert it.values == resume(it, state, tables="roll back") == {"step": step}
            assert weights(state) == expected[step]


def test_so_do_those_of_the_first_save_after_a_reset_of_the_rows_state(s3, client):
    train(state := make(client))
    save(URL, state)
    state["model"][0].table.reset_state()
    train(state, range(0, ROWS, 7))
    expected, sums = weights(state), client.read_rows("ads", range(ROWS))[1]["sum"]
    goes_on = hold_up(s3)
    saving = save(URL, state, wait=False)
    train(state)
    assert weights(state) != expected
    goes_on.set()
    resume(saving.result(), state, tables="roll back")
    assert weights(state) == expected and (client.read_rows("ads", range(ROWS))[1]["sum"] == sums).all()


def run_job(rule, folder, address, rank, saves):
    """Returns the last weights, and those at each save."""
    with embank.connect(address, cache=embank.CacheConfig(shared=False)) as client:
        if rank == 0:
            with suppress(embank.TableNotFound):
                client.drop_table("ads")
        dist.barrier()
        state, cuts, savings = (
            make(client, optimizer=rule, staleness=embank.Staleness(adaptive=False)),
            [],
            [],
        )
        batches = (torch.rand(24, 64, generator=torch.Generator().manual_seed(rank)) ** 3 * ROWS).long()
        for step, ids in enumerate(prefetch(list(batches), state["model"])):
            train(state, ids)
            if saves and step % 10 == 9:
                place = {"place": 10 * step + rank}
                savings.append(save(folder, state | place, wait=False, drain=False, keep=2))
                cuts.append(weights(state, drains=False)[0])
        assert [it.result().id for it in savings] == [1, 2][: 2 * saves]
        assert state["model"][0].table.stats().unrepeatable_events == 0
        last = weights(state)
        dist.barrier()
        return last, cuts


def run_with_and_without_saves(folder, table, rank):
    return [run_job(embank.Adagrad(0.1), folder, table.client.address, rank, it) for it in (True, False)]


def test_a_job_that_saves_without_a_drain_gives_the_bits_of_one_that_never_saves(client, tmp_path):
    job = partial(run_with_and_without_saves, folder := tmp_path / "run")
    (last, cuts), (unsaved, _) = on_ranks(2, job, client.table("unused", 1), tmp_path)[0]
    assert last == unsaved and cuts[0] != cuts[1]
    for step, it, rows in zip([9, 19], embank.saves(folder), cuts, strict=True):
        assert resume(it, state := make(client), tables="roll back").by_rank == {
            "place": [10 * step, 10 * step + 1]
        }
        assert weights(state)[0] == rows


def test_the_save_of_a_single_host_has_all_its_steps_even_without_a_drain(client, tmp_path):
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=600)) as own:
        with own.job("run", [own.table("ads", 8, optimizer=embank.Adagrad(0.1))]):
            state = make(own)
            for _ in range(10):
                train(state)
            saved, expected = save(tmp_path, state, wait=False, drain=False).result(), weights(state)
        resume(saved, state := make(own), tables="roll back")
        assert weights(state) == expected


def save_and_resume_without_leases(folder, table, rank):
    def run(resumes):
        with embank.connect(
            table.client.address, cache=embank.CacheConfig(shared=False, wire="compact")
        ) as own:
            state = make(own, optimizer=embank.Sgd(0.5), staleness=embank.Staleness(slack=0))
            first = resume(folder, state, tables="roll back")["step"] if resumes else 0
            batches = (torch.rand(20, 64, generator=torch.Generator().manual_seed(rank)) ** 3 * ROWS).long()
            for step, ids in enumerate(prefetch(list(batches[first:]), state["model"], depth=4), first + 1):
                train(state, ids)
                if step == 10:
                    save(folder, state | {"step": step}, wait=False)
            last = weights(state)
            dist.barrier()
            return last

    return run(resumes=False), run(resumes=True)


def test_a_job_without_leases_resumes_to_the_same_bits_on_a_lossy_wire(client, tmp_path):
    job = partial(save_and_resume_without_leases, tmp_path / "run")
    for went_on, resumed in on_ranks(2, job, client.table("unused", 1), tmp_path):
        assert went_on == resumed


@pytest.mark.parametrize("trains_on", [False, True])
def test_a_failover_fails_it_only_if_the_rows_have_moved(s3, tmp_path, trains_on):
    with (
        Cluster(tmp_path, 3, 6, server_flags=["--checkpoint-root", URL]) as cluster,
        embank.connect(cluster.address) as client,
    ):
        cluster.wait_until_redundant()
        train(state := make(client))
        expected = [weights(state)]
        save(URL, state | {"step": 0})
        train(state)
        expected.append(weights(state))
        goes_on = hold_up(s3)
        saving = save(URL, state | {"step": 1}, wait=False)
        cluster.holders(0)[0].kill()
        if trains_on:
            train(state)
            weights(state)
        goes_on.set()
        with pytest.raises(embank.Conflict, match="still in force") if trains_on else nullcontext():
            saving.result()
        assert resume(URL, state, tables="roll back")["step"] == (step := int(not trains_on))
        assert weights(state) == expected[step]


def test_a_kill_after_any_write_leaves_one_of_the_two_saves_in_force(s3):
    with embank.local(shards=1) as client:
        state, expected, left = make(client), [], []

        def note(_method, _key, _stage):
            with s3.lock:  # A dead writer's lock would expire.
                left.append({key: it for key, it in s3.objects.items() if "/lock-" not in key})

        for step in range(3):  # The third starts afresh, and so removes the files of the others.
            train(state)
            expected.append(weights(state))
            s3.fault = note if step == 2 else s3.fault
            save(URL, state | {"step": step}, wait=False).result()
        s3.fault, found = lambda *_: None, []
        for objects, _ in itertools.groupby(left):
            s3.objects = dict(objects)
            found.append(resume(URL, state, tables="roll back")["step"])
            assert weights(state) == expected[found[-1]]
            number = save(URL, state).id
            assert {key.split(".")[0] for key in s3.objects if "/save-" in key} == {f"ads/save-{number:06}"}
        assert found == sorted(found) and min(found.count(1), found.count(2)) > 3


def test_a_damaged_file_fails_one_such_save_and_not_the_next(client, tmp_path):
    train(state := make(client))
    save(tmp_path, state)
    path = next(tmp_path.glob("tables/rows/*"))
    path.write_bytes(path.read_bytes()[:-4] + b"????")
    with pytest.raises(embank.FileDamaged, match=path.name):
        save(tmp_path, state, wait=False).result()
    expected, _ = weights(state), save(tmp_path, state, wait=False)
    train(state)
    resume(tmp_path, state, tables="roll back")
    assert weights(state) == expected and not list(tmp_path.glob("tables/damaged-*"))


def test_a_folder_keeps_so_many_saves_with_rows_and_the_last_without(client, tmp_path):
    state = make(client)
    for step, tables in enumerate([True, True, False, True, False, False]):
        train(state)
        save(tmp_path, state | {"step": step}, wait=bool(step % 2), keep=2, tables=tables)
    assert [it.values["step"] for it in embank.saves(tmp_path)] == [1, 3, 5]
    assert [it.id for it in embank.list_checkpoints(tmp_path / "tables")] == [2, 3]
    assert client.restore(embank.saves(tmp_path)[0], tables={"ads": "trial"}).id == 2
    with pytest.raises(ValueError, match="tables=False"):
        client.restore(embank.saves(tmp_path)[-1])
    with pytest.raises(ValueError, match="at least 1"):
        save(tmp_path, state, keep=0)


def test_the_dense_state_is_saved_while_rows_are_still_being_written(s3, client):
    train(state := make(client))
    goes_on = hold_up(s3, lambda key: key.endswith(".rows"))
    saving = save(URL, state | {"step": 1}, wait=False)
    train(state)
    save(URL, state | {"step": 2}, tables=False)
    with pytest.raises(TimeoutError):
        saving.result(timeout=0.05)
    goes_on.set()
    assert [resume(URL, state, tables=it)["step"] for it in ("skip ahead", "roll back")] == [2, 1]


@pytest.mark.parametrize("stalls_at", ["000002.begun", "000002.pt", "000002.json"])
@pytest.mark.parametrize("tables", [True, False])
@pytest.mark.parametrize("successor", ["rolls back", "saves too", "is on another cluster"])
def test_a_roll_back_calls_off_the_saves_of_the_steps_that_it_undoes(
    s3, client, stalls_at, tables, successor
):
    def fault(method, key, stage):
        if method == "PUT" and key.endswith(f"/save-{stalls_at}") and not is_stalled.is_set():
            is_stalled.set()
            goes_on.wait(60)

    is_stalled, goes_on, s3.fault = threading.Event(), threading.Event(), fault
    train(state := make(client))
    save(URL, state | {"step": 1})
    train(state)
    saving = save(URL, state | {"step": 2}, wait=False, tables=tables)
    assert is_stalled.wait(60)
    embank.torch.saves._save_writer._IN_BACKGROUND.clear()  # The successor is another process.
    is_elsewhere = successor == "is on another cluster"
    with embank.local() if is_elsewhere else embank.connect(client.address) as other:
        try:
            state = make(other)
            assert resume(URL, state, tables="roll back") == {"step": 1}
            if successor == "saves too":
                save(URL, state | {"step": 3}, tables=False)
        finally:
            goes_on.set()
        with nullcontext() if is_elsewhere else pytest.raises((embank.Conflict, embank.TableDropped)):
            saving.result()
        expected = {"rolls back": [1], "saves too": [1, 3]}.get(successor, [1, 2][tables:])
        assert [it.values["step"] for it in embank.saves(URL)] == expected
        if not is_elsewhere:
            assert resume(URL, state, tables="skip ahead") == {"step": expected[-1]}


def test_closing_the_client_waits_for_it(s3):
    with embank.local() as client:
        train(state := make(client))
        threading.Timer(1, hold_up(s3).set).start()
        saving = save(URL, state, wait=False)
    assert saving.done() and [saving.result()] == embank.saves(URL)
