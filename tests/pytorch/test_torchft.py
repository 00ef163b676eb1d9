"""Replicas under the real torchft, which listens on loopback only."""

import os
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from ranks import spawn
from torch import nn
from torch.distributed.fsdp import fully_shard

import embank
import embank.serving
import embank.torch
from harness import wait_until

if torch.__version__ < "2.7":
    pytest.skip("torchft needs PyTorch 2.7", allow_module_level=True)

import torchft
import with_torchft
from torchft.coordination import LighthouseServer

STEPS, FAILED_STEP = 8, 3


@contextmanager
def lighthouse(least_replicas):
    server = LighthouseServer("127.0.0.1:0", least_replicas, join_timeout_ms=5000, heartbeat_timeout_ms=2000)
    try:
        yield f"http://127.0.0.1:{server.address().rpartition(':')[2]}"
    finally:
        server.shutdown()


def plain_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(50, 4), nn.Linear(4, 1))


def converted(client):
    settings = {"optimizer": embank.Sgd(0.1), "staleness": embank.Staleness(slack=0), "if_exists": "keep"}
    return embank.torch.convert(plain_model(), client, **settings)


def loss_of(model, step, rank):
    return (
        model(torch.randint(50, (16,), generator=torch.Generator().manual_seed(100 * step + rank)))
        .square()
        .mean()
    )


def start_replica(replica, folder, address, rank=0, ranks=1, **options):
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder}/store-{replica}", rank=rank, world_size=ranks)
    return with_torchft.make_manager(replica, 30, "127.0.0.1", lighthouse_addr=address, **options)


def finish(model, manager, optimizer, path, *more):
    optimizer.drain()
    torch.save([{key: it.clone() for key, it in model.state_dict().items()}, *more], path)
    manager.shutdown(wait=False)


def train_in_style(process, address, lighthouse, folder, style, ranks):
    replica, rank = divmod(process, ranks)
    manager = start_replica(
        replica, folder, lighthouse, rank, ranks, use_async_quorum=style != "by hand", init_sync=False
    )
    with embank.connect(address) as client:
        model = converted(client)
        dense = torch.optim.SGD(model.parameters(), 0.1)
        ours = embank.torch.Optimizer(model, dense=dense, members=manager, average=True)
        optimizer = torchft.Optimizer(manager, ours) if style == "wrapped" else ours
        parallel = (
            with_torchft.distribute(model, manager)
            if ranks > 1
            else torchft.DistributedDataParallel(manager, model)
        )
        for step in range(STEPS):
            if style == "by hand":
                manager.start_quorum()
            optimizer.zero_grad()
            loss_of(parallel, step, process).backward()
            if step == FAILED_STEP:
                manager.report_error(RuntimeError("on purpose"))
            if style != "by hand" or manager.should_commit():
                optimizer.step()
        finish(model, manager, ours, folder / f"result-{process}", manager.current_step(), ours.job.trainers)


@pytest.mark.parametrize(("style", "ranks"), [("ours", 1), ("wrapped", 1), ("by hand", 1), ("ours", 2)])
def test_committed_steps_are_those_of_plain_pytorch_and_a_failed_one_moves_nothing(
    client, tmp_path, style, ranks
):
    converted(client)
    with lighthouse(2) as address:
        spawn(train_in_style, (client.address, address, tmp_path, style, ranks), 2 * ranks)
    plain = plain_model()
    optimizer = torch.optim.SGD(plain.parameters(), 0.1)
    for step in set(range(STEPS)) - {FAILED_STEP}:
        optimizer.zero_grad()
        (sum(loss_of(plain, step, it) for it in range(2 * ranks)) / (2 * ranks)).backward()
        optimizer.step()
    for process in range(2 * ranks):
        state, steps, trainers = torch.load(tmp_path / f"result-{process}")
        assert (steps, trainers) == (STEPS - 1, ranks)
        torch.testing.assert_close(state, dict(plain.state_dict()))


def meet_a_nan_under_fsdp(process, address, lighthouse, folder, is_wrapped):
    replica, rank = divmod(process, 2)
    manager = start_replica(replica, folder, lighthouse, rank, 2, init_sync=False)
    with embank.connect(address, cache=embank.CacheConfig(wire="f32")) as client:
        model = fully_shard(nn.Sequential(embank.torch.Embedding(client.table("counts")), nn.PReLU(init=1)))
        ours = embank.torch.Optimizer(model, dense=torch.optim.SGD(model[1].parameters(), 0), members=manager)
        optimizer = torchft.Optimizer(manager, ours) if is_wrapped else ours
        for step in range(3):
            optimizer.zero_grad()
            weight = torch.nan if (step, process) == (1, 3) else -4
            (model(torch.tensor([4 * step + process])) * weight).sum().backward()
            if step == 1:
                with pytest.raises(ValueError, match="must be finite"):
                    optimizer.step()
                optimizer.zero_grad()
            optimizer.step()
        ours.drain()
        manager.shutdown(wait=False)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_under_fsdp_a_nan_on_one_rank_raises_in_every_replica_and_moves_no_row(client, tmp_path, is_wrapped):
    table = client.table("counts", 1, optimizer=embank.Sgd(1), init=embank.Zeros())
    with lighthouse(2) as address:
        spawn(meet_a_nan_under_fsdp, (client.address, address, tmp_path, is_wrapped), 4)
    assert table.read(range(12))[0].flatten().tolist() == [1] * 4 + [0] * 4 + [1] * 4


