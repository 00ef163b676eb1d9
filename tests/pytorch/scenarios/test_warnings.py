"""Sound scripts must not be warned about."""

import warnings

import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel as DDP

from embank import StalenessWarning
from scenarios.run import Model, Place


def load_on_every_rank_and_train(run):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        run.start(order=None)
        for rank in range(dist.get_world_size()):  # In turn, so that no race decides who writes the rows.
            if rank == run.rank:
                run.model.load_state_dict(Model(seed=1).state_dict())
            dist.barrier()
        run.call = DDP(run.model)
        run.optimize()
        run.train()
        for table in run.sparse.tables if run.is_converted else ():
            table.stats()  # This waits for the agent's counts, which the check in `drain` does not.
        run.all_is_well()
    for warning in caught:
        if warning.category is StalenessWarning:
            raise warning.message


def test_every_rank_loads_before_making_the_optimizer(shared_client, rank_pools, name, tmp_path):
    place = Place(shared_client.address, f"{name}.", str(tmp_path), has_large_tables=False)
    verdicts = rank_pools[3].judge(load_on_every_rank_and_train, place)
    assert {it.outcome for it in verdicts} == {"matches"}, verdicts
