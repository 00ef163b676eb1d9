"""Under torchft all jobs of the same tables have one name. Only a shared term makes replicas colleagues."""

from contextlib import nullcontext

import pytest
import torch
from ranks import spawn
from test_torchft import converted, lighthouse, loss_of, plain_model, start_replica, with_torchft

import embank
import embank.torch
from harness import wait_until


def train(replica, address, lighthouses, folder, resumes):
    """Replica 0 saves, then replica 1, and then replica 0 again, with a lower step than that."""
    if replica:
        wait_until(lambda: embank.saves(folder / "run"), "the first replica has saved")
    manager, is_one_job = start_replica(replica, folder, lighthouses[replica]), len(set(lighthouses)) == 1
    with embank.connect(address) as client:
        state = {"model": (model := converted(client))}
        if resumes:
            embank.torch.resume(folder / "run", state, tables="skip ahead")
        dense = torch.optim.SGD(model.parameters(), 0.1)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, average=True)
        parallel = with_torchft.distribute(model, manager)

        def step(replicas=1):
            while True:
                before = manager.current_step()
                optimizer.zero_grad()
                loss_of(parallel, 0, replica).backward()
                optimizer.step()
                if manager.current_step() > before and manager.num_participants() == replicas:
                    return

        def save(number):
            embank.torch.save(folder / "run", state, step=number, tables=False)

        if replica == 0:
            step()
            save(1)
        step(1 + is_one_job)
        optimizer.drain()
        if replica == 1:
            save(3)
            (folder / "saved").touch()
        else:
            wait_until((folder / "saved").exists, "the second replica has saved")
            with nullcontext() if is_one_job or resumes else pytest.raises(embank.Conflict, match="step 3"):
                save(2)
    manager.shutdown(wait=False)


@pytest.mark.parametrize(("is_one_job", "resumes"), [(True, False), (False, False), (False, True)])
def test_a_replica_that_lags_replaces_no_later_save(client, tmp_path, is_one_job, resumes):
    with lighthouse(1) as first, lighthouse(1) as second:
        spawn(train, (client.address, [first, first if is_one_job else second], tmp_path, resumes), 2)
    assert [it.step for it in embank.saves(tmp_path / "run")] == [2 if is_one_job or resumes else 1, 3]


def train_untold(replica, address, lighthouse, folder, is_refused):
    if replica and not is_refused:
        wait_until((folder / "under way").exists, "the first replica has trained")
    manager = start_replica(replica + 2 * is_refused, folder, lighthouse)
    with embank.connect(address) as client:
        model = embank.torch.convert(plain_model(), client)
        optimizer = embank.torch.Optimizer(model, members=manager)
        with pytest.raises(embank.torch.RowsMismatch, match="if_exists") if is_refused else nullcontext():
            while True:
                before = manager.current_step()
                optimizer.zero_grad()
                loss_of(model, 0, replica).backward()
                optimizer.step()
                optimizer.drain()
                (folder / "under way").touch()
                if manager.current_step() > before and manager.num_participants() == 2:
                    break
    (folder / f"done-{is_refused}-{replica}").touch()
    wait_until((folder / f"done-{is_refused}-{1 - replica}").exists, "the other replica is done")
    manager.shutdown(wait=False)


def test_a_newcomer_trains_on_its_jobs_rows_but_no_replica_of_a_new_job_does(client, tmp_path):
    for is_refused in False, True:
        with lighthouse(1 + is_refused) as address:
            spawn(train_untold, (client.address, address, tmp_path, is_refused), 2)


def join_late(replica, address, lighthouse, folder):
    """Replica 0 trains and saves between replica 1's resume and its first save."""
    with embank.connect(address) as client:
        state = {"model": (model := converted(client))}
        embank.torch.resume(folder / "run", state, tables="skip ahead")
        if replica:
            (folder / "resumed").touch()
            wait_until(lambda: embank.saves(folder / "run"), "the first replica has saved")
        else:
            wait_until((folder / "resumed").exists, "the second replica has resumed")
        manager = start_replica(replica, folder, lighthouse)
        optimizer = embank.torch.Optimizer(model, members=manager)
        while not (replica or manager.current_step()):
            optimizer.zero_grad()
            loss_of(model, 0, replica).backward()
            optimizer.step()
        embank.torch.save(folder / "run", state | {"step": manager.current_step()}, tables=False)
    manager.shutdown(wait=False)


def test_a_joining_replicas_first_save_gives_way_to_the_running_jobs(client, tmp_path):
    with lighthouse(1) as address:
        spawn(join_late, (client.address, address, tmp_path), 2)
    assert [it.values["step"] for it in embank.saves(tmp_path / "run")] == [0, 1]
