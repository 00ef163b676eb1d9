"""Under torchft, "skip ahead" shows the rows some batches twice if hosts were lost between the save and the restart.

Host 0 saves the dense state, as the guide says. Five hosts are then lost one after the other, and at last host 0 is
pre-empted too. The job restarts, and skips `steps_ahead` batches, which "counts the calls of `optimizer.step()` since the
save". It is one or two short for each lost host, so the last batches that had reached the rows reach them again.

Cause: python/embank/torch/_optimizer.py, `Optimizer.step`, returns before `_gaps.note_step` hears of a step that was not
committed. And a step that goes as plain pushes, once its host has left the rounds, is in no shard's count:
`Shard::begin_term` in crates/cache/src/lane/shard/terms.rs drops the untold steps. `_resume.py` allows for two in all.

Right: after the skip, no batch has reached the rows twice.
"""

import itertools
import signal
import time

from _rig import CONTROL, judge, need, stage, wait_for

HOSTS = 6


def train(place, resumes):
    import torch
    import with_torchft

    import embank.torch

    manager = place.manager(init_sync=False)
    with embank.connect(place.address, cache=embank.CacheConfig("64MiB", "f32")) as client:
        torch.manual_seed(0)
        model = torch.nn.Sequential(embank.torch.Embedding(client.table("ads")), torch.nn.Linear(4, 1))
        dense = torch.optim.SGD(model.parameters(), 1e-4)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        parallel, state, first = (
            with_torchft.distribute(model, manager),
            {"model": model, "optimizer": optimizer},
            0,
        )
        if resumes:
            saved = embank.torch.resume(place.folder / "run", state, tables="skip ahead")
            first = saved["step"] + saved.steps_ahead
            place.tell(first=first)
        for batch in range(first, first + 30) if resumes else itertools.count():
            optimizer.zero_grad()
            loss = parallel(
                torch.tensor([batch + (0 if resumes else place.host << 32)])
            ).sum()  # A row for each batch.
            time.sleep(0.05)  # The rest of the model.
            loss.backward()
            optimizer.step()
            place.tell(batches=batch + 1, hosts=manager.num_participants())
            if place.host == 0 and place.is_set("save") and not place.is_set("saved"):
                embank.torch.save(place.folder / "run", state | {"step": batch + 1}, tables=False)
                place.set("saved")
            if place.host == 0 and place.is_set("notice"):
                break
        optimizer.drain()


def check():
    import embank

    with stage() as running, embank.connect(running.address) as client:
        table = client.table("ads", 4, optimizer=embank.Sgd(0.1))
        running.start_lighthouse()
        for host in range(HOSTS):
            running.start(train, host, False)
        wait_for(
            lambda: running.last(0, "hosts") == HOSTS and running.last(0, "batches") > 10, "all hosts train"
        )
        running.set("save")
        wait_for(lambda: running.is_set("saved"), "host 0 saves")
        for host in () if CONTROL else range(HOSTS - 1, 0, -1):
            running.signal(host, signal.SIGKILL)
            wait_for(lambda: running.last(0, "hosts") == host, "the others go on")
            time.sleep(0.5)
        time.sleep(1)
        running.set("notice")
        wait_for(lambda: running.told(0, "ended"), "host 0 ends")
        need(not running.errors(), str(running.errors()))
        for host in range(HOSTS):
            running.signal(host, signal.SIGKILL)
        time.sleep(3)
        running.start(train, HOSTS, True)
        wait_for(lambda: running.told(HOSTS, "ended"), "the job restarts")
        need(not running.errors(), str(running.errors()))
        first, done = running.last(HOSTS, "first"), running.last(0, "batches")
        twice = [batch for batch, version in enumerate(table.read(range(done))[1]) if version % 2**36 > 1]
        return (
            not twice,
            f"the job had taken {done} batches and resumed at {first}. Those that reached the rows twice: {twice}",
        )


if __name__ == "__main__":
    judge(check)
