"""Jobs under DDP enter windows by themselves, and keep their promises there."""

import os
import threading
import time
from functools import partial
from itertools import islice
from unittest import mock

import lightning
import numpy as np
import pytest
import torch
import torch.distributed as dist
from in_windows import STRIDE, UNDAMPED, WIDTHS, Run, assert_same_rows, batch, connect
from ranks import on_ranks, spawn
from torch import nn

import embank
import embank.torch
from embank.torch.ranks import _all_reduce
from embank.torch.tensors._undrained import has_undrained_steps
from harness import Cluster, wait_until

ADAGRAD = {"rule": embank.RowwiseAdagrad(0.05), "staleness": embank.Staleness(stride=STRIDE)}


@pytest.fixture
def ranks(shared_client, tmp_path):
    return partial(on_ranks, table=shared_client.table("unused", 1), folder=tmp_path)


def state_of(run):
    return {"model": run.model, "dense": run.dense, "sparse": run.sparse}


def beside_a_native_job(table, rank):
    """The same tables are trained twice, since their names decide which rows share a shard."""
    with connect(table.client.address) as client:
        run = Run(client, **ADAGRAD)
        run.model.top.requires_grad_(False)
        for it in run.batches(40):
            run.model(it).backward()
            run.step()
        ours, stats = run.rows(), run.sparse.job.stats()
        run.sparse.job.close()
        dist.barrier()
        for name in WIDTHS if rank == 0 else ():
            client.drop_table(f"{run.name}-{name}")
    with connect(table.client.address) as client:
        init = embank.Normal(0, 0.1, seed=0)
        tables = [
            client.table(
                f"{run.name}-{name}",
                dim,
                optimizer=ADAGRAD["rule"],
                init=init,
                staleness=ADAGRAD["staleness"],
            )
            for name, dim in WIDTHS.items()
        ]
        all_reduce = lambda floats: dist.all_reduce(torch.from_numpy(floats))  # noqa: E731
        with client.job(run.name, tables, host=rank, hosts=2, all_reduce=all_reduce, skip_ramp=True) as job:
            for step in range(40):
                # `prefetch` announces nothing in a job's first step, and then each batch once.
                for ahead in range(0 if step == 1 else 8, min(9, 40 - step) if step else 0):
                    client.prefetch_many(
                        zip(tables, batch(rank, step + ahead)[0].numpy().T, strict=True), ahead
                    )
                ids, targets = batch(rank, step)
                pairs = list(zip(tables, ids.numpy().T, strict=True))
                rows = torch.from_numpy(np.hstack([it.lookup(its) for it, its in pairs])).requires_grad_()
                (run.model.top(rows).squeeze(1) - targets).square().mean().div(2).backward()
                gradients = rows.grad.split(list(WIDTHS.values()), 1)
                job.step([(*it, its.numpy()) for it, its in zip(pairs, gradients, strict=True)])
            job.drain()
            assert job.stats() == stats and stats.steps_in_windows == 38
        np.testing.assert_allclose(
            ours, np.hstack([it.read(np.arange(len(ours)))[0] for it in tables]), atol=1e-5
        )


def test_the_layer_trains_as_a_native_job_does(ranks):
    ranks(2, beside_a_native_job)


def save_and_resume(folder, table, _rank):
    found, name = [], None
    for resumes in False, True:
        with connect(table.client.address, wire="compact", as_gpu=folder.name == "gpu") as client:
            run = Run(client, name=name, **ADAGRAD)
            name, first = run.name, 20 if resumes else 0
            if resumes:
                embank.torch.resume(folder, state_of(run), tables="roll back")
            grid = run.sparse._membership._grid
            for step, it in enumerate(run.batches(first, 45), first + 1):
                run.train([it])
                if step == 20:
                    assert run.strides[-1] == STRIDE
                    embank.torch.save(folder, state_of(run))
            assert run.sparse.job.stats().steps_in_windows == 23 and run.sparse._membership._grid is grid
            found.append(run.rows())
    assert torch.equal(*found)


