"""However the loop is written, a replica that joins under torchft ends up with the others' weights."""

import os
from contextlib import nullcontext
from datetime import timedelta

import pytest
import torch
from ranks import spawn
from test_torchft import converted, lighthouse, loss_of, start_replica, torchft, with_torchft
from torch import nn

import embank
import embank.torch
from harness import free_port, wait_until


class Towers(nn.ModuleList):
    has_ids = True

    def forward(self, ids):
        return sum(it(ids) if self.has_ids else it[1](torch.ones(len(ids), 4)) for it in self)


def train(process, address, lighthouse, folder, style, ranks):
    """Replica 0 is the one that comes late."""
    replica, rank = divmod(process, ranks)
    if replica == 0 and style != "together":
        wait_until((folder / "under way").exists, "the others are under way")
    manager = start_replica(replica, folder, lighthouse, rank, ranks)
    if style == "spares":
        manager._min_replica_size = 2
        manager._replica_world_size_mode = torchft.manager.WorldSizeMode.FIXED_WITH_SPARES
    with embank.connect(address) as client:
        torch.manual_seed(replica)
        model = Towers(
            nn.Sequential(embank.torch.Embedding(client.table(it, 4)), nn.Linear(4, 1)) for it in "ab"
        )
        model.has_ids = not (style == "no lookup" and rank)
        ours = [
            embank.torch.Optimizer(
                it, dense=torch.optim.SGD(it.parameters(), 0.01), members=manager, average=True
            )
            for it in (model if style == "two optimizers" else [model])
        ]
        optimizers = [torchft.Optimizer(manager, it) for it in ours] if style == "forward first" else ours
        scheduler = torch.optim.lr_scheduler.LambdaLR(
            ours[0], lambda it: 1 / (1 + it * ("scheduler" in style))
        )
        if style == "scheduler":
            manager.register_state_dict_fn("scheduler", scheduler.load_state_dict, scheduler.state_dict)
        scaler = torch.amp.GradScaler("cpu", init_scale=4.0 ** (3 + replica), enabled=style == "scaler")
        manager.register_state_dict_fn("scaler", scaler.load_state_dict, scaler.state_dict)
        parallel = with_torchft.distribute(model, manager)
        is_refused = style == "unhealed scheduler" and replica == 0
        steps, is_over = 0, torch.zeros(1)
        with pytest.raises(embank.torch.WeightError, match="scheduler") if is_refused else nullcontext():
            while not is_over:
                loss = loss_of(parallel, steps, process) if style == "forward first" else None
                optimizers[0].zero_grad()
                scaler.scale(loss_of(parallel, steps, process) if loss is None else loss).backward()
                is_over.fill_((replica == 0 and steps > 3) or (folder / "refused").exists())
                manager.allreduce(is_over).wait()
                for optimizer in optimizers:
                    scaler.step(optimizer)
                    if style == "two optimizers":
                        optimizer.zero_grad()
                scaler.update()
                scheduler.step()
                if (steps := steps + 1) == 3:
                    (folder / "under way").touch()
        if is_refused:
            (folder / "refused").touch()
        for optimizer in ours:
            optimizer.drain()
        torch.save(list(embank.torch.dense_parameters(model)), folder / f"result-{process}")
    manager.shutdown(wait=False)


@pytest.mark.parametrize(
    "style",
    [
        "forward first",
        "scheduler",
        "unhealed scheduler",
        "two optimizers",
        "spares",
        "no lookup",
        "together",
        "scaler",
    ],
)
def test_a_new_replica_is_healed_or_refused_and_the_others_train_on(client, tmp_path, style):
    ranks = 2 if style in ("no lookup", "together") else 1
    processes = 3 if style == "spares" else 2 * ranks
    with lighthouse(2 if style in ("spares", "together") else 1) as address:
        spawn(train, (client.address, address, tmp_path, style, ranks), processes)
    first, *others = (torch.load(tmp_path / f"result-{it}") for it in range(processes))
    for other in others if style != "unhealed scheduler" else ():
        torch.testing.assert_close(first, other)


