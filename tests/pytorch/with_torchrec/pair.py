"""One model under plain TorchRec and with some of its tables on the cluster, from equal weights."""

import logging
import uuid
import warnings
from dataclasses import dataclass, field

import numpy as np
import torch
import torch.distributed as dist
import torchrec
from ranks import _let_other_threads_finish, spawn
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.distributed import DistributedModelParallel, TrainPipelineSparseDist
from torchrec.distributed.planner import EmbeddingShardingPlanner, ParameterConstraints, Topology
from torchrec.optim import CombinedOptimizer, KeyedOptimizerWrapper
from torchrec.optim.optimizers import in_backward_optimizer_filter

import embank
from embank.torch.ranks._sharded import is_sharded, local_parts
from embank.torchrec import Rows
from embank.torchrec._sharders import default_sharders

CPU, META, SAMPLES = torch.device("cpu"), torch.device("meta"), 16
# Rows, width and features. `ad` and `kind` are in tables on both sides.
TABLES = {
    "users": (300, 8, ["user"]),
    "hours": (24, 4, ["hour", "ad"]),
    "ads": (200, 16, ["ad", "seen"]),
    "days": (30, 4, ["day"]),
    "history": (400, 8, ["past", "kind"]),
    "kinds": (20, 8, ["kind"]),
    "tags": (500, 8, ["tag"]),
}
LIMITS = {"user": 300, "hour": 24, "ad": 24, "seen": 200, "day": 30, "past": 400, "kind": 20, "tag": 500}
POOLED = ["user", "hour", "ad@hours", "ad@ads", "seen", "day"]


def is_large(config):
    return config.num_embeddings > 100


def on_ranks(count, check, cluster, folder, *args):
    """Runs `check(client, folder, *args)` on each. Every rank is a host."""
    spawn(_run, (count, check, cluster.address, folder, uuid.uuid4().hex, args), count)


def _run(rank, count, check, address, folder, store, args):
    torch.set_num_threads(1)
    logging.disable(logging.WARNING)
    warnings.simplefilter("ignore")
    warnings.simplefilter("error", RuntimeWarning)
    dist.init_process_group("gloo", f"file://{folder / store}", rank=rank, world_size=count)
    with embank.connect(address, cache=embank.CacheConfig(shared=False)) as client:
        check(client, folder, *args)
        dist.barrier()
    _let_other_threads_finish()


def new_rows(client, include=is_large, **options):
    dist.broadcast_object_list(prefix := [f"t{uuid.uuid4().hex[:8]}."])
    return Rows(client, include, **{"prefix": prefix[0], "staleness": embank.Staleness(slack=0)} | options)


@dataclass
class Batch(torchrec.streamable.Pipelineable):
    features: torchrec.KeyedJaggedTensor
    weighted: torchrec.KeyedJaggedTensor
    labels: torch.Tensor

    def to(self, device, non_blocking=False):
        return Batch(*(it.to(device) for it in vars(self).values()))

    def record_stream(self, stream):
        for it in vars(self).values():
            it.record_stream(stream)


def batches(seed, count, is_variable=False):
    random, keys = torch.Generator().manual_seed(8 * seed + dist.get_rank()), list(LIMITS)
    for step in range(count):
        bags = [3 + at if is_variable else SAMPLES for at in range(len(keys))]
        lengths = [torch.randint(4, (it,), generator=random) for it in bags]
        if step == 3 and dist.get_rank() == 1:  # A rank that has no id for a table must still take the step.
            lengths[0].zero_(), lengths[-1].zero_()
        sizes = zip(LIMITS.values(), lengths, strict=True)
        ids = torch.cat([torch.randint(limit, (int(it.sum()),), generator=random) for limit, it in sizes])
        more = {"lengths": torch.cat(lengths)}
        if is_variable:
            inverse = torch.stack([torch.randint(it, (SAMPLES,), generator=random) for it in bags])
            more |= {"stride_per_key_per_rank": [[it] for it in bags], "inverse_indices": (keys, inverse)}
        weights = None, torch.rand(len(ids), generator=random)
        features = (torchrec.KeyedJaggedTensor(keys, ids, it, **more) for it in weights)
        yield Batch(*features, torch.randn(SAMPLES, 1, generator=random))


class Model(nn.Module):
    """Pooled and unpooled collections with tables on both sides, and a weighted one that moves whole."""

    def __init__(self, tables=TABLES, device=META):
        super().__init__()

        def configs(kind, *names):
            found = [kind(*tables[it][:2], it, feature_names=tables[it][2]) for it in names if it in tables]
            for it in (it for it in found if it.name == "ads"):
                it.pooling = torchrec.PoolingType.MEAN
            return found

        bag = torchrec.EmbeddingBagConfig
        pooled = configs(bag, "more", "less", "users", "hours", "ads", "days")
        self.bags = torchrec.EmbeddingBagCollection(pooled, device=device)
        self.lists = torchrec.EmbeddingCollection(
            configs(torchrec.EmbeddingConfig, "history", "kinds"), device, True
        )
        self.tags = torchrec.EmbeddingBagCollection(configs(bag, "tags"), is_weighted=True, device=device)
        self.top, self.join = nn.Sequential(nn.Linear(84, 16), nn.Tanh(), nn.Linear(16, 1)), Join()

    def forward(self, batch):
        joined = self.join(self.bags(batch.features), self.lists(batch.features), self.tags(batch.weighted))
        loss = nn.functional.mse_loss(self.top(joined), batch.labels)
        return loss, loss.detach()


