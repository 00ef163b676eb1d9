"""The rival: a table that is sharded by row over the trainers, which exchange rows by all-to-all.

It needs no servers, and nothing in it is stale: a row's owner sums all gradients of a step, and takes one
step of row-wise Adagrad. It gets each cheap trick that embank has:

- Every hop removes duplicates. In two hops, first within a host and then across hosts, a row crosses a
  host's link once for all of that host's ranks. One hop is quicker where bytes are cheap.
- Ids travel one batch ahead, while the model computes.
- Gradients leave as soon as `backward()` has them, and the next batch's rows follow at once, so both travel
  during the dense all-reduce.
- Tables of one width are one table, with one kernel, and all widths share each exchange.

It also gets two things for nothing. Its ids are renumbered from 0 beforehand, and its table is allocated
before the first step. It keeps no second copy and no log.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import torch
import torch.distributed as dist
from all_reduce import host_and_rail
from lookups import Pooled, Singles, lookup_of
from torch import Tensor, nn

EPS = 1e-10
# How a matrix of rows is encoded and decoded. An 8-bit row carries a scale and an offset, in 8 more bytes.
WIRES = {
    "f32": (lambda rows: rows, lambda rows: rows),
    "int8": (torch.ops.quantized.embedding_bag_byte_prepack, torch.ops.quantized.embedding_bag_byte_unpack),
}


class Hop(NamedTuple):
    """One exchange. The group's members answer in turn for so many `shards` each."""

    shards: int
    rows_group: dist.ProcessGroup
    ids_group: dist.ProcessGroup  # Another thread uses it, so it cannot be the same group.


class Leg(NamedTuple):
    """What one batch moves over one hop. Each list has an item for each width."""

    asked: list[list[int]]  # How many rows this rank wants from each member.
    owed: list[list[int]]  # How many rows each member wants from this rank.
    lookups: list[Singles]  # Where each owed row is among the distinct ones.


class Route(NamedTuple):
    """All about a step that follows from its ids."""

    lookups: list[Singles | Pooled]  # Where each of the batch's ids is among its distinct ones.
    legs: list[Leg]
    slots: list[Tensor]  # The rows of this rank's shard that anyone uses.


