"""Where does a training step's time go? One worker on a replicated cluster of its own.

It takes train.py's options. As a floor it also times the same model with its rows already on the
device and their gradient thrown away, which no embedding layer can beat.
"""

import argparse
import sys
import time
from collections import Counter
from collections.abc import Iterable

import launch
import numpy as np
import torch
import train
from clicks import WORKLOADS, Clicks
from torch import Tensor, nn

import embank
import embank.torch


class FreeRows(nn.Module):
    """Rows that cost nothing: they are on the device already, and their gradient is thrown away."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        fields = WORKLOADS[options.workload][0]
        self.rows = torch.randn(options.batch, fields, options.dim, device=options.device) * 0.01

    def forward(self, _ids: Tensor) -> Tensor:
        return self.rows.detach().requires_grad_()


class Stopwatch:
    """Charges the time since the last lap to a phase. It sees the host, and never waits for a GPU."""

    def __init__(self) -> None:
        self.phases: Counter[str] = Counter()
        self.steps: list[float] = []
        self.last = self.step_began = time.perf_counter()

    def lap(self, phase: str) -> None:
        now = time.perf_counter()
        self.phases[phase] += round((now - self.last) * 1e9)
        self.last = now

    def end_step(self) -> None:
        self.steps.append(self.last - self.step_began)
        self.step_began = self.last


def time_steps(options: argparse.Namespace, embedding: nn.Module, batches: Iterable[Clicks]) -> Stopwatch:
    device = torch.device(options.device)
    model = train.make_model(options, embedding).to(device)
    dense = torch.optim.Adam(model.parameters(), lr=options.dense_lr, fused=True)
    sparse = embank.torch.Optimizer(model) if isinstance(embedding, embank.torch.Embedding) else None
    watch = Stopwatch()
    with (
        embedding.register_forward_pre_hook(lambda *_: watch.lap("model")),
        embedding.register_forward_hook(lambda *_: watch.lap("lookup")),
    ):
        for batch in batches:
            watch.lap("prefetch")
            loss = train.loss_of(model, batch, device)
            dense.zero_grad()
            loss.backward()
            dense.step()
            if sparse:
                if device.type == "cuda":
                    torch.cuda.synchronize()  # step() is about to, and this time is the model's.
                watch.lap("model")
                sparse.step(loss=loss)
            watch.lap("push")
            watch.end_step()
    return watch


def main() -> None:
    with (
        launch.cluster(servers=2, shards=4) as address,
        train.connect(options := train.parse([address, *sys.argv[1:]])) as client,
    ):
        if train.has_bags(options):
            sys.exit("this times one id in each field; benchmarks/pytorch_job.py takes bags")
        torch.set_float32_matmul_precision("high")
        batches = list(train.training_data(options, 0, 1))
        warm_up, timed = batches[: len(batches) // 2], batches[len(batches) // 2 :]

        floor = np.mean(time_steps(options, FreeRows(options), timed).steps[len(timed) // 4 :])

        table = train.open_table(client, options)
        embedding = embank.torch.Embedding(table)
        for part in warm_up, timed:
            before = table.stats()
            loader = embank.torch.prefetch(part, {embedding: lambda it: it.ids}, depth=options.prefetch)
            watch = time_steps(options, embedding, loader)
        waited = table.stats().wait_seconds - before.wait_seconds

    step = np.mean(watch.steps)
    lines = {phase: nanoseconds / 1e9 / len(timed) for phase, nanoseconds in watch.phases.items()}
    lines |= {"waiting for shards": waited / len(timed), "floor": floor, "over the floor": step - floor}
    print(f"{options.model} on {options.device}, batch {options.batch}, {options.dim} floats a row")
    print(f"{'step':20}{step * 1e3:7.2f} ms   (p99 {np.quantile(watch.steps, 0.99) * 1e3:.2f} ms)")
    for name, seconds in lines.items():
        print(f"  {name:18}{seconds * 1e3:7.2f} ms {seconds / step:5.0%}")


if __name__ == "__main__":
    main()
