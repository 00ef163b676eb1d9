"""Trains a click model on hosts that come and go. torchft chooses the members, and nobody restarts.

    pip install torchft==0.2.0 "opentelemetry-sdk<1.46"
    embank up --servers 4 --shards 8 --data /tmp/cluster     # prints "ready HOST:PORT"
    torchft_lighthouse --bind 127.0.0.1:29510 --min_replicas 1 \\
        --join_timeout_ms 5000 --heartbeat_timeout_ms 1000
    TORCHFT_LIGHTHOUSE=http://127.0.0.1:29510 torchrun --standalone --nproc-per-node 2 \\
        examples/with_torchft.py HOST:PORT --replica 0 --loopback

Run the last command once for each host, with a number of its own, at any time. Kill any of them, or send it
SIGTERM, and the others go on. On several machines, leave out --loopback, and bind the lighthouse to match.
"""

import argparse
import os
import signal
import socket
from collections.abc import Iterator, Sequence
from datetime import timedelta
from itertools import islice
from typing import Any

import clicks
import process_group
import torch
import torch.distributed as dist
import torchft
from models import DeepFM
from scores import evaluate
from torch import nn
from torchft.checkpointing.pg_transport import PGTransport
from torchft.coordination import ManagerServer

import embank
import embank.torch

CPU = torch.device("cpu")


def parse(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("address", help="the cluster's coordinator, HOST:PORT")
    add("--replica", type=int, required=True, help="picks this host's data; give a restarted host a new one")
    add("--batches", type=int, default=4000, help="stop once the hosts have taken so many steps together")
    add("--batch", type=int, default=256, help="samples a step on each rank (default: %(default)s)")
    add("--timeout", type=float, default=5, help="seconds to wait for a lost host (default: %(default)s)")
    add("--table", default="clicks", help="its name on the cluster (default: %(default)s)")
    add("--loopback", action="store_true", help="all hosts are on this machine, so listen only on that")
    return parser.parse_args(arguments)


def make_manager(replica: int, timeout: float, hostname: str, **options: Any) -> torchft.Manager:
    """This process group becomes one replica group. Gloo carries the gradients and heals new replicas."""
    if hostname.startswith("127."):
        # torchft has no setting for the address that its manager listens on.
        torchft.manager.ManagerServer = lambda **it: ManagerServer(**it | {"bind": f"{hostname}:0"})
    store, ports = None, [0]
    if dist.get_rank() == 0:  # torchrun's own store would outlive a restart, with the old manager's address.
        listener = socket.create_server((hostname, 0))
        ports = [listener.getsockname()[1]]
        store = dist.TCPStore(
            hostname, ports[0], is_master=True, wait_for_workers=False, master_listen_fd=listener.detach()
        )
    dist.broadcast_object_list(ports)
    patience = timedelta(seconds=timeout)
    group = torchft.ProcessGroupGloo(patience)
    options.setdefault("quorum_retries", 100)  # Or a restart of the lighthouse would end every host.
    manager = torchft.Manager(
        group,
        load_state_dict=None,  # embank's optimizer registers the model and itself.
        state_dict=None,
        min_replica_size=1,
        rank=dist.get_rank(),
        world_size=dist.get_world_size(),
        hostname=hostname,
        store_addr=hostname,
        store_port=ports[0],
        replica_id=f"host{replica}",
        checkpoint_transport=PGTransport(group, patience, CPU),
        **options,
    )
    manager.own_store = store
    return manager


def distribute(model: nn.Module, manager: torchft.Manager) -> nn.Module:
    """Averages the dense gradients over this host's ranks, and then over the hosts that take part."""

    def average(_: None, bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
        gradients = bucket.buffer()
        dist.all_reduce(gradients.div_(dist.get_world_size()))
        manager.allreduce(gradients).wait()
        done = torch.futures.Future[torch.Tensor]()
        done.set_result(gradients)
        return done

    # With this option DDP never rearranges its buckets, so a new host's match the others'.
    parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
    parallel.register_comm_hook(None, average)
    return parallel


def open_table(client: embank.Client, name: str, dim: int = 16) -> embank.Table:
    optimizer, init = embank.RowwiseAdagrad(lr=0.05), embank.Uniform(-0.01, 0.01, seed=0)
    return client.table(name, dim=dim, optimizer=optimizer, init=init)


def until_notice(batches: Iterator[clicks.Clicks]) -> Iterator[clicks.Clicks]:
    """Ends at SIGTERM, at the same batch on all of this host's ranks."""
    has_notice = torch.zeros(1)
    signal.signal(signal.SIGTERM, lambda *_: has_notice.fill_(1))
    for batch in batches:
        dist.all_reduce(on_any_rank := has_notice.clone())
        if on_any_rank:
            return
        yield batch


def train(options: argparse.Namespace, manager: torchft.Manager) -> None:
    with embank.connect(options.address) as client:
        torch.manual_seed(0)
        table = open_table(client, options.table)
        model = DeepFM(embank.torch.Embedding(table), table.dim)
        dense = torch.optim.Adam(model.parameters(), lr=1e-3)
        optimizer = embank.torch.Optimizer(
            model, dense=dense, members=manager, host_timeout=options.timeout, average=True
        )
        parallel = distribute(model, manager)
        data = clicks.generate(options.batch, seed=0, rank=options.replica * 64 + dist.get_rank())
        hosts = 0
        for batch in embank.torch.prefetch(until_notice(data), model):
            optimizer.zero_grad()  # Asks torchft who takes part in this step.
            logits = parallel(batch.numbers, batch.ids)
            nn.functional.binary_cross_entropy_with_logits(logits, batch.labels).backward()
            optimizer.step()  # Moves the dense weights and the rows only if torchft commits the step.
            if hosts != (hosts := manager.num_participants()) and dist.get_rank() == 0:
                print(f"step {manager.current_step()}: {hosts} hosts", flush=True)
            if manager.batches_committed() >= options.batches:
                break
        optimizer.drain()
        if manager.batches_committed() >= options.batches and dist.get_rank() == 0:
            scores = evaluate(model, islice(clicks.generate(8192, seed=0, rank=None), 8), CPU)
            print(f"held-out AUC {scores.auc:.4f}, log loss {scores.log_loss:.5f}")


def main() -> None:
    options = parse()
    if options.loopback:
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    process_group.join("gloo")
    hostname = "127.0.0.1" if options.loopback else socket.gethostname()
    manager = make_manager(options.replica, options.timeout, hostname)
    try:
        train(options, manager)
    finally:
        manager.shutdown(wait=False)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