@pytest.mark.parametrize("path", ["cpu", pytest.param("gpu", marks=pytest.mark.on_nccl)])
def test_a_resumed_job_has_the_bits_of_one_that_saved_and_went_on(ranks, tmp_path, path):
    ranks(4, partial(save_and_resume, tmp_path / path), may_use_nccl=True)


def stop_in_windows(folder, drain, table, _rank):
    with connect(table.client.address) as client:
        run = Run(client, **ADAGRAD)
        for step, it in enumerate(run.batches(100), 1):
            run.train([it])
            if step == 20:
                embank.torch.save(folder, state_of(run), drain=drain)
            if step == 50:
                break
        assert run.strides[-1] == STRIDE
        assert has_undrained_steps(run.model.users.table)
    with connect(table.client.address) as client:
        run = Run(client, name=run.name, **ADAGRAD)
        return embank.torch.resume(folder, state_of(run), tables="skip ahead").steps_ahead


@pytest.mark.parametrize("drain", [True, False])
def test_skipping_ahead_passes_every_step_in_windows(ranks, tmp_path, drain):
    assert all(30 <= it <= 40 for it in ranks(3, partial(stop_in_windows, tmp_path / "save", drain)))


def stop_amid_a_window(folder, steps, table, _rank):
    """Only the job that stops has a stride. The one that saved and the one that follows have none."""
    plain = {"name": "amid", "staleness": embank.Staleness(stride=0)}
    with connect(table.client.address) as client:
        embank.torch.save(folder, state_of(Run(client, **plain)))
    with connect(table.client.address) as client:
        embank.torch.resume(folder, state_of(run := Run(client, name="amid")), tables="skip ahead")
        run.train(islice(run.batches(100), steps))
        assert run.strides[-1] == STRIDE
    with connect(table.client.address) as client:
        return embank.torch.resume(folder, state_of(Run(client, **plain)), tables="skip ahead").steps_ahead


def get_a_stride_after_the_save(folder, steps, table, _rank):
    """The program that trains on has not resumed, so its pushes tell no position."""
    with connect(table.client.address) as client:
        run = Run(client, name="late", staleness=embank.Staleness(stride=0))
        run.train(run.batches(1))
        embank.torch.save(folder, state_of(run))
    with connect(table.client.address) as client:
        (run := Run(client, name="late")).train(islice(run.batches(100), steps))
        assert run.strides[-1] == STRIDE
    with connect(table.client.address) as client:
        return embank.torch.resume(
            folder, state_of(Run(client, name="late")), tables="skip ahead"
        ).steps_ahead


@pytest.mark.parametrize(
    ("story", "steps"),
    [*((stop_amid_a_window, it) for it in range(20, 20 + STRIDE)), (get_a_stride_after_the_save, 22)],
)
def test_skipping_ahead_passes_the_steps_since_the_last_turn_of_any_shard(tmp_path, story, steps):
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address) as client,
    ):
        work = partial(story, tmp_path / "save", steps)
        margin = 0 if story is stop_amid_a_window else 2 * 16
        assert all(
            steps <= it <= steps + margin for it in on_ranks(2, work, client.table("unused", 1), tmp_path)
        )


def come_late(folder, table, rank):
    def names_the_late_rank():
        with mock.patch.dict(client._options, timeout=0.1), pytest.raises(embank.Unavailable) as raised:
            run.sparse.step()
        return "waits for the ranks [1]" in str(raised.value)

    plain = Run(None)
    plain.train(plain.batches(30))
    with connect(table.client.address) as client:
        run = Run(client)
        for number, it in enumerate(run.batches(30)):
            run.parallel(it).backward()
            if number == 15 and rank == 1:
                wait_until(lambda: len(list(folder.glob("timed-out-*"))) == 2, "the others time out")
            elif number == 15:
                wait_until(names_the_late_rank, "the other punctual rank has come")
                kept = run.model.users.weight.grad
                run.model.users.weight.grad = None
                with pytest.raises(embank.torch.WeightError, match="repeat it with the same gradients"):
                    run.sparse.step()
                run.model.users.weight.grad = kept
                (folder / f"timed-out-{rank}").touch()
            run.step()
        assert run.spans() == [0, STRIDE]
        assert_same_rows(run.rows(), plain.rows())