class Join(nn.Module):
    def forward(self, bags, lists, tags):
        keys = bags.keys()
        parts = [bags[it if it in keys else f"{it}@days"] for it in POOLED] + [tags.values()]
        for jagged in (lists[it] for it in ("past", "kind@history", "kind@kinds")):
            rows = jagged.values().tanh() * (1 + jagged.weights().view(-1, 1) % 2)
            owners = torch.repeat_interleave(jagged.lengths().long())
            parts.append(rows.new_zeros(SAMPLES, 8).index_add(0, owners, rows))
        return torch.cat(parts, 1)


@dataclass
class Job:
    """Under plain TorchRec, unless it is given `rows`."""

    rows: Rows | None = None
    rule: type | None = torch.optim.SGD  # It shows a wrong scale of the gradients, which Adagrad would hide.
    settings: dict = field(default_factory=lambda: {"lr": 0.5})
    sharding: str = "table_wise"
    tables: dict = field(default_factory=TABLES.copy)
    device: torch.device = CPU
    env: object = None

    def __post_init__(self):
        torch.manual_seed(0)
        model, options = Model(self.tables), {} if self.rule else {"fused_params": self.settings}
        if self.rule:
            weights = [it for name, it in model.named_parameters() if not name.startswith("top")]
            _apply_optimizer_in_backward(self.rule, weights, dict(self.settings))
        sharders = self.rows.sharders(**options) if self.rows else default_sharders(**options)
        fixed = {it: ParameterConstraints(["table_wise"]) for it in self.tables}
        fixed["ads"] = ParameterConstraints([self.sharding], min_partition=4)
        planner = EmbeddingShardingPlanner(
            Topology(dist.get_world_size(), self.device.type), constraints=fixed
        )
        plan = planner.collective_plan(model, sharders, dist.group.WORLD)
        self.model = DistributedModelParallel(model, self.env, self.device, plan=plan, sharders=sharders)
        named = dict(in_backward_optimizer_filter(self.model.named_parameters()))
        self.dense = KeyedOptimizerWrapper(named, lambda it: torch.optim.SGD(it, lr=0.05))
        self.optimizer = CombinedOptimizer([self.model.fused_optimizer, self.dense])
        self.state = {"model": self.model, "optimizer": self.optimizer}

    def train(self, seed, steps=6, after_step=lambda: None):
        """Returns the losses."""
        pipeline, losses = TrainPipelineSparseDist(self.model, self.optimizer, self.device), []
        source = batches(seed, steps)
        for _ in range(steps):
            losses.append(pipeline.progress(source))
            after_step()
        pipeline.detach()
        return losses

    def weights(self):
        """Each one whole. Every rank must ask."""
        whole, moved = {}, self.rows._by_key() if self.rows else {}
        if self.rows:
            self.rows.drain()
        for key, value in self.model.state_dict().items():
            if key in moved:
                whole[key] = torch.from_numpy(moved[key].table.read(np.arange(len(value)))[0])
            elif is_sharded(value):
                whole[key] = torch.zeros(value.size())
                for (row, column), part in local_parts(value):
                    whole[key][row:, column:][: len(part), : part.shape[1]] = part
                dist.all_reduce(whole[key])
            else:
                whole[key] = value.cpu().clone()
        dist.barrier()
        return whole

    def set_weights(self, weights):
        for key, it in self.rows._by_key().items() if self.rows and dist.get_rank() == 0 else ():
            it.table.overwrite(np.arange(len(weights[key])), weights[key].numpy())
        dist.barrier()
        with embank.torch.accept_current_rows():
            self.model.load_state_dict(dict(weights))
        return self


def pair(client, **options):
    plain = Job(**options)
    return plain, Job(new_rows(client), **options).set_weights(plain.weights())


def one_table(client, rows=50, fused=None, options=None, **config):
    tables = [torchrec.EmbeddingBagConfig(rows, 4, "ads", feature_names=["ad"], **config)]
    sharders = (ours := Rows(client, **options or {})).sharders(fused_params=fused)
    model = DistributedModelParallel(torchrec.EmbeddingBagCollection(tables, device=META), sharders=sharders)

    def look_up(ids):
        ids = torch.as_tensor(ids)
        return model(torchrec.KeyedJaggedTensor(["ad"], ids, lengths=torch.ones_like(ids))).values()

    return look_up, ours


def assert_close(found, expected):
    torch.testing.assert_close(found, expected, rtol=0, atol=5e-6)


def assert_alike(plain, ours, run):
    """`run` returns the same for both and leaves the same weights, all of which it changes."""
    first = plain.weights()
    assert_close(run(ours), run(plain))
    assert_close(ours.weights(), last := plain.weights())
    assert all((last[key] - first[key]).abs().max() > 5e-4 for key in first)