def come_and_go(replica, address, lighthouse, folder, is_async):
    """Replica 2 comes late, and replica 1 dies between a commit and its step. Each counts in its own row."""
    manager = start_replica(replica, folder, lighthouse, use_async_quorum=is_async, init_sync=False)
    with embank.connect(address, cache=embank.CacheConfig(wire="f32")) as client:
        counts = embank.torch.Embedding(client.table("counts"))
        model = nn.ModuleList([converted(client), counts])
        dense = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=2)

        def load(state):
            model.load_state_dict(state["model"])
            optimizer.load_state_dict(state["optimizer"])

        manager.register_state_dict_fn(
            "own", load, lambda: {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
        )
        if replica == 2:
            wait_until((folder / "under way").exists, "the others are under way")
        taken, sizes, left = 0, [], torch.zeros(1)
        while not left:
            optimizer.zero_grad()
            loss = (
                loss_of(model[0], taken, replica)
                - counts(torch.tensor([replica])).sum() * manager.num_participants()
            )
            loss.backward()
            for parameter in embank.torch.dense_parameters(model):
                manager.allreduce(parameter.grad).wait()
            manager.allreduce(left := torch.tensor([float(sizes[-4:] == [2] * 4 and 3 in sizes)])).wait()
            is_committed = manager.should_commit()
            if replica == 1 and sizes[-3:] == [3] * 3:
                os._exit(0)
            optimizer.step()
            left *= is_committed
            taken += is_committed and manager.is_participating()
            sizes += [manager.num_participants()] * is_committed
            if len(sizes) == 5:
                (folder / "under way").touch()
        optimizer.drain()
        torch.save([list(embank.torch.dense_parameters(model)), taken], folder / f"result-{replica}")
    manager.shutdown(wait=False)


@pytest.mark.parametrize("is_async", [True, False])
def test_a_late_replica_heals_without_the_tables_and_survivors_steps_count_once(client, tmp_path, is_async):
    converted(client)
    held = embank.Staleness(adaptive=False)
    counts = client.table("counts", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=held)
    with lighthouse(2) as address:
        spawn(come_and_go, (client.address, address, tmp_path, is_async), 3)
    (first, by_first), (late, by_late) = (torch.load(tmp_path / f"result-{it}") for it in (0, 2))
    torch.testing.assert_close(first, late, rtol=0, atol=0)
    assert counts.read([0, 2])[0].flatten().tolist() == [by_first, by_late]
    assert by_first > by_late > 3


def try_what_cannot_work(_, address, lighthouse, folder):
    manager = start_replica(0, folder, lighthouse)
    with embank.connect(address) as client:
        model = converted(client)
        with pytest.raises(TypeError, match="must be a Manager"):
            embank.torch.Optimizer(model, members=object())
        with pytest.raises(ValueError, match="only on a commit"):
            embank.torch.Optimizer(model, members=manager, in_backward=True)
        earlier = embank.torch.Optimizer(model, members=manager)
        optimizer = embank.torch.Optimizer(
            model, dense=torch.optim.SGD(model.parameters(), 0.1), members=manager
        )
        with pytest.raises(RuntimeError, match="job is over"):
            earlier.step()
        optimizer.zero_grad()
        loss_of(model, 0, 0).backward()
        with pytest.raises(embank.torch.WeightError):
            nn.utils.clip_grad_norm_(model.parameters(), 1)
        with pytest.raises(embank.torch.WeightError, match="norm"):
            embank.torch.clip_grad_norm_(model, optimizer, 1)
        with pytest.raises(TypeError, match="no closure"):
            optimizer.step(lambda: None)
        optimizer.step()
        state = {"model": model, "optimizer": optimizer, "manager": manager}
        with pytest.raises(ValueError, match="tables=False"):
            embank.torch.save(folder / "run", state)
        embank.torch.save(folder / "run", state, tables=False)
        with pytest.raises(ValueError, match="drain=False"):
            embank.torch.publish(folder / "served", model)
        number = embank.torch.publish(folder / "served", model, drain=False, wait=False).result()
        assert embank.serving.Reader(folder / "served").versions == [number]
        for _ in range(2):
            embank.torch.resume(folder / "run", state, tables="skip ahead")
            optimizer.zero_grad()
            loss_of(model, 0, 0).backward()
            optimizer.step()
            assert manager.current_step() == 2
    manager.shutdown(wait=False)


def test_what_needs_all_replicas_to_meet_is_refused_and_the_dense_state_can_be_saved(client, tmp_path):
    with lighthouse(1) as address:
        spawn(try_what_cannot_work, (client.address, address, tmp_path), 1)


def publish_beside_a_slower_replica(replica, address, lighthouse, folder):
    manager = start_replica(replica, folder, lighthouse, init_sync=False)
    with embank.connect(address) as client:
        optimizer = embank.torch.Optimizer(model := converted(client), members=manager)
        for step in range(3):
            optimizer.zero_grad()
            loss_of(model, step, replica).backward()
            assert manager.should_commit()
            time.sleep(0.5 * replica)
            optimizer.step()
            if replica == 0:
                embank.torch.publish(folder / "served", model, drain=False, dtype="f32")
                optimizer.drain()
                served = embank.serving.Reader(folder / "served").lookup(range(50))
                assert (served == client.table("0").read(range(50))[0]).all()
        optimizer.drain()
    manager.shutdown(wait=False)


def test_a_version_has_the_last_step_though_another_replica_hands_it_over_late(client, tmp_path):
    converted(client)
    with lighthouse(2) as address:
        spawn(publish_beside_a_slower_replica, (client.address, address, tmp_path), 2)


def test_the_example_goes_on_through_a_kill_a_join_and_a_notice(client, tmp_path):
    def start(replica):
        here = ["--rdzv-backend", "c10d", "--rdzv-endpoint", "127.0.0.1:0", "--local-addr", "127.0.0.1"]
        torchrun = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node", "2", *here]
        flags = [
            client.address,
            "--replica",
            str(replica),
            "--loopback",
            "--batch",
            "64",
            "--batches",
            "100000",
        ]
        environment = os.environ | {
            "TORCHFT_LIGHTHOUSE": address,
            "OMP_NUM_THREADS": "1",
            "RUST_LOG": "error",
        }
        log = stack.enter_context((tmp_path / f"{replica}.log").open("w"))
        command = [*torchrun, with_torchft.__file__, *flags]
        host = stack.enter_context(subprocess.Popen(command, env=environment, stdout=log))
        stack.callback(host.terminate)
        return host

    def wait_for(replica, hosts):
        def sizes():
            return re.findall(r"(\d+) hosts", (tmp_path / f"{replica}.log").read_text())

        wait_until(lambda: sizes()[-1:] == [str(hosts)], f"replica {replica} is one of {hosts}")

    with lighthouse(1) as address, ExitStack() as stack:
        first, second = start(0), start(1)
        wait_for(0, 2)
        for rank in Path(f"/proc/{second.pid}/task/{second.pid}/children").read_text().split():
            os.kill(int(rank), signal.SIGKILL)
        wait_for(0, 1)
        start(2)
        wait_for(2, 2)
        first.terminate()
        wait_for(2, 1)
        updates = client.table_stats("clicks")[1]
        wait_until(lambda: client.table_stats("clicks")[1] > updates + 100_000, "the last host trains on")


def overflow_under_fsdp(rank, address, lighthouse, folder):
    manager = start_replica(0, folder, lighthouse, rank, 2, init_sync=False)
    with embank.connect(address, cache=embank.CacheConfig(wire="f32")) as client:
        model = fully_shard(nn.Sequential(embank.torch.Embedding(client.table("counts")), nn.PReLU(init=1)))
        dense = torch.optim.SGD(model[1].parameters(), 0)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager)
        scaler = torch.amp.GradScaler("cpu", init_scale=2.0**17)
        for _ in range(5):
            optimizer.zero_grad()
            scaler.scale(-2 * model(torch.tensor([rank])).half().float().mean()).backward()
            if manager.should_commit():
                scaler.step(optimizer)
                scaler.update()
        optimizer.drain()
        assert scaler.get_scale() == 2.0**14
        manager.shutdown(wait=False)


def test_but_a_scalers_overflow_only_skips_the_step_also_if_the_loop_commits(client, tmp_path):
    table = client.table("counts", 1, optimizer=embank.Sgd(1), init=embank.Zeros())
    with lighthouse(1) as address:
        spawn(overflow_under_fsdp, (client.address, address, tmp_path), 2)
    assert table.read(range(2))[0].flatten().tolist() == [2, 2]