def train_in_stages(_, address, lighthouse, folder, run):
    manager = start_replica(run, folder, lighthouse)
    with embank.connect(address) as client:
        model = embank.torch.Embedding(client.table("a", 4, optimizer=embank.Adagrad(0.1)))

        def stage(**options):
            optimizer = embank.torch.Optimizer(model, members=manager, **options)
            model.zero_grad()
            loss_of(model, 0, 0).backward()
            optimizer.step()
            return optimizer.job.term

        (folder / f"term-{stage()}").touch(exist_ok=False)
        with pytest.raises(embank.torch.RowsMismatch, match="rows_state"):
            stage()
        with pytest.raises(ValueError, match="cannot be reset"):
            stage(rows_state="reset")
        with embank.torch.accept_current_rows():
            stage()
    manager.shutdown(wait=False)


def test_two_runs_share_no_term_and_no_optimizer_resets_the_shared_state(client, tmp_path):
    for run in range(2):
        with lighthouse(1) as address:
            spawn(train_in_stages, (client.address, address, tmp_path, run), 1)


def read_after_a_loss(replica, address, lighthouse, folder):
    manager = start_replica(replica, folder, lighthouse, init_sync=False)
    with embank.connect(address) as client:
        optimizer = embank.torch.Optimizer(model := converted(client), members=manager, host_timeout=2)
        before = model[0].weight.clone()
        loss_of(model, 0, replica).backward()
        assert manager.should_commit()
        if replica:
            os._exit(0)
        optimizer.step()
        assert model.state_dict()["0.weight"].clone().shape == before.shape
        optimizer.drain()
        assert not torch.equal(model[0].weight.clone(), before)
    manager.shutdown(wait=False)


def test_a_survivor_reads_a_weight_though_the_last_round_lacks_a_host(client, tmp_path):
    converted(client)
    with lighthouse(2) as address:
        spawn(read_after_a_loss, (client.address, address, tmp_path), 2)


def skip_a_batch(replica, address, lighthouse, folder):
    manager = start_replica(replica, folder, lighthouse)
    manager._pg._timeout = timedelta(seconds=5)
    with embank.connect(address) as client:
        model = converted(client).append(nn.Linear(1, 100))
        dense = torch.optim.SGD(model.parameters(), 0.1)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        parallel, batch = with_torchft.distribute(model, manager), 0
        while manager.current_step() < 6:
            optimizer.zero_grad()
            loss_of(parallel, batch := batch + 1, replica).backward()
            if (replica, batch) != (1, 3):
                optimizer.step()
        optimizer.drain()
        torch.save(model[1].state_dict(), folder / f"result-{replica}")
    manager.shutdown(wait=False)


def test_a_replica_that_leaves_out_a_step_is_healed(client, tmp_path):
    converted(client)
    with lighthouse(2) as address:
        spawn(skip_a_batch, (client.address, address, tmp_path), 2)
    torch.testing.assert_close(*(torch.load(tmp_path / f"result-{it}") for it in range(2)))


def outlive_a_lighthouse(_, address, folder):
    def start(port):
        return torchft.coordination.LighthouseServer(f"127.0.0.1:{port}", 1)

    servers = [start(port := free_port())]
    manager = start_replica(0, folder, f"http://127.0.0.1:{port}")
    with embank.connect(address) as client:
        table = client.table("a", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(table), members=manager)
        for batch in range(10):
            if batch == 4:
                servers.pop().shutdown()
                servers.append(start(port))
            optimizer.zero_grad()
            model(torch.tensor([0])).sum().backward()
            if batch == 1:
                manager.report_error(RuntimeError("on purpose"))
            optimizer.step()
        optimizer.drain()
        assert -table.read([0])[0].item() == manager.current_step() >= 7
    manager.shutdown(wait=False)
    servers.pop().shutdown()


@pytest.mark.timed
def test_a_job_outlives_a_lighthouse_whose_successor_repeats_its_quorums(client, tmp_path):
    spawn(outlive_a_lighthouse, (client.address, tmp_path), 1)
