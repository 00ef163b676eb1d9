"""A version has a model's rows and dense weights of one step, though training goes on while it is written."""

import gc
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from counters import Counting, program
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
from embank.serving import Reader
from embank.torch import publish
from embank.torch.saves import _publish
from harness import NO_CACHE, Cluster, wait_until
from harness.faulty_s3 import FaultyS3

IDS = np.arange(200)


class Job:
    def __init__(self, table, wrap=lambda it: it, rank=0):
        torch.manual_seed(0)
        self.tables = [table, table.client.table(f"{table.name}.other", table.dim)]
        self.inner = TwoTables(self.tables)
        self.model = wrap(self.inner)
        self.optimizer = embank.torch.Optimizer(
            self.model, dense=torch.optim.SGD(self.model.parameters(), 0.1)
        )
        torch.manual_seed(rank)

    def train(self, steps):
        for _ in range(steps):
            (self.model(torch.randint(len(IDS), (256,))) - 1).square().mean().backward()
            self.optimizer.step()
            self.optimizer.zero_grad()

    def rows(self):
        return {it.name: it.read(IDS)[0].tobytes() for it in self.tables}


class TwoTables(nn.Module):
    def __init__(self, tables):
        super().__init__()
        self.embeddings, self.head = nn.ModuleList(map(embank.torch.Embedding, tables)), nn.Linear(8, 1)

    def forward(self, ids):
        return self.head(sum(it(ids) for it in self.embeddings))


def rows_in(reader):
    return {name: reader.lookup(IDS, table=name).tobytes() for name in reader.tables}


def numbers_in(url):
    return sorted(int(it.stem.removeprefix("version-")) for it in url.glob("version-*.json"))


def hold_back_writing(patch):
    """No version is written in the background until the event that this returns is set."""
    gate = threading.Event()
    patch.setattr(
        _publish, "Saving", lambda work, *rest: embank.torch.Saving(lambda: gate.wait(120) and work(), *rest)
    )
    return gate


def publish_while_training(url, kind, table, rank):
    wrap = {
        "alone": lambda it: it,
        "ddp": nn.parallel.DistributedDataParallel,
        "fsdp": lambda it: fully_shard(it, mesh=init_device_mesh("cpu", (2,))),
    }
    job = Job(table, wrap[kind], rank)
    for version in 1, 2:
        job.train(40)
        gate = hold_back_writing(pytest.MonkeyPatch())
        publishing = publish(url, job.model, wait=False, dtype="f32")
        rows, weight = job.rows(), job.inner.state_dict()["head.weight"]
        weight = weight.full_tensor() if kind == "fsdp" else weight.clone()
        dist.barrier()
        job.train(10)
        job.optimizer.drain()
        assert publish(url, job.model, wait=False, skip_if_busy=True) is publishing
        gate.set()
        assert [publishing.result()] == numbers_in(url)[version - 1 :]
        reader = Reader(url)
        assert rows_in(reader) == rows != job.rows()
        dense = {name.removeprefix("module."): it for name, it in reader.dense().items()}
        assert dense.keys() == {"head.weight", "head.bias"} and (dense["head.weight"] == weight.numpy()).all()
        assert reader.step == 50 * version - 10


@pytest.mark.parametrize(("kind", "ranks"), [("alone", 1), ("ddp", 2), ("fsdp", 2)])
def test_a_version_is_of_one_step(make_table, tmp_path, kind, ranks):
    table = make_table(cache=embank.CacheConfig())
    on_ranks(ranks, partial(publish_while_training, tmp_path / "served", kind), table, tmp_path)


def test_a_roll_back_is_one_more_version_and_an_evaluator_reads_any_save(client, tmp_path):
    job, url = Job(client.table("ads", 8)), tmp_path / "served"
    job.tables[0].overwrite(np.arange(1000, 9000), np.ones((8000, 8), np.float32))
    state, saved = {"model": job.model, "optimizer": job.optimizer}, []
    for _ in range(2):
        job.train(1)
        saved.append((embank.torch.save(tmp_path / "run", state, keep=2), job.rows()))
    job.train(10)
    assert [publish(url, job.model, dtype="f32")] == numbers_in(url)
    reader = Reader(url)
    assert rows_in(reader) == job.rows() != saved[1][1] == rows_in(Reader(tmp_path / "run"))
    assert [rows_in(Reader(save, ids=IDS)) for save, _ in saved] == [rows for _, rows in saved]

    embank.torch.resume(saved[0][0], state, tables="roll back")
    assert [publish(url, job.model, dtype="f32")] == numbers_in(url)[1:] and reader.refresh()
    assert rows_in(reader) == saved[0][1] and reader.rows == Reader(saved[0][0]).rows
    job.train(1)
    assert [publish(url, job.model, dtype="f32")] == numbers_in(url)[2:] and reader.refresh()
    assert rows_in(reader) == job.rows()
    first, third = (
        sum(it.stat().st_size for it in url.glob(f"files/{number}-*")) for number in numbers_in(url)[::2]
    )
    assert third < first / 10


