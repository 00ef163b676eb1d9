"""The rival: a table that is sharded by row over the trainers, which exchange rows by all-to-all.

It needs no servers, and nothing in it is stale: a row's owner sums all gradients of a step, and takes one
step of row-wise Adagrad. It gets each cheap trick that embank has:

- Every hop removes duplicates. In two hops, first within a host and then across hosts, a row crosses a
  host's link once for all of that host's ranks. One hop is quicker where bytes are cheap.
- Ids travel one batch ahead, while the model computes.
- Gradients leave as soon as `backward()` has them, and the next batch's rows follow at once, so both travel
  during the dense all-reduce.

It also gets two things for nothing. Its ids are renumbered from 0 beforehand, and its table is allocated
before the first step. It keeps no second copy and no log.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from all_reduce import host_and_rail
from torch import Tensor, nn

EPS = 1e-10
# How a matrix of rows is encoded and decoded. An 8-bit row carries a scale and an offset, in 8 more bytes.
WIRES = {
    "f32": (lambda rows: rows, lambda rows: rows),
    "int8": (torch.ops.quantized.embedding_bag_byte_prepack, torch.ops.quantized.embedding_bag_byte_unpack),
}


class Hop(NamedTuple):
    """One exchange. The group's members answer in turn for ranges of `span` rows."""

    span: int
    rows_group: dist.ProcessGroup
    ids_group: dist.ProcessGroup  # Another thread uses it, so it cannot be the same group.


class Leg(NamedTuple):
    """What one batch moves over one hop."""

    asked: list[int]  # How many rows this rank wants from each member.
    owed: list[int]  # How many rows each member wants from this rank.
    inverse: Tensor  # Where each owed row is among the distinct ones.
    distinct: int


class Route(NamedTuple):
    """All about a step that follows from its ids."""

    inverse: Tensor  # Where each of the batch's ids is among its distinct ones.
    legs: list[Leg]
    slots: Tensor  # The rows of this rank's shard that anyone uses.


class AllToAll(nn.Module):
    """One rank's shard of a table that starts as `weights`, whose length is a multiple of the ranks."""

    def __init__(self, job, weights, wire, hops):
        super().__init__()
        self.job, self.wire = job, wire
        rank, self.share = dist.get_rank(), len(weights) // job.all_ranks
        if hops == 1:
            self.hops, shard = [Hop(self.share, dist.new_group(), dist.new_group())], rank
        else:
            spans = self.share * job.hosts, self.share
            self.hops = list(map(Hop, spans, host_and_rail(job.ranks), host_and_rail(job.ranks)))
            shard = rank % job.ranks * job.hosts + rank // job.ranks
        self.weights = torch.tensor(weights[shard * self.share :][: self.share])
        self.squares = torch.zeros(self.share)
        self.router, self.mover = ThreadPoolExecutor(1), ThreadPoolExecutor(1)

    def batches(self, batches):
        self.moved = self.mover.submit(self.pull, self.route(batches[0]), self.wire)
        for batch, following in zip(batches, [*batches[1:], None], strict=True):
            self.next_route = None if following is None else self.router.submit(self.route, following)
            yield batch
        self.moved.result()

    def forward(self, _ids):
        route, owned, rows = self.moved.result()

        def push_and_pull(gradients, next_route):
            self.push(route, owned, gradients)
            return next_route and self.pull(next_route.result(), self.wire)

        def on_gradients(gradients):
            self.moved = self.mover.submit(push_and_pull, gradients, self.next_route)

        rows.requires_grad_().register_hook(on_gradients)
        return expand(rows, route.inverse)

    def read(self, ids):
        route, _, rows = self.pull(self.route(ids), "f32")
        return expand(rows, route.inverse)

    def route(self, ids):
        wanted, batch_inverse = unique(ids)
        legs = []
        for hop in self.hops:
            members = hop.ids_group.size()
            asked = torch.bincount(wanted // hop.span % members, minlength=members)
            owed = exchange(asked, [1] * members, [1] * members, hop.ids_group)
            asked, owed = asked.tolist(), owed.tolist()
            wanted, inverse = unique(exchange(wanted, asked, owed, hop.ids_group))
            legs.append(Leg(asked, owed, inverse, len(wanted)))
        return Route(batch_inverse, legs, wanted.long() % self.share)

    def pull(self, route, wire):
        """Returns the route, the rows that this rank has sent out, and its own batch's distinct rows."""
        encode, decode = WIRES[wire]
        owned = self.weights.index_select(0, route.slots)
        rows = encode(owned)
        for hop, leg in zip(self.hops[::-1], route.legs[::-1], strict=True):
            rows = exchange(rows.index_select(0, leg.inverse), leg.owed, leg.asked, hop.rows_group)
        return route, owned, decode(rows)

    def push(self, route, owned, gradients):
        job, (encode, decode) = self.job, WIRES[self.wire]
        # The 8-bit format is coarse for tiny values, so the gradient of the summed loss travels.
        gradients, samples = gradients * job.batch, job.batch * job.all_ranks
        for hop, leg in zip(self.hops, route.legs, strict=True):
            arrived = decode(exchange(encode(gradients), leg.asked, leg.owed, hop.rows_group))
            gradients = torch.zeros(leg.distinct, job.dim).index_add_(0, leg.inverse, arrived)
        squares = self.squares[route.slots] + (gradients.norm(dim=1) / samples).square() / job.dim
        self.squares[route.slots] = squares
        rates = -job.lr / samples / (squares.sqrt() + EPS)
        self.weights.index_copy_(0, route.slots, owned.addcmul_(gradients, rates.unsqueeze(1)))


def expand(rows, inverse):
    """A vector for each sample and field. If `inverse` has a third axis, that is a bag's, and is averaged."""
    if inverse.dim() == 2:
        return rows.index_select(0, inverse.flatten()).view(*inverse.shape, -1)
    return nn.functional.embedding_bag(inverse.flatten(0, 1), rows).view(*inverse.shape[:2], -1)


def exchange(rows, sent, received, group):
    result = rows.new_empty(sum(received), *rows.shape[1:])
    dist.all_to_all_single(result, rows, received, sent, group=group)
    return result


def unique(ids):
    """NumPy's is several times as quick as PyTorch's on a CPU."""
    distinct, inverse = np.unique(ids.numpy(), return_inverse=True)
    return torch.from_numpy(distinct), torch.from_numpy(inverse).view(ids.shape)
