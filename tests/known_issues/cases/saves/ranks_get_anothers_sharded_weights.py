"""Under FSDP2 on parts of the mesh, `resume` gives every part the weights of rank 0's part, with no error.

Four ranks form two pairs. Each pair shards a head of its own with `fully_shard(mesh=pair)`, as experts or the heads
of different tasks are, and all four train one table. `save` keeps only the first pair's head and optimizer state.
After `resume` on the same four ranks the second pair has those too, and its own are in no file. The same heads
without FSDP2 come back rightly.

Cause: python/embank/torch/_per_rank.py, `_outline`, gives `None` for any sharded tensor, so two of them never
differ. `_sharded.gather` makes each whole on its own mesh, and keeps only rank 0's.

Right: each pair gets its own weights back, or `save` refuses a tensor whose mesh lacks some of the ranks.

With --control each pair has its head under DDP.
"""

import _rig


def job(address, saves, is_sharded):
    import torch
    import torch.distributed as dist
    from torch import nn
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    import embank

    pair, task = (
        init_device_mesh("cpu", (2, 2), mesh_dim_names=("task", "pair"))["pair"],
        dist.get_rank() // 2,
    )
    with embank.connect(address) as client:
        torch.manual_seed(0)
        model = nn.ModuleDict({"table": nn.EmbeddingBag(1000, 8), "head": nn.Linear(8, 2)})
        embank.torch.convert(model, client, if_exists="keep")
        if is_sharded:
            head = fully_shard(model["head"], mesh=pair)
        else:
            head = nn.parallel.DistributedDataParallel(model["head"], process_group=pair.get_group())
        dense, sparse = torch.optim.Adam(head.parameters(), lr=0.05), embank.torch.Optimizer(model)
        state = {"model": model, "dense": dense, "sparse": sparse}
        if not embank.torch.resume(saves, state, tables="roll back"):
            for _ in range(20):
                dense.zero_grad()
                (
                    head(model["table"](torch.randint(1000, (32, 4)))) - (1 - 2 * task)
                ).square().mean().backward()
                dense.step()
                sparse.step()
            try:
                embank.torch.save(saves, state)
            except (ValueError, TypeError):
                return "refused"
        bias = model["head"].bias
        bias = (bias.full_tensor() if is_sharded else bias)[0].item()
    dist.barrier()
    return round(bias, 4)


def check(folder, is_control):
    with _rig.cluster(folder / "cluster") as cluster:
        given = {"address": cluster.address, "saves": folder / "run", "is_sharded": not is_control}
        saved, resumed = (_rig.Job(folder, job, 4, **given).results() for _ in range(2))
    return saved == resumed, f"the ranks' biases were {saved} at the save, and are {resumed} after the resume"


_rig.main(check)