class AllToAll(nn.Module):
    """One rank's shard of a table of each width. These start as `weights`, which divide by the ranks.

    A batch is a tensor of ids by sample and field, or else has ids and the lengths of bags for each width.
    """

    def __init__(self, job, weights, wire, hops):
        super().__init__()
        self.job, self.wire = job, wire
        rank, self.shares = dist.get_rank(), [len(it) // job.all_ranks for it in weights]
        if hops == 1:
            self.hops, shard = [Hop(1, dist.new_group(), dist.new_group())], rank
        else:
            self.hops = list(map(Hop, (job.hosts, 1), host_and_rail(job.ranks), host_and_rail(job.ranks)))
            shard = shard_of(job, rank)
        self.weights = [torch.tensor(it.reshape(job.all_ranks, -1, it.shape[1])[shard]) for it in weights]
        self.squares = [torch.zeros(share) for share in self.shares]
        self.router, self.mover = ThreadPoolExecutor(1), ThreadPoolExecutor(1)

    def batches(self, batches):
        self.moved = self.mover.submit(self.pull, self.route(batches[0]), self.wire)
        for batch, following in zip(batches, [*batches[1:], None], strict=True):
            self.next_route = None if following is None else self.router.submit(self.route, following)
            yield batch
        self.moved.result()

    def forward(self, batch):
        route, owned, rows = self.moved.result()

        def push_and_pull(gradients, next_route):
            self.push(route, owned, gradients)
            return next_route and self.pull(next_route.result(), self.wire)

        def on_gradients(gradients):
            self.moved = self.mover.submit(push_and_pull, self.sum_by_row(route, gradients), self.next_route)

        vectors = self.expand(batch, route, rows).requires_grad_()
        vectors.register_hook(on_gradients)
        return vectors

    def read(self, batch):
        route, _, rows = self.pull(self.route(batch), "f32")
        return self.expand(batch, route, rows)

    def expand(self, batch, route, rows):
        vectors = [lookup.expand(its) for lookup, its in zip(route.lookups, rows, strict=True)]
        if isinstance(batch, Tensor):
            return vectors[0].view(*batch.shape[:2], -1)
        self.columns = [it.numel() // self.job.batch for it in vectors]
        return torch.cat([it.view(self.job.batch, -1) for it in vectors], dim=1)

    def sum_by_row(self, route, gradients):
        parts = [gradients] if len(self.weights) == 1 else gradients.split(self.columns, dim=1)
        return [
            lookup.sum_by_row(part.reshape(-1, weights.shape[1]))
            for lookup, part, weights in zip(route.lookups, parts, self.weights, strict=True)
        ]

    def route(self, batch):
        lookups = [lookup_of(batch)] if isinstance(batch, Tensor) else [Pooled(*it) for it in batch]
        wanted, legs = [it.distinct for it in lookups], []
        for hop in self.hops:
            members = hop.ids_group.size()
            owners = (
                ids // (share * hop.shards) % members for ids, share in zip(wanted, self.shares, strict=True)
            )
            asked, ones = torch.stack([it.bincount(minlength=members) for it in owners], 1), [1] * members
            asked, owed = asked.T.tolist(), exchange(asked, ones, ones, hop.ids_group).T.tolist()
            legs.append(
                Leg(asked, owed, list(map(Singles, exchange_all(wanted, asked, owed, hop.ids_group))))
            )
            wanted = [it.distinct for it in legs[-1].lookups]
        return Route(
            lookups, legs, [ids.long() % share for ids, share in zip(wanted, self.shares, strict=True)]
        )

    def pull(self, route, wire):
        """Returns the route, the rows that this rank has sent out, and its own batch's distinct rows."""
        encode, decode = WIRES[wire]
        owned = [it.index_select(0, slots) for it, slots in zip(self.weights, route.slots, strict=True)]
        rows = list(map(encode, owned))
        for hop, leg in zip(self.hops[::-1], route.legs[::-1], strict=True):
            rows = exchange_all(
                list(map(Singles.expand, leg.lookups, rows)), leg.owed, leg.asked, hop.rows_group
            )
        return route, owned, list(map(decode, rows))

    def push(self, route, owned, gradients):
        job, (encode, decode) = self.job, WIRES[self.wire]
        # The 8-bit format is coarse for tiny values, so the gradient of the summed loss travels.
        gradients, samples = [it * job.batch for it in gradients], job.batch * job.all_ranks
        for hop, leg in zip(self.hops, route.legs, strict=True):
            arrived = exchange_all(list(map(encode, gradients)), leg.asked, leg.owed, hop.rows_group)
            gradients = list(map(Singles.sum_by_row, leg.lookups, map(decode, arrived)))
        for width, (slots, sums) in enumerate(zip(route.slots, gradients, strict=True)):
            squares = self.squares[width][slots] + (sums.norm(dim=1) / samples).square() / sums.shape[1]
            self.squares[width][slots] = squares
            rates = -job.lr / samples / (squares.sqrt() + EPS)
            self.weights[width].index_copy_(0, slots, owned[width].addcmul_(sums, rates.unsqueeze(1)))


def shard_of(job, rank):
    """The shard that a rank holds if rows take two hops."""
    return rank % job.ranks * job.hosts + rank // job.ranks


def exchange(rows, sent, received, group):
    result = rows.new_empty(sum(received), *rows.shape[1:])
    dist.all_to_all_single(result, rows, received, sent, group=group)
    return result


def exchange_all(parts, sent, received, group):
    """One exchange for the rows of all widths."""
    if len(parts) == 1:
        return [exchange(parts[0], sent[0], received[0], group)]
    widths = torch.tensor([it.shape[1:].numel() for it in parts])
    sizes_out, sizes_in = (torch.tensor(it).T * widths for it in (sent, received))  # By member and width.
    by_member = zip(*(it.split(counts) for it, counts in zip(parts, sent, strict=True)), strict=True)
    packed = torch.cat([it.flatten() for pieces in by_member for it in pieces])
    arrived = exchange(packed, sizes_out.sum(1).tolist(), sizes_in.sum(1).tolist(), group)
    pieces = arrived.split(sizes_in.flatten().tolist())
    return [torch.cat(pieces[at :: len(parts)]).view(-1, *it.shape[1:]) for at, it in enumerate(parts)]
