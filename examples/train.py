"""Trains a click model whose embedding table is on an embank cluster, under DDP.

    embank up --servers 4 --shards 8 --data /tmp/cluster     # prints "ready HOST:PORT"
    torchrun --standalone --nproc-per-node 4 examples/train.py HOST:PORT

On many hosts, run the second line on each, with torchrun's --nnodes and --rdzv-endpoint in place
of --standalone. With --checkpoints, and torchrun's --max-restarts, the job outlives its workers: it
saves the dense weights every few seconds, and after a restart goes on with the rows as they are.

To train on each day's files as they come, and hand each day's model to scorers, add:

    --data days/ --follow --checkpoints runs/clicks --publish served/clicks
"""

import argparse
import dataclasses
import importlib.util
import inspect
import json
import math
import os
import re
import signal
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import Any

import clicks
import process_group
import torch
import torch.distributed as dist
from days import Days
from models import MODELS, Bags
from scores import evaluate
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from tqdm import tqdm

import embank
import embank.torch

HELDOUT_BATCH = 8192


def parse(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("address", help="the cluster's coordinator, HOST:PORT")
    add("--data", type=Path, nargs="+", help="days of Criteo's TSV, CSV or Parquet, or folders of days")
    # Off by default, since the job then never ends by itself. Journal: journal/design/daily-training.md.
    add("--follow", action="store_true", help="wait for new days in those folders")
    add("--accept-trained-rows", action="store_true", help="begin a job on a table that has been trained")
    add("--accept-new-ids", action="store_true", help="go on with a job of 0.5, though some ids' rows move")
    add("--publish", metavar="URL", help="add a version there after each day, and at the end")
    add("--publish-every", type=int, metavar="STEPS", help="and in between")
    add("--publish-dtype", choices=["f32", "f16", "int8"], default="int8")
    add("--workload", choices=clicks.WORKLOADS, default="clicks", help="to generate: 26 ids, or 200 in bags")
    add("--heldout", type=Path, nargs="+", help="files to score the model on, with --data")
    add("--heldout-samples", type=int, default=1 << 18, help="at most (default: %(default)s)")
    add("--steps", type=int, help="stop after this step (default: all the data, or 1000 if generated)")
    add("--seconds", type=float, help="stop after training for this long")
    add("--model", choices=MODELS, default="deepfm")
    add("--device", choices=["cpu", "cuda"], default="cuda" if torch.cuda.is_available() else "cpu")
    add("--batch", type=int, default=512, help="samples a step on each rank (default: %(default)s)")
    add("--dim", type=int, default=16, help="floats in a row (default: %(default)s)")
    add("--lr", type=float, default=0.05, help="of the rows' Adagrad (default: %(default)s)")
    add("--dense-lr", type=float, default=1e-3, help="of the towers' Adam (default: %(default)s)")
    add("--seed", type=int, default=0)
    add("--table", default="clicks", help="its name on the cluster (default: %(default)s)")
    add(
        "--cache-bytes",
        default=embank.CacheConfig.bytes,
        help="on each host, like 8GiB; 0 turns the cache off",
    )
    # For the modes that these four turn on, see `CacheConfig` and `Staleness` in python/embank/_config.py.
    add("--no-sharing", action="store_true", help="give each rank a cache of its own")
    add("--wire", choices=["f32", "int8", "compact"], help="default: f32 on one host, and else compact")
    add("--slack", type=float, help="how stale rows may get on several hosts; 0 is exact")
    add("--stride", type=int, help="the most steps in a window; 0 has none (default: embank chooses)")
    add("--all-reduce", choices=["f16", "f32"], default="f16", help="how the dense gradients travel")
    # Turn this on to accumulate or clip gradients. For the overlap's gain, see `in_backward` in
    # python/embank/torch/training/_optimizer.py.
    add("--no-overlap", action="store_true", help="push the rows' gradients in step(), not in backward()")
    add("--prefetch", type=int, help="steps to look ahead (default: as many as the job needs)")
    # Off by default, since it needs a folder. Give one for a run that must resume. Gain not measured. No
    # journal entry.
    add("--checkpoints", type=Path, help="save in this folder, and resume from it")
    add("--tables-url", help="where servers save the rows, never pruned (default: inside that folder)")
    add("--save-every", type=int, default=1000, help="steps between saves of all (default: %(default)s)")
    add("--save-dense-every", type=int, default=50, help="and of the dense state (default: %(default)s)")
    add(
        "--on-restart",
        choices=["skip ahead", "roll back", "keep going"],
        default="skip ahead",
        help="the table",
    )
    add("--timeout", type=float, default=60, help="seconds to wait for the cluster (default: %(default)s)")
    add("--host-timeout", type=float, help="and for a silent host (default: the same)")
    add("--report", type=Path, help="write the scores and the counts of every rank and host here, as JSON")
    options = parser.parse_args(arguments)
    if not options.data and not importlib.util.find_spec("embank_bench"):
        parser.error("pass --data. Generated clicks need `make setup` in a clone of the repository")
    if options.data and has_bags(options):
        parser.error("--workload is for generated data, and cannot go with --data")
    if re.match(r"\w+:/", str(options.checkpoints)):
        parser.error("--checkpoints must be a folder. To keep the rows at a URL, add --tables-url")
    if options.follow and not any(it.is_dir() for it in options.data or ()):
        parser.error("--follow needs a folder as --data")
    if options.publish_every and not options.publish:
        parser.error("--publish-every needs --publish")
    if options.steps is None and options.seconds is None and options.data is None:
        options.steps = 1000
    return options


def train(options: argparse.Namespace, device: torch.device) -> dict[str, Any] | None:
    """Runs one rank of an initialised process group. Rank 0 returns the report."""
    with connect(options) as client:
        table = open_table(client, options)
        embedding = (
            embank.torch.EmbeddingBag(table, mode="mean")
            if has_bags(options)
            else embank.torch.Embedding(table)
        )
        model = make_model(options, Bags(embedding) if has_bags(options) else embedding).to(device)
        dense = torch.optim.Adam(model.parameters(), lr=options.dense_lr, fused=True)
        sparse = embank.torch.Optimizer(
            model, in_backward=not options.no_overlap, host_timeout=options.host_timeout
        )
        parallel = distribute(options, model)

        days = None
        if options.data:
            days = Days(options.data, options.batch, dist.get_rank(), gather, options.accept_new_ids)
        state: dict[str, Any] = {"model": model, "dense": dense, "sparse": sparse}
        inputs = {embedding: lambda batch: batch.ids}
        if days:  # Its place goes into every save.
            state["days"] = embank.torch.prefetch(days, inputs, depth=options.prefetch)
        step = resume(options, state, table)
        for optimizer, lr in (dense, options.dense_lr), (sparse, options.lr):  # A save has its own rates.
            for group in optimizer.param_groups:
                group["lr"] = lr
        progress = Progress(options, step, device)
        jobs: dict[
            embank.Job, embank.JobStats
        ] = {}  # Those in windows. Each save of the rows begins another.

        def passes() -> Iterator[Iterable[clicks.Clicks]]:
            if not days:
                generated = training_data(options, dist.get_rank(), first_step=step)
                yield embank.torch.prefetch(generated, inputs, depth=options.prefetch)
            may_wait = progress.may_wait if options.follow else None
            while days and progress.goes_on(step) and days.open_next(may_wait):
                save(options, state, step, tables=False)  # So a restart knows how the lost steps were dealt.
                yield state["days"]

        for batches in passes():
            for batch in batches:
                loss = loss_of(parallel, batch, device)
                dense.zero_grad()
                loss.backward()
                dense.step()
                sparse.step()

                step += 1
                if sparse.job and (stats := sparse.job.stats()).stride:
                    jobs[sparse.job] = stats
                if options.publish_every and step % options.publish_every == 0:
                    embank.torch.publish(options.publish, model, dtype=options.publish_dtype, wait=False)
                if step % options.save_every == 0:
                    save(options, state, step)
                elif step % options.save_dense_every == 0 and options.on_restart != "roll back":
                    save(options, state, step, tables=False)
                progress.advance(len(batch.labels), loss)
                if not progress.goes_on(step):
                    break
            sparse.drain()
            if options.publish:  # Before the save, so that no restart leaves a day without its version.
                embank.torch.publish(options.publish, model, dtype=options.publish_dtype)
            if days or step % options.save_every:
                save(options, state, step)

        # The ranks that share a cache all see its counts, so only the first of them reports those.
        is_first_of_host = sparse.job is None or sparse.job.trainer == 0
        counts = progress.finish(), dataclasses.asdict(table.stats()) if is_first_of_host else None
        gathered = gather(counts)
        if dist.get_rank() != 0:
            return None
        heldout = list(heldout_data(options))
        scores = evaluate(model, heldout, device)._asdict() if heldout else {}
        ranks, hosts = zip(*gathered, strict=True)
        windows = {
            "stride": max((it.stride for it in jobs.values()), default=0),
            "steps_in_windows": sum(it.steps_in_windows for it in jobs.values()),
        }
        return {"steps": step, "ranks": ranks, "hosts": [it for it in hosts if it]} | windows | scores


def has_bags(options: argparse.Namespace) -> bool:
    return len(clicks.WORKLOADS[options.workload]) > 1


def make_model(options: argparse.Namespace, embedding: nn.Module) -> nn.Module:
    torch.manual_seed(options.seed)
    return MODELS[options.model](embedding, options.dim, clicks.WORKLOADS[options.workload][0])


def distribute(options: argparse.Namespace, model: nn.Module) -> nn.Module:
    """With the rows out of the all-reduce, that is most of what a rank sends, so it pays to halve it."""
    ddp = nn.parallel.DistributedDataParallel
    # The models' buffers never change, so DDP need not send them. PyTorch has renamed that option.
    is_renamed = "forward_sync_buffers" in inspect.signature(ddp).parameters
    no_buffers: dict[str, Any] = {"forward_sync_buffers" if is_renamed else "broadcast_buffers": False}
    # Otherwise DDP rearranges its buckets after a restart's first step, which changes the order of its sums.
    keeps_buckets = bool(options.checkpoints) and dist.get_world_size() > 2
    # Without device_ids DDP leaves the inputs where they are, and ids belong on the CPU.
    parallel = ddp(model, gradient_as_bucket_view=True, find_unused_parameters=keeps_buckets, **no_buffers)
    if options.all_reduce == "f16" and dist.get_world_size() > 1:
        parallel.register_comm_hook(None, fp16_compress_hook)
    return parallel


def loss_of(model: nn.Module, batch: clicks.Clicks, device: torch.device) -> torch.Tensor:
    logits = model(batch.numbers.to(device, non_blocking=True), batch.ids)
    if not len(logits):  # This rank's share of the day was one sample short of the others'.
        return logits.sum()
    return nn.functional.binary_cross_entropy_with_logits(logits, batch.labels.to(device, non_blocking=True))


def connect(options: argparse.Namespace) -> embank.Client:
    cache = embank.CacheConfig(
        options.cache_bytes, options.wire, shared=False if options.no_sharing else None
    )
    return embank.connect(options.address, timeout=options.timeout, cache=cache)


def open_table(client: embank.Client, options: argparse.Namespace) -> embank.Table:
    named = {it: vars(options)[it] for it in ("slack", "stride") if vars(options)[it] is not None}
    return client.table(
        options.table,
        dim=options.dim,
        optimizer=embank.RowwiseAdagrad(lr=options.lr),
        init=embank.Uniform(-0.01, 0.01, seed=options.seed),
        staleness=embank.Staleness(**named) if named else None,
    )


def training_data(options: argparse.Namespace, rank: int, *, first_step: int = 0) -> Iterator[clicks.Clicks]:
    """Generated clicks, whose place is simply the step."""
    batches = clicks.generate(options.batch, seed=options.seed, rank=rank, workload=options.workload)
    return islice(batches, first_step, options.steps)


def gather(value: Any) -> list[Any]:
    values: list[Any] = [None] * dist.get_world_size()
    dist.all_gather_object(values, value)
    return values


def heldout_data(options: argparse.Namespace) -> Iterator[clicks.Clicks]:
    if options.data:
        batches = clicks.read(options.heldout or [], HELDOUT_BATCH)
    else:
        batches = clicks.generate(HELDOUT_BATCH, seed=options.seed, rank=None, workload=options.workload)
    return islice(batches, math.ceil(options.heldout_samples / HELDOUT_BATCH))


def save(options: argparse.Namespace, state: dict[str, Any], step: int, tables: bool = True) -> None:
    if options.checkpoints:
        place = {"step": step, "ranks": dist.get_world_size()}
        embank.torch.save(options.checkpoints, state | place, tables=tables, tables_url=options.tables_url)


def resume(options: argparse.Namespace, state: dict[str, Any], table: embank.Table) -> int:
    """Returns the number of steps that are done already."""
    if not options.checkpoints:
        return 0
    # The loader skips in place of `prefetch`, since the ranks and their batches may have changed.
    saved = embank.torch.resume(
        options.checkpoints, state, tables=options.on_restart, trains=[options.table], skips=[]
    )
    if saved is None:
        if (steps := table.client.moments([table.name])[0].steps) and not options.accept_trained_rows:
            sys.exit(
                f"error: {options.checkpoints} holds no save, but the table {table.name!r} has taken "
                f"{steps} steps. If the job has run before, give it that folder again. Otherwise name "
                "another --table, or pass --accept-trained-rows to train new dense weights on those rows"
            )
        save(options, state, 0)  # So that a crash before the first save can be rolled back too.
        return 0
    # Rows that were not rolled back have seen the labels of the steps since the save. Training on those
    # again would teach the dense model to trust the rows too much.
    step, ranks = saved["step"] + saved.steps_ahead, saved.get("ranks", dist.get_world_size())
    if "days" in state:
        state["days"].pass_over(saved.steps_ahead, ranks)
    if saved.steps_ahead or (ranks != dist.get_world_size() and options.on_restart != "roll back"):
        has_skipped_a_save = step // options.save_every > saved["step"] // options.save_every
        save(options, state, step, tables=has_skipped_a_save)  # The next restart counts from here.
    if dist.get_rank() == 0:
        print(f"resumed at step {step}", file=sys.stderr)
    return step


class Progress:
    """Times the steps, draws the bar, and makes all ranks stop at the same step."""

    REPORT_EVERY = 16

    def __init__(self, options: argparse.Namespace, step: int, device: torch.device) -> None:
        self.limit, self.last_step, self.device = options.seconds, options.steps, device
        self.is_time_up = False
        self.steps = self.samples = 0
        self.longest_step = 0.0
        self.laps: list[tuple[int, float]] = []
        self.began = self.last = time.monotonic()
        self.bar = tqdm(
            total=self.limit or options.steps,
            initial=0 if self.limit else step,
            disable=dist.get_rank() != 0,
            mininterval=0.1 if sys.stderr.isatty() else 5,
            bar_format="{l_bar}{bar}| {elapsed}<{remaining}{postfix}" if self.limit else None,
        )

    def goes_on(self, step: int) -> bool:
        return not self.is_time_up and (self.last_step is None or step < self.last_step)

    def may_wait(self) -> bool:
        """For another day. That is no part of a step."""
        self.last = time.monotonic()
        return self.limit is None or max(gather(self.last - self.began)) < self.limit

    def advance(self, samples: int, loss: torch.Tensor) -> None:
        now = time.monotonic()
        if self.steps:  # The first step pays for PyTorch's lazy set-up.
            self.longest_step = max(self.longest_step, now - self.last)
        self.steps, self.samples, self.last = self.steps + 1, self.samples + samples, now
        if self.steps % self.REPORT_EVERY:
            return
        totals = torch.tensor([loss.item(), now - self.began], device=self.device)
        dist.all_reduce(totals)
        mean_loss, seconds = (totals / dist.get_world_size()).tolist()
        self.laps.append((self.steps, seconds))
        speed = self.samples * dist.get_world_size() / seconds
        self.bar.set_postfix_str(f"loss {mean_loss:.4f}, {speed:,.0f} samples/s", refresh=False)
        self.bar.update(min(seconds, self.limit) - self.bar.n if self.limit else self.REPORT_EVERY)
        self.is_time_up = self.limit is not None and seconds >= self.limit

    def finish(self) -> dict[str, Any]:
        if not self.limit:
            self.bar.update(self.steps % self.REPORT_EVERY)
        self.bar.close()
        seconds = time.monotonic() - self.began
        return {
            "samples": self.samples,
            "seconds": seconds,
            "longest_step": self.longest_step,
            "laps": self.laps,
        }


def main() -> None:
    options = parse()
    # On a notice, leaving the client's `with` block delivers the gradients that this host holds.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    device = torch.device(options.device)
    if options.device == "cuda":
        torch.cuda.set_device(int(os.environ.get("LOCAL_RANK", 0)))
    process_group.join("nccl" if options.device == "cuda" else "gloo")
    try:
        # A day's end is checked when it is opened, which a finished one never is.
        clicks.check([it for it in options.data or [] if not it.is_dir()], with_ends=False)
        clicks.check(options.heldout or [])
        report = train(options, device)
    except (clicks.BadData, embank.Error) as error:
        sys.exit(f"error: {error}")
    if report and options.report:
        options.report.write_text(json.dumps(report, indent=2))
    elif report and "auc" in report:
        print(f"held-out AUC {report['auc']:.4f}, log loss {report['log_loss']:.5f}")
    dist.destroy_process_group()


if __name__ == "__main__":
    process_group.run(main)
