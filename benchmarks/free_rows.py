"""One rank of `examples/train.py` with rows that cost nothing: the floor that `pytorch_job.py` compares with.

It takes the same arguments, reads the same batches and does the same all-reduce. It needs no cluster.
"""

import json
import sys

import torch
import torch.distributed as dist
from runner import ROOT

sys.path.append(str(ROOT / "examples"))
import process_group
import train
from step_time import FreeRows


def main():
    options = train.parse()
    device = torch.device(options.device)
    process_group.join("gloo")
    model = train.make_model(options, FreeRows(options))
    parallel = train.distribute(options, model)
    dense = torch.optim.Adam(model.parameters(), lr=options.dense_lr, fused=True)
    progress = train.Progress(options, 0, device, table=None)
    for batch in train.training_data(options, dist.get_rank(), dist.get_world_size()):
        loss = train.loss_of(parallel, batch, device)
        dense.zero_grad()
        loss.backward()
        dense.step()
        progress.advance(len(batch.labels), loss)
    if dist.get_rank() == 0:
        options.report.write_text(json.dumps({"ranks": [progress.finish()]}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