def test_a_step_that_has_timed_out_awaits_the_same_sum_when_it_is_repeated(ranks, tmp_path):
    ranks(3, partial(come_late, tmp_path))


def be_interrupted(table, rank):
    def sum_and_raise(*args):
        real(*args)
        raise KeyboardInterrupt

    plain, real = Run(None), _all_reduce.Grid.sum
    plain.train(plain.batches(30))
    with connect(table.client.address) as client:
        run = Run(client)
        for number, it in enumerate(run.batches(30)):
            run.parallel(it).backward()
            if number % 4 == 1 and rank == number % 3:
                with (
                    mock.patch.object(_all_reduce.Grid, "sum", sum_and_raise),
                    pytest.raises(KeyboardInterrupt),
                ):
                    run.sparse.step()
            run.step()
        assert run.spans() == [0, STRIDE]
        assert_same_rows(run.rows(), plain.rows())


def test_a_signal_just_after_the_sum_starts_no_second_one(ranks):
    ranks(3, be_interrupted)


def ramp_in_backward(table, _rank):
    with connect(table.client.address) as client:
        run, tentative = Run(client, in_backward=True, skip_ramp=False, **ADAGRAD), []
        for it in run.batches(530):
            run.parallel(it).backward()
            tentative.append(run.sparse._trainer.is_step_tentative)
            run.step()
        assert run.strides.index(2) == 511 and run.spans() == [0, 2]
        assert [step for step, it in enumerate(tentative, 1) if not it] == [
            1,
            128,
            256,
            384,
            *range(512, 531),
        ]
        assert run.sparse.job._drained_at == 0
        run.drain()


def test_in_backward_pushes_early_until_the_ramp_lets_the_job_enter(ranks):
    ranks(2, ramp_in_backward)


def never_enter(table, rank):
    def without_a_stride():
        return Run(client, staleness=embank.Staleness(stride=0)).sparse

    def with_fused_tables():
        (run := Run(client, staleness=embank.Staleness(stride=0))).sparse.job.close()
        rows = embank.torch.Embedding(client.table(f"{run.name}-fused", 2, staleness=UNDAMPED))
        rows.weight._in_backward_optimizers = []
        return embank.torch.Optimizer(rows)

    def with_a_table_of_its_own():
        names = "shared", f"own-{rank}"
        modules = (embank.torch.Embedding(client.table(f"never-{it}", 2, staleness=UNDAMPED)) for it in names)
        return embank.torch.Optimizer(nn.ModuleList(modules))

    reasons = {
        without_a_stride: "stride",
        with_fused_tables: "backward",
        with_a_table_of_its_own: "same tables",
    }
    with connect(table.client.address) as client, mock.patch.object(_all_reduce, "_new_group", None):
        for make, why in reasons.items():
            optimizer = make()
            assert why in optimizer.job.stats().why_out and optimizer.job.steps_ahead == 2
            for _ in range(130):  # It passes the first vote.
                optimizer.job.step()
            optimizer.drain()
    assert "embank-sum" not in [it.name for it in threading.enumerate()]


def test_a_job_that_can_never_enter_says_why_and_makes_no_process_group(ranks):
    ranks(2, never_enter)


