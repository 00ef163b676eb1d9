"""The job that an optimizer declares: who is in it, what ends it, and what breaking its one rule does."""

import subprocess
import sys
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from twins import assert_close, weight_of

import embank
from embank.torch import Embedding, Optimizer, convert, prefetch
from harness.process import PATIENCE_S


@pytest.fixture
def table(cluster, name):
    """Under SGD at a rate of 1 from zero, so a row is minus the sum of its gradients."""
    with embank.connect(cluster.address) as client:
        yield client.table(name, dim=1, optimizer=embank.Sgd(1), init=embank.Zeros())


def add_one(embedding, sparse, row=0):
    sparse.zero_grad()
    (-embedding(torch.tensor([row]))).sum().backward()
    sparse.step()


def connect(table, **options):
    timeout = options.pop("timeout", 60)
    return embank.connect(table.client.address, timeout=timeout, cache=embank.CacheConfig(**options))


def place_in(job):
    return job.host, job.hosts, job.trainer, job.trainers


def declare_on_named_hosts(table, rank):
    with connect(table, shared=["b", "a", "b", False][rank]) as client:
        job = Optimizer(Embedding(client.table(table.name))).job
        return job.name, place_in(job)


def test_hosts_are_numbered_by_their_lowest_rank(table, tmp_path):
    names, places = zip(*on_ranks(4, declare_on_named_hosts, table, tmp_path), strict=True)
    assert places == ((0, 3, 0, 2), (1, 3, 0, 1), (0, 3, 1, 2), (2, 3, 0, 1))
    assert len(set(names)) == 1


def train_tables_of_their_own(table, rank):
    embedding = Embedding(table.client.table(f"{table.name}-{rank}", dim=1, optimizer=table.optimizer))
    sparse = Optimizer(embedding, average=False)
    before = weight_of(embedding.table)
    add_one(embedding, sparse)
    sparse.drain()
    return (weight_of(embedding.table) - before).sum()


def test_ranks_with_tables_of_their_own_train_them_exactly(table, tmp_path):
    assert_close(torch.stack(on_ranks(2, train_tables_of_their_own, table, tmp_path)), torch.ones(2))


def declare_while_one_rank_fails(table, rank):
    declare, embedding = table.client.job, Embedding(table)

    def refuse(*_args, **_options):
        raise ValueError("rank 1 is broken")

    with patch.object(table.client, "job", refuse if rank == 1 else declare):
        with pytest.raises(ValueError, match="rank 1 is broken"):
            Optimizer(embedding)
        assert table.job is None

    def refuse_to_share(*args, trainers, **options):
        if trainers > 1:
            raise embank.CannotShare("rank 1 has no shared memory")
        return declare(*args, trainers=trainers, **options)

    with (
        patch.object(table.client, "job", refuse_to_share if rank == 1 else declare),
        pytest.warns(RuntimeWarning, match="each keeps its own: rank 1 has no shared memory"),
    ):
        sparse = Optimizer(embedding, average=False)
    add_one(embedding, sparse)
    sparse.drain()
    return place_in(sparse.job)


def test_one_ranks_error_reaches_all_and_ranks_that_cannot_share_keep_a_cache_each(table, tmp_path):
    assert on_ranks(3, declare_while_one_rank_fails, table, tmp_path) == [(it, 3, 0, 1) for it in range(3)]
    assert table.client.table_stats(table.name) == (1, 3)


def replace_the_optimizer(table, rank):
    embedding = Embedding(table)
    first = Optimizer(embedding, average=False)
    add_one(embedding, first)
    second = Optimizer(Embedding(table.client.table(table.name)), average=False)
    with pytest.raises(RuntimeError, match="takes it over"):
        first.step()
    second.step()
    return first.job.closed, second.job.next_step


def test_a_later_optimizer_takes_the_tables_over(table, tmp_path):
    assert on_ranks(2, replace_the_optimizer, table, tmp_path) == [(True, 2)] * 2
    assert weight_of(table)[0] == 2


