"""A DLRM in TorchRec's usual form. The five lines that end in `# embank` move its large tables to a cluster.

    embank up  # prints ADDRESS
    torchrun --standalone --nproc-per-node 2 examples/with_torchrec.py ADDRESS --save runs/first
    torchrun --standalone --nproc-per-node 3 examples/with_torchrec.py ADDRESS --load runs/first --steps 200

Without those lines it is a plain TorchRec job, whose checkpoints this one loads too.
"""

import argparse
import os

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torchrec
from torch.distributed.optim import _apply_optimizer_in_backward as apply_optimizer_in_backward
from torchrec.datasets.utils import Batch
from torchrec.distributed import DistributedModelParallel, TrainPipelineSparseDist
from torchrec.distributed.planner import EmbeddingShardingPlanner, ParameterConstraints, Topology
from torchrec.distributed.sharding_plan import get_default_sharders
from torchrec.models.dlrm import DLRM, DLRMTrain
from torchrec.optim import CombinedOptimizer, KeyedOptimizerWrapper
from torchrec.optim.optimizers import in_backward_optimizer_filter

import embank.torchrec  # embank

ROWS = {"users": 50_000, "hours": 24, "ads": 20_000, "sites": 500, "searches": 30_000}
NUMBERS, DIM, BATCH_OF_ALL_RANKS = 13, 16, 384


def batches(steps):
    """Each step has the same samples on any number of ranks. A bag has up to four ids, mostly small ones."""
    own = BATCH_OF_ALL_RANKS // dist.get_world_size()
    for step in steps:
        random = torch.Generator().manual_seed(step)
        drawn = torch.rand(BATCH_OF_ALL_RANKS, NUMBERS + 5 * len(ROWS), generator=random)
        numbers, bags = drawn[dist.get_rank() * own :][:own].split([NUMBERS, 5 * len(ROWS)], 1)
        bags = bags.view(own, len(ROWS), 5).transpose(0, 1)
        ids = (bags[..., 1:] ** 8 * torch.tensor([*ROWS.values()]).view(-1, 1, 1)).long()
        lengths = (bags[..., 0] * 5).int()
        values = ids[torch.arange(4) < lengths.unsqueeze(2)]
        features = torchrec.KeyedJaggedTensor(list(ROWS), values, lengths=lengths.flatten())
        yield Batch(numbers, features, (numbers[:, 0] + (ids[0, :, 0] < 100) / 2 > 0.8).int())


def main(args):
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    if device.type == "cuda":
        torch.cuda.set_device(device := torch.device("cuda", int(os.environ["LOCAL_RANK"])))
    dist.init_process_group("nccl" if device.type == "cuda" else "gloo")

    torch.manual_seed(dist.get_rank())
    tables = [torchrec.EmbeddingBagConfig(rows, DIM, name) for name, rows in ROWS.items()]
    bags = torchrec.EmbeddingBagCollection(tables, device=torch.device("meta"))
    model = DLRMTrain(DLRM(bags, NUMBERS, [32, DIM], [32, 1], dense_device=device))
    apply_optimizer_in_backward(torch.optim.SGD, bags.parameters(), {"lr": 2.0})

    sharders = get_default_sharders()
    rows = embank.torchrec.Rows(embank.connect(args.address), lambda it: it.num_embeddings > 1000)  # embank
    sharders = rows.sharders(sharders)  # embank
    fused = {name: ParameterConstraints(compute_kernels=["fused"]) for name in ROWS}
    planner = EmbeddingShardingPlanner(Topology(dist.get_world_size(), device.type), constraints=fused)
    plan = planner.collective_plan(model, sharders, dist.group.WORLD)
    model = DistributedModelParallel(model, device=device, plan=plan, sharders=sharders)

    weights = dict(in_backward_optimizer_filter(model.named_parameters()))
    dense = KeyedOptimizerWrapper(weights, lambda it: torch.optim.SGD(it, lr=0.1, momentum=0.5))
    dense.init_state()
    optimizer = CombinedOptimizer([model.fused_optimizer, dense])
    state = {"model": model, "optimizer": optimizer, "step": 0}
    if args.load:
        rows.restore(args.load)  # embank
        dcp.load(
            state, checkpoint_id=args.load, planner=dcp.DefaultLoadPlanner(flatten_sharded_tensors=False)
        )

    steps = range(state["step"], args.steps)
    schedule = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda done: min(1, (steps.start + done + 1) / 50)
    )
    pipeline, loader = TrainPipelineSparseDist(model, optimizer, device), batches(steps)
    for step in steps:
        loss, _, _ = pipeline.progress(loader)
        schedule.step()
        if dist.get_rank() == 0 and step % 10 == 9:
            print(f"step {step + 1}: loss {loss:.4f}", flush=True)

    if args.save:
        rows.save(args.save)  # embank
        dcp.save(state | {"step": args.steps}, checkpoint_id=args.save)
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("address")
    parser.add_argument("--steps", type=int, default=100, help="the step to stop at")
    parser.add_argument("--load")
    parser.add_argument("--save")
    main(parser.parse_args())
