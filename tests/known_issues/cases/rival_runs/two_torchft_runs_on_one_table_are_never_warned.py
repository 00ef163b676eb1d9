"""Two separate torchft runs that train one table get no `StalenessWarning`, and count no foreign write.

Each run has its own lighthouse and its own dense weights, as when a job is launched twice, or the old one was not ended. Both
train the same row for 300 steps, side by side. Neither is told of the other. With different `name`s for their optimizers
(`--control`) both are warned, as two DDP jobs are.

Cause: `Members._declare` (torch/ranks/_members.py) names the job after its tables alone, so all torchft runs on those tables
are one job to the shards. Those count only other jobs' writes as foreign, and not those of another term that goes on.

Right: both runs are warned.
"""

import json
import os
import sys
import time
import warnings

import _rig

STEPS = 300


def train(run, address, lighthouse, folder):
    sys.path.insert(0, "examples")
    import torch
    import torch.distributed as dist
    import with_torchft

    import embank

    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    manager = with_torchft.make_manager(0, 10, "127.0.0.1", lighthouse_addr=lighthouse)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        with embank.connect(address) as client:
            model = embank.torch.Embedding(table := client.table("counts"))
            optimizer = embank.torch.Optimizer(
                model, members=manager, name=f"run{run}" if _rig.CONTROL else None
            )
            open(f"{folder}/ready-{run}", "w").close()
            deadline = time.monotonic() + 40
            while not os.path.exists(f"{folder}/ready-{1 - run}"):
                assert time.monotonic() < deadline
                time.sleep(0.01)
            for _ in range(STEPS):
                optimizer.zero_grad()
                (-model(torch.tensor([7])).sum()).backward()
                optimizer.step()
                time.sleep(0.01)
            optimizer.drain()
            foreign = table.stats().foreign_writes
    with open(f"{folder}/{run}.json", "w") as file:
        json.dump(
            {"warned": any(it.category is embank.StalenessWarning for it in caught), "foreign": foreign}, file
        )
    os._exit(0)


def main(folder):
    from torchft.coordination import LighthouseServer

    import embank

    servers = [LighthouseServer("127.0.0.1:0", 1, join_timeout_ms=1000) for _ in range(2)]
    lighthouses = [f"http://127.0.0.1:{it.address().rpartition(':')[2]}" for it in servers]
    with embank.local() as cluster:
        table = _rig.counting_table(cluster)
        assert _rig.programs(
            train, [(run, cluster.address, lighthouses[run], folder) for run in range(2)]
        ) == [0, 0]
        count = table.read([7])[0].item()
    assert count > 1.9 * STEPS
    found = [json.load(open(f"{folder}/{run}.json")) for run in range(2)]
    return all(
        it["warned"] for it in found
    ), f"each run took {STEPS} steps, the row has {count:.0f}, and they saw {found}"


if __name__ == "__main__":
    _rig.run(main)
