"""The real TorchRec as a contender, to check `all_to_all.py` against: in its weights, and in its speed.

On CPUs it shards by table, so each field gets a table, and no two fields may share an id. It has a fused
optimizer, and sends ids one batch ahead as its training pipeline does. It removes no duplicates.
"""

import numpy as np
import torch
import torch.distributed as dist
import torchrec
from all_to_all import EPS
from fbgemm_gpu.split_embedding_configs import EmbOptimType
from torch import nn
from torchrec.distributed import ShardingEnv, sharding_plan
from torchrec.distributed import fbgemm_qcomm_codec as codecs
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder

CPU = torch.device("cpu")
WIRES = {"f32": codecs.CommType.FP32, "f16": codecs.CommType.FP16}


class TorchRecRows(nn.Module):
    def __init__(self, job, wire):
        super().__init__()
        weights, numbers = job.weights()[0], job.load("numbers")
        field_of = np.full(len(weights), -1, np.int8)
        field_of[numbers] = np.arange(numbers.shape[-1])
        members = {f"field{it}": np.flatnonzero(field_of == it) for it in range(numbers.shape[-1])}
        self.names, self.index_in_table = list(members), torch.zeros(len(weights), dtype=torch.int32)
        for rows in members.values():
            self.index_in_table[rows] = torch.arange(len(rows), dtype=torch.int32)
        # In a list, so that DDP does not take the shards for weights that it should average.
        self.bags = [shard(job, wire, {name: len(rows) for name, rows in members.items()})]
        for key, table in self.bags[0].state_dict().items():
            for part in table.local_shards():
                part.tensor.detach().copy_(torch.from_numpy(weights[members[key.split(".")[1]]]))

    def batches(self, batches):
        self.sent = self.send(batches[0])
        for batch, self.following in zip(batches, [*batches[1:], None], strict=True):
            yield batch

    def send(self, ids):
        values, context = self.index_in_table[ids.T.flatten()], self.bags[0].create_context()
        features = torchrec.KeyedJaggedTensor(self.names, values, lengths=torch.ones_like(values))
        return context, self.bags[0].input_dist(context, features).wait()

    def forward(self, ids):
        context, features = self.sent
        rows = self.bags[0].compute_and_output_dist(context, features.wait())
        if self.following is not None:
            self.sent = self.send(self.following)
        return rows.wait().values().view(*ids.shape, -1)

    def read(self, ids):
        self.sent = self.send(ids)
        return self(ids)


def shard(job, wire, sizes):
    """Tables of these sizes, in runs for each rank. TorchRec returns fields in the order of their owners."""
    tables = [
        torchrec.EmbeddingBagConfig(rows, job.dim, it, feature_names=[it]) for it, rows in sizes.items()
    ]
    whole = torchrec.EmbeddingBagCollection(tables, device=torch.device("meta"))
    formats = codecs.QCommsConfig(WIRES[wire], WIRES[wire], backward_loss_scale=job.batch * job.all_ranks)
    optimizer = {"optimizer": EmbOptimType.EXACT_ROWWISE_ADAGRAD, "learning_rate": job.lr, "eps": EPS}
    sharder = EmbeddingBagCollectionSharder(optimizer, codecs.get_qcomm_codecs_registry(formats, device=CPU))
    owners = (at * job.all_ranks // len(sizes) for at in range(len(sizes)))
    places = {name: sharding_plan.table_wise(next(owners), compute_kernel="fused") for name in sizes}
    plan = sharding_plan.construct_module_sharding_plan(
        whole, places, sharder, job.ranks, job.all_ranks, "cpu"
    )
    return sharder.shard(whole, plan, ShardingEnv.from_process_group(dist.new_group()), CPU)