def fit_with_lightning(folder, table, rank):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = run.model

        def training_step(self, batch, _number):
            return self.model(batch)

        def on_train_batch_end(self, *_):
            run.strides.append(run.sparse.job.stats().stride if client else None)

        def configure_optimizers(self):
            run.sparse = run.new_optimizer(self)
            return run.sparse

        def on_save_checkpoint(self, checkpoint):
            if client:
                checkpoint["tables"] = embank.torch.save_tables(self, str(folder / "rows"))
                checkpoint["state_dict"] = self.state_dict()

    os.environ["LOCAL_RANK"] = str(rank)
    found = []
    with connect(table.client.address) as ours:
        for client in None, ours:
            run = Run(client)
            del run.parallel
            saving = lightning.pytorch.callbacks.ModelCheckpoint(
                folder / str(bool(client)), every_n_train_steps=15
            )
            off = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
            trainer = lightning.Trainer(
                accelerator="cpu",
                devices=2,
                strategy="ddp",
                max_epochs=1,
                callbacks=[saving],
                use_distributed_sampler=False,
                **off,
            )
            loader = torch.utils.data.DataLoader([batch(rank, it) for it in range(40)], batch_size=None)
            trainer.fit(Module(), run.prefetch(loader))
            found.append(run.rows())
        assert run.spans() == [0, STRIDE] * 3, run.strides
    assert_same_rows(found[1], found[0])


def test_lightning_enters_again_after_each_checkpoint(ranks, tmp_path):
    ranks(2, partial(fit_with_lightning, tmp_path))


def train_until_seen(folder, table, _rank):
    def has_been_seen(name):
        dist.broadcast(found := torch.tensor((folder / name).exists()), 0)
        time.sleep(0.01)
        return bool(found)

    with connect(table.client.address) as client:
        run = Run(client)
        endless = (batch(run.rank, it % 100) for it in range(10**9))
        for name, batches in {"out": endless, "in": run.prefetch(endless)}.items():
            for it in batches:
                run.train([it])
                if has_been_seen(name):
                    break
        run.drain()


def test_top_gives_the_stride_and_why_a_job_is_out(tmp_path):
    lines = {"out": "is not in windows: a trainer has not announced", "in": "is in windows, at stride 4"}

    def watch():
        for name, line in lines.items():
            try:
                wait_until(lambda: line in cluster.run("top", "--once", "--interval", 1.2), line)  # noqa: B023
                seen.append(name)
            finally:
                (tmp_path / name).touch()

    with Cluster(tmp_path / "cluster", servers=2) as cluster, embank.connect(cluster.address) as client:
        seen = []
        (watcher := threading.Thread(target=watch)).start()
        on_ranks(3, partial(train_until_seen, tmp_path), client.table("unused", 1), tmp_path)
        watcher.join()
    assert seen == list(lines)


def save_in_other_ways(folder, table, _rank):
    plain = Run(None)
    plain.train(plain.batches(60))
    with connect(table.client.address) as client:
        run = Run(client)
        actions = {
            12: lambda: embank.torch.save(folder / "run", state_of(run), wait=False),
            24: lambda: embank.torch.save(folder / "run", state_of(run), tables=False),
            36: lambda: embank.torch.publish(str(folder / "versions"), run.model),
        }
        for step, it in enumerate(run.batches(60), 1):
            run.train([it])
            if step in actions:
                assert run.strides[-1] == STRIDE
                actions[step]()
        assert_same_rows(run.rows(), plain.rows())
        return [step for step, it in enumerate(run.strides, 1) if not it]


def test_a_dense_save_and_a_version_leave_the_job_in_windows(ranks, tmp_path):
    assert ranks(3, partial(save_in_other_ways, tmp_path)) == [[1, 13]] * 3


def outlive_a_rank(rank, address, folder):
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    cache = embank.CacheConfig(shared=False)
    with (
        pytest.raises(embank.Unavailable, match="one has exited"),
        embank.connect(address, cache=cache) as client,
    ):
        run = Run(client)
        for number, it in enumerate(run.batches(30)):
            run.parallel(it).backward()
            if number == 15 and rank == 1:
                wait_until((folder / "is-stepping").exists, "the other has its gradients")
                os._exit(0)
            if number == 15:
                (folder / "is-stepping").touch()
            run.step()


def test_a_step_raises_at_once_if_a_rank_has_died(client, tmp_path):
    spawn(outlive_a_rank, (client.address, tmp_path), nprocs=2)