def test_a_version_that_fails_leaves_the_job_and_the_last_version_as_they_were(client, tmp_path):
    job = Job(client.table("ads", 8))
    job.train(1)
    assert [publish(tmp_path, job.model, wait=False, drain=False).result()] == numbers_in(tmp_path)
    job.inner.register_buffer("odd", torch.ones(1, dtype=torch.complex64))
    with pytest.raises(TypeError, match="odd"):
        publish(tmp_path, job.model, wait=False)
    job.inner.odd = torch.ones(1, dtype=torch.bfloat16)
    with pytest.raises(embank.FileError):
        publish(next(tmp_path.glob("*.json")), job.model, wait=False).result()
    job.train(1)
    assert [publish(tmp_path, job.model)] == numbers_in(tmp_path)[1:] and Reader(tmp_path).dense()[
        "odd"
    ].tolist() == [1]


def test_a_lone_trainers_step_goes_on_after_it_has_resumed(client, tmp_path):
    job = Job(client.table("ads", 8))
    state = {"model": job.model, "optimizer": job.optimizer}
    job.train(3)
    embank.torch.save(tmp_path / "run", state)
    job.train(3)
    job.optimizer.drain()
    embank.torch.resume(tmp_path / "run", state, tables="skip ahead")
    steps = []
    for _ in range(2):
        job.train(5)
        publish(tmp_path / "served", job.model)
        steps.append(Reader(tmp_path / "served").step)
    assert steps[1] == steps[0] + 5


def take_turns(job, url, turns):
    """Returns the step of the version that follows them."""
    for name in turns:
        job.train(name)
    publish(url, job.model)
    return Reader(url).step


@pytest.mark.parametrize("way", ["roll back", "skip ahead", "keep going", "restore_tables"])
def test_the_step_counts_those_of_tables_that_take_turns_and_goes_on_after_a_resume(client, tmp_path, way):
    with program(client, "a", "b") as job:
        Counting(job.model["a"].table.client, "another model's").train("another model's", steps=9)
        assert take_turns(job, tmp_path / "served", "ababab") == 6
        embank.torch.save(tmp_path / "run", job.state)
        tables = embank.torch.save_tables(job.model, tmp_path / "tables")
        job.train("a", "b", steps=2)
    with program(client, "a", "b") as job:
        if way == "restore_tables":
            embank.torch.restore_tables(job.model, tables)
        else:
            embank.torch.resume(tmp_path / "run", job.state, tables=way)
        assert take_turns(job, tmp_path / "served", "abab") == (
            12 if way in ("skip ahead", "keep going") else 10
        )


def take_turns_on_ranks(url, table, _rank):
    assert take_turns(Counting(table.client, "a", "b"), url, "ababab") == 6


def test_the_step_leaves_out_the_empty_steps_of_drains(make_table, tmp_path):
    on_ranks(2, partial(take_turns_on_ranks, tmp_path / "served"), make_table(), tmp_path)


def test_optimizers_of_one_model_share_a_step(client, tmp_path):
    jobs = [Counting(client, it) for it in "ab"]
    for job, name in list(zip(jobs, "ab", strict=True)) * 3:
        job.train(name)
    publish(tmp_path, nn.ModuleList(it.model for it in jobs))
    assert Reader(tmp_path).step == 3


def test_a_publisher_that_is_held_up_takes_no_later_rows(client, tmp_path, monkeypatch):
    job, ask = Job(client.table("ads", 8)), _publish.SnapshotPoint.ask_shards
    job.train(3)
    job.optimizer.drain()
    rows = job.rows()

    def ask_and_pause(cut, holds=False):
        moments = ask(cut, holds)
        with embank.connect(client.address) as successor:
            successor.table("ads").update(IDS, np.ones((len(IDS), 8), np.float32))
        return moments

    monkeypatch.setattr(_publish.SnapshotPoint, "ask_shards", ask_and_pause)
    publish(tmp_path, job.model, dtype="f32")
    assert rows_in(Reader(tmp_path)) == rows