class Pair(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = (nn.Embedding.from_pretrained(torch.zeros(2, 1), False) for _ in range(2))

    def forward(self, ids):
        return self.first(ids) + self.second(ids)


def start_afresh_with_a_job_for_each_table(table, rank):
    results = []
    for _ in range(2):
        model = convert(
            Pair(), table.client, optimizer=table.optimizer, prefix=table.name, if_exists="replace"
        )
        optimizers = [Optimizer(it) for it in model.children()]
        for ids in prefetch([torch.tensor([0])] * 5, model):
            model.zero_grad()
            (-model(ids)).sum().backward()
            for optimizer in optimizers:
                optimizer.step()
        with torch.no_grad():
            results.append(model(ids).item())
        dist.barrier()
    return results


def test_a_model_may_be_in_two_jobs_and_be_replaced_while_they_are_open(table, tmp_path):
    assert on_ranks(2, start_afresh_with_a_job_for_each_table, table, tmp_path) == [[10, 10]] * 2


def test_without_a_process_group_the_optimizer_steps_a_job_of_the_users(table, name):
    embedding = Embedding(table)
    with table.client.job(name, [table], first_step=7) as job:
        sparse = Optimizer(embedding)
        add_one(embedding, sparse)
        sparse.step()
        sparse.drain()
        assert (job.next_step, table.read([0])[0].item()) == (9, 1)


@pytest.mark.parametrize("batches_per_step", [1, 3])
def test_prefetch_announces_a_batch_two_steps_before_its_use(table, name, batches_per_step):
    embedding, announced, used = Embedding(table), {}, {}

    def note(wanted, steps_ahead):
        announced[int(wanted[0].batches()[0].distinct[0])] = job.next_step, job.next_step + steps_ahead

    with table.client.job(name, [table]) as job, patch("embank._packed.announce", note):
        loader, inputs = torch.arange(12 * batches_per_step).view(-1, 1), {embedding: lambda ids: ids}
        for ids in prefetch(loader, inputs, batches_per_step=batches_per_step):
            used[int(ids)] = job.next_step
            # As after an overflow, the sixth step is left out, so what was announced comes a step early.
            if (len(used) % batches_per_step) == 0 and len(used) != 6 * batches_per_step:
                job.step()
    assert all(announced[batch][1] == step for batch, step in used.items() if batch > 0)
    assert {step - announced[batch][0] for batch, step in used.items() if step in (3, 4, 8, 9)} == {2}


def leave_out_a_step(table, rank):
    errors = []
    for shared in None, False:
        with connect(table, shared=shared, timeout=3, wire="f32") as client:
            embedding = Embedding(client.table(table.name))
            sparse = Optimizer(embedding, average=False)
            if rank == 0:
                add_one(embedding, sparse)
                with pytest.raises(embank.Unavailable) as error:
                    sparse.step()
                errors.append(str(error.value))
            dist.barrier()
            if rank == 1:
                add_one(embedding, sparse)
            add_one(embedding, sparse)
            sparse.drain()
    return errors


def test_a_rank_that_leaves_out_a_step_is_named_and_nothing_is_lost(table, tmp_path):
    [on_one_host, on_two], _ = on_ranks(2, leave_out_a_step, table, tmp_path)
    assert "waits for trainer 1 of host 0" in on_one_host
    assert "waits for host 1" in on_two
    assert weight_of(table)[0] == 8


def run_freely(table, rank):
    with connect(table, wire="f32") as client:
        embedding = Embedding(client.table(table.name))
        sparse = Optimizer(embedding, average=False, synchronous=False)
        for turn, steps in enumerate([30, 5]):  # Each trains while the other stands still.
            for _ in range(steps if rank == turn else 0):
                add_one(embedding, sparse)
            sparse.drain()
            dist.barrier()
        return place_in(sparse.job)


def test_ranks_that_run_freely_have_a_cache_each_and_wait_for_nobody(table, tmp_path):
    assert on_ranks(2, run_freely, table, tmp_path) == [(0, 2, 0, 1), (1, 2, 0, 1)]
    assert weight_of(table)[0] == 35


def make_the_optimizer_first(rank, table, folder):
    sparse = Optimizer(Embedding(table))
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=2)
    with pytest.raises(RuntimeError, match="before init_process_group"):
        sparse.step()
    dist.barrier()


def test_an_optimizer_from_before_the_process_group_refuses_to_step(table, tmp_path):
    torch.multiprocessing.spawn(make_the_optimizer_first, (table, tmp_path), nprocs=2)


