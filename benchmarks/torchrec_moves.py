"""How long a table takes from TorchRec's checkpoint to the cluster, and back."""

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torchrec
from fbgemm_gpu.split_embedding_configs import EmbOptimType
from runner import ROOT, Options, print_table
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.types import ShardingPlan

import embank.torchrec

sys.path.append(str(ROOT / "examples"))
import launch

CORES, IDS_IN_A_STEP = sorted(os.sched_getaffinity(0)), 1 << 18


def moves():
    """Imports a table with its row-wise Adagrad state, takes a step, and writes a TorchRec checkpoint again.

    TorchRec has trained it on four ranks. Each rank has cores of its own, and the servers have the others.
    A run fails unless the step leaves the rows that TorchRec's own next step does.
    """
    parser = Options(moves)
    parser.add("--ranks", [1, 4])
    parser.add("--cores", 1, "of each rank")
    for name, default in {"--rows": 20_000_000, "--dim": 64, "--servers": 8, "--shards": 480}.items():
        parser.add(name, default)
    options, lines = parser.parse(), []
    options.cores_of_ranks = CORES[: max(4, *options.ranks) * options.cores]
    os.sched_setaffinity(0, CORES[len(options.cores_of_ranks) :] or CORES)
    with tempfile.TemporaryDirectory() as folder:
        expected = run(4, options, Path(folder), None)[0]
        for ranks in options.ranks:
            with launch.cluster(options.servers, options.shards) as address:
                found, *seconds = run(ranks, options, Path(folder), address)
            torch.testing.assert_close(found, expected, rtol=0, atol=1e-6)
            shutil.rmtree(f"{folder}/out")
            lines.append({"Ranks": ranks, "In, s": f"{seconds[0]:.1f}", "Out, s": f"{seconds[1]:.1f}"})
    print_table(lines)


def run(ranks, options, folder, address):
    (folder / "store").unlink(missing_ok=True)
    torch.multiprocessing.spawn(run_rank, (ranks, options, folder, address), ranks)
    return torch.load(folder / "result")


def run_rank(rank, ranks, options, folder, address):
    """Without an `address` it is plain TorchRec."""
    os.sched_setaffinity(0, options.cores_of_ranks[rank * options.cores :][: options.cores] or CORES)
    torch.set_num_threads(options.cores)
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=ranks)
    config = torchrec.EmbeddingConfig(options.rows, options.dim, "ads", weight_init_min=-1, weight_init_max=1)
    whole = torchrec.EmbeddingCollection([config], torch.device("meta"))
    sharders = [EmbeddingCollectionSharder({"optimizer": EmbOptimType.EXACT_ROWWISE_ADAGRAD})]
    places = {"ads": sharding_plan.row_wise(compute_kernel="fused")}
    plan = sharding_plan.construct_module_sharding_plan(whole, places, sharders[0], ranks, ranks, "cpu")
    if address:
        rows = embank.torchrec.Rows(embank.connect(address, timeout=300))
        sharders = rows.sharders(sharders)
    model = DistributedModelParallel(whole, plan=ShardingPlan({"": plan}), sharders=sharders)
    state, seconds = {"model": model, "optimizer": model.fused_optimizer}, []
    ids = torch.randint(options.rows, (IDS_IN_A_STEP,), generator=torch.Generator().manual_seed(0))

    def look_up(ids):
        return model(torchrec.KeyedJaggedTensor(["ads"], ids, lengths=torch.ones_like(ids)))["ads"].values()

    def timed(action):
        dist.barrier()
        began = time.monotonic()
        action()
        seconds.append(time.monotonic() - began)

    if address:
        timed(lambda: rows.import_from(folder / "in"))
    else:
        look_up(ids.chunk(ranks)[rank]).square().sum().mul(ranks).backward()
        dcp.save(state, checkpoint_id=folder / "in")
    look_up(ids.chunk(ranks)[rank]).sin().sum().mul(ranks).backward()
    with torch.no_grad():
        after_the_step = look_up(ids)
    if address:
        with rows.exporting():
            timed(lambda: dcp.save(state, checkpoint_id=folder / "out"))
    if rank == 0:
        torch.save([after_the_step, *seconds], folder / "result")
    dist.barrier()
