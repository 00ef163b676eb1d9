"""Under torchft, one restarted host that loads the last checkpoint rolls the live job's rows back, and ends the job.

The script has torchft's usual start: make the model and optimizer, and load the last `torch.save` of the model and the
manager, if there is one. In plain torchft that is harmless, since healing follows. With a converted table the load
overwrites the rows that the other hosts are training, so their acknowledged updates since the checkpoint are gone, and
they are shut out. The same load one line earlier, before the optimizer is made, raises `Conflict` and harms nothing
(`--control`).

Cause: `await_other_jobs` in python/embank/_generations.py passes over the holders of the loader's own job. A replica has
that job's name from `Members._declare` on, while it is still alone in a term of its own. python/embank/torch/_loading.py
does not ask `members_of`, as a save and a roll-back do.

Right: the load raises or leaves the rows alone, and the first host trains on with all of its updates.
"""

import itertools
import os
import time

from _rig import CONTROL, happens, judge, stage, wait_for


def train(place, loads_early):
    import torch
    import with_torchft

    import embank.torch

    def load():
        if path.exists():
            saved = torch.load(path)
            model.load_state_dict(saved["model"])
            manager.load_state_dict(saved["manager"])

    manager, path = place.manager(), place.folder / "checkpoint.pt"
    with embank.connect(place.address, timeout=15, cache=embank.CacheConfig(wire="f32")) as client:
        model = torch.nn.Sequential(
            torch.nn.Embedding(8, 1, _weight=torch.zeros(8, 1)), torch.nn.PReLU(init=1)
        )
        held = embank.Staleness(
            adaptive=False
        )  # So that SGD holds gradients back, as the default optimizer does.
        embank.torch.convert(model, client, optimizer=embank.Sgd(1.0), staleness=held, if_exists="keep")
        if loads_early:
            load()
        dense = torch.optim.SGD(model.parameters(), 0)
        optimizer = embank.torch.Optimizer(model, dense=dense, members=manager, host_timeout=5, average=True)
        if not loads_early:
            load()
        parallel = with_torchft.distribute(model, manager)
        for _ in itertools.count():
            optimizer.zero_grad()
            (-parallel(torch.arange(8)).sum()).backward()  # Each step adds 1 to each row.
            optimizer.step()
            place.tell(step=manager.current_step())
            if manager.current_step() == 20 and place.host == 0:
                torch.save({"model": model.state_dict(), "manager": manager.state_dict()}, f"{path}.new")
                os.replace(f"{path}.new", path)
            time.sleep(0.02)


def check():
    import embank

    with stage() as running, embank.connect(running.address) as client:
        running.start_lighthouse()
        running.start(train, 0, CONTROL)
        wait_for(lambda: running.last(0, "step", 0) > 300, "the first host trains")
        before = client.table("0").read(range(8))[0].min()
        running.start(train, 1, CONTROL)
        wait_for(lambda: running.told(1, "step") or running.errors(), "the second host starts")
        least = client.table("0").read(range(8))[0].min()
        happens(lambda: 0 in running.errors(), 10)
        is_right = least >= before and 0 not in running.errors()
        return (
            is_right,
            f"the rows had {before:.0f} acknowledged steps, and then {least:.0f}. Errors: {running.errors()}",
        )


if __name__ == "__main__":
    judge(check)