LIGHTNING = """
import sys
from functools import partial
import lightning, torch
import embank, embank.torch

address, name, folder = sys.argv[1:]


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.embedding = embank.torch.Embedding(embank.connect(address).table(name))

    def training_step(self, ids, _number):
        return -self.embedding(ids).sum()

    def configure_optimizers(self):
        return embank.torch.Optimizer(self)

    def on_save_checkpoint(self, checkpoint):
        checkpoint["tables"] = embank.torch.save_tables(self, f"{folder}/tables")
        checkpoint["state_dict"] = self.state_dict()

    def on_load_checkpoint(self, checkpoint):
        embank.torch.restore_tables(self, checkpoint["tables"])

    def on_train_end(self):
        [sparse] = self.trainer.optimizers
        sparse.drain()
        assert (sparse.job.trainers, sparse.job.next_step) == (2, 4 * self.trainer.max_epochs)


loader = torch.utils.data.DataLoader(torch.zeros(8, dtype=torch.int64))
options = {"accelerator": "cpu", "devices": 2, "strategy": "ddp", "logger": False}
saves = lightning.pytorch.callbacks.ModelCheckpoint(folder, "{epoch}", save_top_k=-1)
lightning.Trainer(max_epochs=2, callbacks=[saves], **options).fit(Module(), loader)
again = lightning.Trainer(max_epochs=3, enable_checkpointing=False, **options)
again.fit(Module(), loader, ckpt_path=f"{folder}/epoch=0.ckpt")
"""


def test_lightnings_own_launcher_shares_a_cache_and_resumes_at_its_step(tmp_path):
    script = tmp_path / "job.py"
    script.write_text(LIGHTNING)
    with embank.local() as client:
        table = client.table("t", dim=1, optimizer=embank.Sgd(1), init=embank.Zeros())
        command = [sys.executable, script, client.address, "t", tmp_path]
        subprocess.run(command, cwd=tmp_path, check=True, timeout=4 * PATIENCE_S)
        table.reopen()
        assert weight_of(table)[0] == 12


def step_all_rows_of(table, rank):
    """Each host sends each of two shards 21 MB, which takes two pushes."""
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}")) as client:
        model = nn.Embedding.from_pretrained(torch.ones(160_000, 64), freeze=False)
        model = convert(nn.Sequential(model), client, optimizer=embank.Sgd(0.1, 0.1), step_all_rows=True)
        optimizer = Optimizer(model)
        for _ in range(2):
            optimizer.zero_grad()
            model(torch.tensor([rank])).sum().backward()
            optimizer.step()
        optimizer.drain()
        values, versions = model[0].table.read(range(2, 160_000))
        return [np.unique(it).tolist() for it in (values.astype(float).round(4), versions)]


def test_step_all_rows_decays_a_table_that_takes_several_pushes_once_in_a_step(tmp_path):
    with embank.local(shards=2) as client:
        found = on_ranks(2, step_all_rows_of, client.table("unused", 1), tmp_path)
    assert found == [[[0.9801], [3]]] * 2, "the import gave each row its first version"


def step_all_rows_beside_a_failing_step(folder, table, rank):
    """Ranks 0 and 1 share a host."""
    cache = embank.CacheConfig(shared=f"{table.client.address}-{rank // 2}")
    with embank.connect(table.client.address, cache=cache) as client:
        model = nn.ModuleList(nn.Embedding.from_pretrained(torch.ones(50, 4), freeze=False) for _ in range(2))
        convert(model, client, optimizer=embank.Sgd(0.1, weight_decay=0.1), step_all_rows=True)
        optimizer = Optimizer(model)

        def step(used):
            optimizer.zero_grad()
            model[used](torch.tensor([rank])).sum().backward()
            optimizer.step()

        def size_of_store():
            dist.barrier()
            size = (folder / "store").stat().st_size
            dist.barrier()
            return size

        step(0)
        before, late = size_of_store(), embank.Unavailable("the previous step is not complete")
        if rank == 0:
            with patch("embank._packed.push", side_effect=late), pytest.raises(embank.Unavailable):
                step(0)
        for _ in range(20):
            step(1)
        grown = size_of_store() - before
        optimizer.drain()
        return grown, [round(float(it.table.read([9])[0].mean()), 4) for it in model]


def test_step_all_rows_counts_only_what_was_handed_over_and_leaves_nothing_in_the_store(tmp_path):
    with embank.local(shards=2) as client:
        ranks = partial(step_all_rows_beside_a_failing_step, tmp_path)
        found = on_ranks(3, ranks, client.table("unused", 1), tmp_path)
    assert found == [(0, [0.99, round(0.99**20, 4)])] * 3
