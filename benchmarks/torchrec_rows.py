"""The real TorchRec on the scoreboard: as a rival in two forms, and with its tables on embank.

Its rows travel in 32 bits, or in the 8 bits of `all_to_all.py`. Its own 8-bit codec takes a ninth more bytes.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch
import torch.distributed as dist
import torchrec
from all_to_all import EPS, WIRES, AllToAll, Route
from fbgemm_gpu.split_embedding_configs import EmbOptimType
from lookups import Pooled, lookup_of
from torch import Tensor, nn
from torchrec.distributed import ShardingEnv, sharding_plan
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import CommOp, NoOpQuantizedCommCodec, QuantizedCommCodecs

import embank

CPU, META = torch.device("cpu"), torch.device("meta")


class Tuned(AllToAll):
    """With the tricks of `all_to_all.py` in one hop, which a script can add around TorchRec's modules.

    The tables of each width are one, sharded by row. A rank asks only for its distinct ids, a batch ahead.
    Gradients and the next rows travel during the dense all-reduce.
    """

    def __init__(self, job, wire):
        nn.Module.__init__(self)
        self.job, self.wire, self.sharded, self.ids_group = job, wire, [], dist.new_group()
        self.router, self.mover = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self.weights = job.weights()
        for weights in self.weights:
            config = torchrec.EmbeddingConfig(*weights.shape, "rows", init_fn=lambda _: None)
            whole = torchrec.EmbeddingCollection([config], META)
            sharder = EmbeddingCollectionSharder(fused_settings(job), codecs(job, wire, weights.shape[1]))
            plan = {"rows": sharding_plan.row_wise(compute_kernel="fused")}
            self.sharded.append(shard(job, whole, sharder, plan, lambda _, weights=weights: weights))

    def route(self, batch):
        lookups, legs = [lookup_of(batch)] if isinstance(batch, Tensor) else [Pooled(*it) for it in batch], []
        for sharded, lookup in zip(self.sharded, lookups, strict=True):
            ids, context = lookup.distinct, sharded.create_context()
            features = torchrec.KeyedJaggedTensor(["rows"], ids, lengths=torch.tensor([len(ids)]))
            legs.append((context, sharded.input_dist(context, features).wait().wait()))
            sharded._input_dists[0]._dist._pg = self.ids_group  # From now on another thread calls this.
        return Route(lookups, legs, [])

    def pull(self, route, _wire):
        sent = [it.compute_and_output_dist(*leg) for it, leg in zip(self.sharded, route.legs, strict=True)]
        rows = [it.wait()["rows"].values() for it in sent]
        return route, rows, [it.detach() for it in rows]

    def push(self, _route, rows, gradients):
        torch.autograd.backward(rows, gradients)


class Pipelined(nn.Module):
    """Calls a sharded `EmbeddingBagCollection` in the order in which `TrainPipelineSparseDist` does."""

    def __init__(self, sharded, features_of, batches):
        super().__init__()
        self.sharded = [sharded]  # In a list, so that DDP does not take the shards for weights of its own.
        self.features_of, self.loaded = features_of, list(map(features_of, batches))

    def batches(self, batches):
        moved = (it.to(CPU) for it in self.loaded[: len(batches)])
        self.following, later = self.send(next(moved)), next(moved, None)
        self.receive()
        for batch in batches:
            self.following, later = later and self.send(later), next(moved, None)
            yield batch

    def send(self, features):
        context = self.sharded[0].create_context()
        return context, self.sharded[0].input_dist(context, features)

    def receive(self):
        self.sent = self.following and (self.following[0], self.following[1].wait())

    def forward(self, batch):
        context, features = self.sent
        rows = self.sharded[0].compute_and_output_dist(context, features.wait()).wait().values()
        self.receive()
        return rows.view(*batch.shape[:2], -1) if isinstance(batch, Tensor) else rows

    def read(self, batch):
        self.following = self.send(self.features_of(batch))
        self.receive()
        self.following = None
        return self(batch)


def usual(job, wire, batches):
    """A table for each field, sharded by table. No two fields may share an id."""
    weights, numbers = job.weights()[0], job.load("numbers")
    field_of = np.full(len(weights), -1, np.int8)
    field_of[numbers] = np.arange(numbers.shape[-1])
    members = {f"field{it}": np.flatnonzero(field_of == it) for it in range(numbers.shape[-1])}
    index_in_table = torch.zeros(len(weights), dtype=torch.int32)
    for rows in members.values():
        index_in_table[rows] = torch.arange(len(rows), dtype=torch.int32)
    tables = [torchrec.EmbeddingBagConfig(len(rows), job.dim, name) for name, rows in members.items()]
    # In runs for each rank, since TorchRec returns the fields in the order of their owners.
    owners = (at * job.all_ranks // len(members) for at in range(len(members)))
    plan = {name: sharding_plan.table_wise(next(owners), compute_kernel="fused") for name in members}
    sharder = EmbeddingBagCollectionSharder(fused_settings(job), codecs(job, wire, job.dim))
    whole = torchrec.EmbeddingBagCollection(tables, device=META)
    sharded = shard(job, whole, sharder, plan, lambda name: weights[members[name]])
    return Pipelined(sharded, lambda ids: by_field(index_in_table[ids]), batches)


class OnEmbank(Pipelined):
    """`embank.torchrec`, on the very tables of `direct`, which is the contender of `embank.torch`."""

    def __init__(self, job, direct, batches):
        def features_of(it):
            return (
                torchrec.KeyedJaggedTensor(it.names, it.ids, lengths=it.bag_lengths)
                if job.is_ragged
                else by_field(it)
            )

        pooling = torchrec.PoolingType["MEAN" if job.workload == "longtail" else "SUM"]
        more = {"feature_names": [] if job.is_ragged else features_of(batches[0]).keys(), "pooling": pooling}
        configs = [
            torchrec.EmbeddingBagConfig(1, it.dim, it.name.partition(".")[2], **more) for it in direct.tables
        ]
        rows = embank.torchrec.Rows(
            direct.tables[0].client, init=direct.tables[0].init, unbounded=True, if_exists="keep"
        )
        [sharder] = rows.sharders([EmbeddingBagCollectionSharder(fused_settings(job))])
        whole = torchrec.EmbeddingBagCollection(configs, device=META)
        sharded = sharder.shard(whole, {}, ShardingEnv.from_process_group(dist.group.WORLD), CPU)
        super().__init__(sharded, features_of, batches)
        self.tables, self.read = direct.tables, direct.read
        self.step, self.drain = sharded.fused_optimizer.step, rows.drain


def by_field(ids):
    names, lengths = [f"field{it}" for it in range(ids.shape[1])], [ids.shape[:2].numel()]
    return torchrec.KeyedJaggedTensor(
        names,
        ids.transpose(0, 1).flatten(),
        lengths=torch.full(lengths, ids.shape[2:].numel(), dtype=torch.int32),
    )


def fused_settings(job):
    return {"optimizer": EmbOptimType.EXACT_ROWWISE_ADAGRAD, "learning_rate": job.lr, "eps": EPS}


def shard(job, whole, sharder, places, weights_of):
    plan = sharding_plan.construct_module_sharding_plan(
        whole, places, sharder, job.ranks, job.all_ranks, "cpu"
    )
    sharded = sharder.shard(whole, plan, ShardingEnv.from_process_group(dist.new_group()), CPU)
    for key, table in sharded.state_dict().items():
        for part in table.local_shards():
            rows = weights_of(key.split(".")[1])[part.metadata.shard_offsets[0] :][: len(part.tensor)]
            part.tensor.detach().numpy()[:] = rows
    return sharded


def codecs(job, wire, dim):
    # The 8-bit format is coarse for tiny values, so the gradient of the summed loss travels.
    both = QuantizedCommCodecs(EightBits(dim, 1), EightBits(dim, job.batch))
    return None if wire == "f32" else {it.name: both for it in CommOp}


class EightBits(NoOpQuantizedCommCodec):
    quantized_dtype = torch.uint8

    def __init__(self, dim, scale):
        self.dim, self.scale = dim, scale

    def encode(self, values, ctx=None):
        rows = values.reshape(-1, self.dim)
        return WIRES["int8"][0](rows if self.scale == 1 else rows * self.scale).view(-1)

    def decode(self, packed, ctx=None):
        values = WIRES["int8"][1](packed.view(-1, self.dim + 8)).view(-1)
        return values if self.scale == 1 else values.div_(self.scale)

    def calc_quantized_size(self, floats, ctx=None):
        return floats // self.dim * (self.dim + 8)
