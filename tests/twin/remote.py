"""The model under test: the same as `plain`'s, with its tables on a cluster."""

from collections.abc import Iterable
from functools import partial
from typing import Any

from torch import Tensor, nn

import embank
import embank.torch
from twin.plain import Head, dense_optimizer
from twin.plan import Batch, FeaturePlan, TablePlan

INIT = embank.Normal(std=0.5)


class RemoteTrainer:
    """All that one run of a training script makes: a client, its tables, the model and both optimizers."""

    def __init__(self, features: list[FeaturePlan], address: str, cache: embank.CacheConfig) -> None:
        self.client = embank.connect(address, cache=cache)
        self.tables = {plan: self._open(plan) for plan in dict.fromkeys(it.table for it in features)}
        self._separate = [it for it in features if it.module != "collection"]
        self._collected = [it for it in features if it.module == "collection"]
        self.head = Head(features)
        self.model = nn.ModuleDict({it.name: self._module(it) for it in self._separate} | {"head": self.head})
        if self._collected:
            self.model["collection"] = embank.torch.EmbeddingBagCollection(
                {it.name: self.tables[it.table] for it in self._collected},
                mode={it.name: it.mode for it in self._collected},
            )
        self.dense = dense_optimizer(self.model)
        self.sparse = embank.torch.Optimizer(self.model)

    @property
    def state(self) -> dict[str, Any]:
        """What `embank.torch.save` and `resume` take."""
        return {"model": self.model, "dense": self.dense, "sparse": self.sparse}

    def predict(self, batch: Batch) -> Tensor:
        pooled = self.model["collection"](self._collection_input(batch)).to_dict() if self._collected else {}
        for feature in self._separate:
            if feature.name in batch.features:
                _, offsets, weights = batch.features[feature.name]
                pooling = () if feature.module == "embedding" else (offsets, weights)
                pooled[feature.name] = self.model[feature.name](_ids(feature, batch), *pooling)
        return self.head(pooled)

    def prefetching(self, batches: list[Batch], depth: int, batches_per_step: int = 1) -> Iterable[Batch]:
        """It guesses wrong for a feature that a batch lacks, which may cost time and nothing else."""

        def guess(feature: FeaturePlan, batch: Batch) -> Tensor:
            is_present = feature.name in batch.features
            return _ids(feature, batch) if is_present else feature.table.ids(batch.targets.argsort())

        inputs = {self.model[it.name]: partial(guess, it) for it in self._separate}
        if self._collected:
            inputs[self.model["collection"]] = self._collection_input
        return embank.torch.prefetch(batches, inputs, depth=depth, batches_per_step=batches_per_step)

    def set_lr(self, table: TablePlan, lr: float) -> None:
        [group] = (group for group in self.sparse.param_groups if group["table"] == table.name)
        group["lr"] = lr

    def freeze(self, table: TablePlan, is_frozen: bool) -> None:
        """Not for a table in the collection, which can only be frozen whole."""
        for feature in self._separate:
            if feature.table == table:
                self.model[feature.name].requires_grad_(not is_frozen)

    def clip(self, max_norm: float) -> Tensor:
        return embank.torch.clip_grad_norm_(self.model, self.sparse, max_norm)

    def step(self) -> None:
        self.dense.step()
        self.sparse.step()
        self.dense.zero_grad()

    def _open(self, plan: TablePlan) -> embank.Table:
        return self.client.table(
            plan.name, plan.dim, optimizer=plan.optimizer, init=INIT, staleness=plan.staleness
        )

    def _module(self, feature: FeaturePlan) -> nn.Module:
        table, padding = self.tables[feature.table], -1 if feature.is_padded else None
        if feature.module == "embedding":
            return embank.torch.Embedding(table, padding_idx=padding)
        return embank.torch.EmbeddingBag(table, mode=feature.mode, padding_idx=padding)

    def _collection_input(self, batch: Batch) -> dict[str, tuple[Tensor, Tensor]]:
        return {it.name: (_ids(it, batch), batch.features[it.name].offsets) for it in self._collected}


def _ids(feature: FeaturePlan, batch: Batch) -> Tensor:
    return feature.table.ids(batch.features[feature.name].numbers)