def test_a_reader_pads_as_the_model_does(client, tmp_path):
    model = nn.ModuleDict({"plain": nn.Embedding(9, 4, padding_idx=1), "filled": nn.Embedding(9, 4, 2)})
    nn.init.normal_(model["filled"].weight)
    embank.torch.convert(model, client)
    model["own"] = embank.torch.Embedding(client.table("own", 4), padding_idx=-3)
    model["bag"] = embank.torch.EmbeddingBag(client.table("bag", 4), mode="sum", padding_idx=0)
    publish(tmp_path, model, dtype="f32")
    for name, module in model.eval().items():
        ids = torch.arange(-4 if name == "own" else 0, 9)[:, None]
        served = Reader(tmp_path).lookup(ids.flatten(), table=module.tables[0].name)
        assert served.tolist() == module(ids).view(-1, 4).tolist(), name


@pytest.mark.parametrize("how", ["export", "save", "checkpoint"])
def test_a_reader_of_other_files_pads_as_the_model_does(client, tmp_path, how):
    model = nn.ModuleDict({"plain": nn.Embedding(9, 4, padding_idx=1), "filled": nn.Embedding(9, 4, 2)})
    nn.init.normal_(model["filled"].weight)
    embank.torch.convert(model, client)
    model["own"] = embank.torch.Embedding(client.table("own", 4), padding_idx=3)
    model["bag"] = embank.torch.EmbeddingBag(client.table("bag", 4), mode="sum", padding_idx=0)
    client.table("bag").overwrite([0], np.ones((1, 4), np.float32))
    if how != "save":
        client.export("bag", tmp_path / "untrained")  # Its trainers may use that row.
        assert Reader(tmp_path / "untrained").lookup([0]).all()
        embank.torch.Optimizer(model["bag"])
    for name, module in model.eval().items():
        url, table, ids = tmp_path / f"files-{name}", module.tables[0].name, torch.arange(9)[:, None]
        if how == "save":
            embank.torch.save(url, {"model": model})
        else:
            client.export(table, url) if how == "export" else client.checkpoint(url)
        assert Reader(url).lookup(ids, table=table).ravel().tolist() == module(ids).ravel().tolist(), name


def test_an_export_pads_as_a_model_that_is_gone_did(client, tmp_path):
    embank.torch.Embedding(client.table("ads", 4), padding_idx=0)
    gc.collect()
    client.export("ads", tmp_path / "export")
    assert not Reader(tmp_path / "export").lookup([0]).any()


