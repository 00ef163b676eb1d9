"""Open bugs of a restart that leaves the rows as they are."""

from contextlib import ExitStack, suppress

import pytest
import torch

import embank
from embank.torch import prefetch, resume, save
from known_issues import counting_table, expect, known_issue

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")


class Program:
    """Each batch is one id, whose row counts how often it was trained on."""

    def __init__(self, client):
        self.table = counting_table(client)
        self.model = embank.torch.Embedding(self.table)
        self.optimizer, self.state = embank.torch.Optimizer(self.model), {"model": self.model}

    def train(self, batches):
        for number in batches:
            self.optimizer.zero_grad()
            (-self.model(torch.tensor([int(number)])).sum()).backward()
            self.optimizer.step()
        self.optimizer.drain()
        return self


class Order(list):
    def state_dict(self):
        return {}

    def load_state_dict(self, _state):
        self.sort()


@pytest.fixture
def start():
    with embank.local() as own, ExitStack() as stack:
        yield lambda cluster=own: Program(stack.enter_context(embank.connect(cluster.address)))


@known_issue("A restart does not shut out the hosts of a declared job")
def test_a_host_of_a_declared_job_adds_no_batch_after_a_restart(start, tmp_path):
    """Its pushes are of attempt 0, since a colleague that resumes must not end it."""
    old = start()
    old.table.client.job("old", [old.table], host=0, hosts=2, synchronous=False)
    save(tmp_path, old.state, tables=False)
    first = resume(tmp_path, (new := start()).state, tables="skip ahead").steps_ahead
    new.train([first])
    with suppress(embank.UpdatesLost):
        old.train(range(first + 1))
    expect(new.table.read([first])[0].item() < 1.5, "the batch was trained twice")


@known_issue("A loop that an error has ended can pass for one that `break` has")
def test_a_restart_trains_the_epoch_that_the_old_job_had_begun_anew(start, tmp_path):
    """`prefetch` sees only that a loop has stopped, and that the next one has other batches."""
    job, order = start(), Order(range(20))
    job.state["batches"] = batches = prefetch(order, job.model)
    save(tmp_path, job.state, tables=False)
    job.train(it for _, it in zip(range(3), batches, strict=False))  # An error ends it.
    order.reverse()
    job.train(it for _, it in zip(range(3), batches, strict=False))
    resume(tmp_path, job.state, tables="skip ahead")
    expect(list(batches), "the restart's only loop yields nothing")


@known_issue("A restart does not ask about a successor that never resumed")
def test_a_save_that_has_a_successors_steps_is_questioned(start, tmp_path):
    """Only a resume announces a successor, so any other looks like a second job on the same table."""
    save(tmp_path, (old := start()).state)
    start().train(range(5))
    save(tmp_path, old.train([0]).state)
    try:
        resume(tmp_path, start().state, tables="roll back")
    except embank.Conflict:
        return
    expect(False, "it has taken the save")


@known_issue("A job that has moved cannot skip ahead before its first save")
def test_a_job_restarts_on_the_cluster_where_it_has_rolled_back(start, tmp_path):
    """A roll-back on another cluster may be an experiment, so it leaves the order of the saves alone."""
    save(tmp_path, (old := start().train([0])).state)
    save(tmp_path, old.train([1]).state, tables=False)
    with embank.local() as other:
        resume(tmp_path, Program(other).state, tables="roll back")
        with embank.connect(other.address) as restarted:
            try:
                resume(tmp_path, Program(restarted).state, tables="skip ahead")
            except embank.torch.RowsMismatch as error:
                expect(False, error)