def test_a_padded_model_starts_while_no_coordinator_answers(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster, embank.connect(cluster.address, timeout=10) as client:
        model = embank.torch.Embedding(client.table("ads", 4), padding_idx=0)
        cluster.coordinators[0].pause()
        embank.torch.Optimizer(model)
        cluster.coordinators[0].resume()

        def is_padded():
            cluster.run("export", "ads", url := tmp_path / str(time.time_ns()))
            return not Reader(url).lookup([0]).any()

        wait_until(is_padded, "the cluster knows the padding")


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_padding_that_was_declared_in_an_outage_is_stored_or_closing_raises(tmp_path, comes_back):
    with Cluster(tmp_path / "cluster") as cluster:
        client = embank.connect(cluster.address, timeout=60 if comes_back else 4)
        model = embank.torch.Embedding(client.table("ads", 4), padding_idx=0)
        cluster.coordinators[0].kill()
        embank.torch.Optimizer(model)
        if not comes_back:
            with pytest.raises(embank.Unavailable, match="has stored the padding_idx"):
                client.close()
            return client.close()
        with ThreadPoolExecutor() as pool:
            closing = pool.submit(client.close)
            assert not wait([closing], timeout=1).done
            cluster.coordinators[0].start()
            closing.result()
        cluster.run("export", "ads", tmp_path / "export")
        assert not Reader(tmp_path / "export").lookup([0]).any()


@pytest.mark.parametrize("starts_frozen", [False, True])
def test_an_export_by_another_program_pads_as_the_trainers_do(client, tmp_path, starts_frozen):
    table, url = client.table("ads", 4), tmp_path / "export"
    with embank.connect(client.address) as operator:
        operator.export("ads", url)
        operator.checkpoint(tmp_path / "before")
        reader, model = Reader(url), embank.torch.Embedding(table, padding_idx=-1)
        optimizer = embank.torch.Optimizer(model.requires_grad_(not starts_frozen))
        model.requires_grad_()(torch.tensor([-1, 5])).sum().backward()
        optimizer.step()
        table.flush()
        operator.export("ads", url, since=url)
        assert reader.refresh() and reader.lookup([-1, 6]).any(1).tolist() == [False, True]

        client.restore(tmp_path / "before", tables=["ads"], overwrite=True)
        operator.export("ads", url, since=url)
        assert reader.refresh() and not reader.lookup([-1]).any()

        operator.table("ads").overwrite([-1], np.ones((1, 4), np.float32))  # No row of others is hidden.
        operator.export("ads", url, since=url)
        assert reader.refresh() and reader.lookup([-1]).all()


def test_the_step_is_not_that_of_a_frozen_tables_trainer(client, tmp_path):
    with embank.connect(client.address) as other:
        Job(other.table("ads.other", 8)).train(9)
    job = Job(client.table("ads", 8), lambda it: it.embeddings[1].requires_grad_(False) and it)
    job.train(2)
    publish(tmp_path, job.model)
    assert Reader(tmp_path).step == 2


def publish_parts(url, table, rank):
    model = nn.ModuleDict({"ads": embank.torch.Embedding(table)})
    for name, value in {"shared": 7, "expert": rank, f"only{rank}": 5 + rank}.items():
        model.register_parameter(name, nn.Parameter(torch.tensor(float(value))))
    publish(url, model)
    assert Reader(url).dense() == {"shared": 7, "expert": 0, "rank1.expert": 1, "only0": 5, "only1": 6}


def test_a_version_has_every_ranks_dense_weights(make_table, tmp_path):
    on_ranks(2, partial(publish_parts, tmp_path / "served"), make_table(), tmp_path)


def skip_a_version(url, table, rank):
    job, gate = Job(table, nn.parallel.DistributedDataParallel, rank), hold_back_writing(pytest.MonkeyPatch())
    try:
        for _ in range(2):
            job.train(5)
            publishing = publish(url, job.model, wait=False, skip_if_busy=True)
            assert table.job._drained_at == table.job.next_step
    finally:
        gate.set()
    assert [publishing.result()] == numbers_in(url)


def test_a_skipped_version_drains_like_any_other(make_table, tmp_path):
    on_ranks(
        2,
        partial(skip_a_version, tmp_path / "served"),
        make_table(cache=embank.CacheConfig(shared=False)),
        tmp_path,
    )


def test_without_a_coordinator_a_background_version_fails_and_the_job_goes_on(tmp_path):
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address, timeout=3600) as client,
    ):
        job = Job(client.table("ads", 8))
        job.train(1)
        cluster.coordinators[0].kill()
        publishing = publish(tmp_path / "served", job.model, wait=False)
        job.train(1)
        with pytest.raises(embank.Unavailable):
            publishing.result()
        cluster.coordinators[0].start()
        assert [publish(tmp_path / "served", job.model)] == numbers_in(tmp_path / "served")


def test_a_background_version_fails_sooner_than_slow_the_job_to_its_stores_pace(tmp_path, monkeypatch):
    store, link, parts = FaultyS3(), threading.Lock(), []
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)

    def slow_down(method, key, stage):
        if (method, stage) == ("PUT", "before") and key.endswith(".rows"):
            with link:
                time.sleep(1.5)  # No one part takes long enough to count as a stall.
                parts.append(key)

    flags, batches = ["--checkpoint-root", "s3://models"], np.arange(40_000).reshape(-1, 10).T
    with (
        Cluster(tmp_path, servers=1, shards=1, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        table, ones = (
            client.table("ads", 1024, optimizer=embank.Sgd(lr=1.0)),
            np.ones((4000, 1024), np.float32),
        )
        for ids in batches:
            table.update(ids, ones)
        store.fault = slow_down
        publishing = publish("s3://models/ads", embank.torch.Embedding(table), wait=False, dtype="f32")
        wait_until(lambda: parts, "the version is being written")
        for ids in batches:
            table.update(ids, ones)
            client.flush()
        with pytest.raises(embank.Conflict, match="faster than they could be written"):
            publishing.result()
    store.shutdown()


def test_a_free_running_workers_waiting_version_outlasts_a_failover(tmp_path, monkeypatch):
    store, once = FaultyS3(), threading.Lock()
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)

    def fail_over(*_request):
        if once.acquire(blocking=False):
            cluster.holders(0)[0].kill()
            with embank.connect(cluster.address) as other:
                other.table("ads").update([1], np.ones((1, 8), np.float32))

    with Cluster(tmp_path, servers=3, shards=1) as cluster, embank.connect(cluster.address) as client:
        model = embank.torch.Embedding(client.table("ads", 8))
        optimizer = embank.torch.Optimizer(model, synchronous=False)
        model(torch.arange(9)).sum().backward()
        optimizer.step()
        store.fault = fail_over
        assert [publish("s3://models/ads", model)] == Reader("s3://models/ads").versions and once.locked()
    store.shutdown()
