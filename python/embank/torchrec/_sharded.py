"""A sharded collection that has some of its tables on the cluster, or all of them."""

from __future__ import annotations

import copy
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import accumulate
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch import Tensor, nn
from torchrec import EmbeddingBagCollection, KeyedTensor
from torchrec.distributed.embedding_sharding import KJTListSplitsAwaitable
from torchrec.distributed.types import LazyAwaitable, LazyGetItemMixin, ShardedModule
from torchrec.distributed.utils import convert_to_fbgemm_types
from torchrec.modules.embedding_modules import get_embedding_names_by_table
from torchrec.optim import CombinedOptimizer
from torchrec.optim.fused import FusedOptimizerModule
from torchrec.sparse.tensor_dict import maybe_td_to_kjt

from embank.torch.modules._uses import Use
from embank.torch.tensors._visit import current_visit
from embank.torchrec._entries import StandIn
from embank.torchrec._inputs import Stamp, Upcoming
from embank.torchrec._order import Reordered, Reordering
from embank.torchrec._rules import refusal, settings_of
from embank.torchrec._steps import Rates
from embank.torchrec._tables import Moved, Parsed, Tables, contents

if TYPE_CHECKING:
    from embank.torchrec._rows import Rows

_NOTES = "_embank_notes"


class Remote:
    """The cluster's side of one collection."""

    def __init__(self, rows: Rows, collection: Any, moved: list[Moved], device: torch.device | None) -> None:
        self._rows, self._steps, self.moved = rows, rows._steps, moved
        self._is_pooled = isinstance(collection, EmbeddingBagCollection)
        self._needs_ids = not self._is_pooled and collection.need_indices()
        self.tables = Tables(moved, self._is_pooled and collection.is_weighted(), device)
        self.reordering: Reordering | None = None
        self.rates = Rates(moved, self._steps.finish)
        self._dtype = convert_to_fbgemm_types(dict(moved[0].settings))["output_dtype"].as_dtype()

        configs, ours = contents(collection)[0], {it.config.name for it in moved}
        outputs = list(zip(configs, get_embedding_names_by_table(configs), strict=True))
        self._widths = {name: config.embedding_dim for config, names in outputs for name in names}
        self.tables.outputs = list(self._widths)
        self.pooled = dict((config.name, (config, names)) for config, names in outputs if self._is_pooled)
        self.kept = [it for it in configs if it.name not in ours]
        # An output is called `feature@table` only while several tables have that feature.
        theirs = (name for names in get_embedding_names_by_table(self.kept) for name in names)
        whole = (name for config, names in outputs if config.name not in ours for name in names)
        self._renamed = dict(zip(theirs, whole, strict=True))
        self._layout: tuple[list[list[int]], list[tuple[int, int]]] | None = None

        self._upcoming, self._awaits_gradient = Upcoming(), False
        self._early: WeakKeyDictionary[Any, tuple[Stamp, Parsed]] = WeakKeyDictionary()
        self._waiting: WeakSet[Parsed] = WeakSet()
        """The inputs between ``input_dist`` and their lookup. One that a pipeline drops goes by itself."""

    def receive(self, features: Any) -> Parsed:
        features = maybe_td_to_kjt(features, None)
        self._upcoming.note(features)
        self._refuse_lost_gradients(features)
        stamp, parsed = self._early.pop(features, (None, None))
        if parsed is None or stamp is None or not stamp.fits(features):
            parsed = self.tables.parse(features)
            if (
                steps_ahead := len(self._waiting) + self._awaits_gradient
            ) and self.tables._is_training_call():
                self._rows._before_use(is_training=True)
                self._announce(parsed, steps_ahead)
        self._waiting.add(parsed)
        return parsed

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def look_up(self, parsed: Parsed) -> Any:
        self._rows._before_use(is_training := self.tables._is_training_call())
        if is_training and (features := self._upcoming.take()) is not None:
            with suppress(ValueError, IndexError):  # It is another module's, or will raise in its turn.
                self._early[features] = Stamp(features), (early := self.tables.parse(features))
                self._announce(early, len(self._waiting))
        self._waiting.discard(parsed)
        self._awaits_gradient = is_training
        values = self.tables(parsed).values() if self._is_pooled else self.tables.unpooled(parsed)
        if values.grad_fn:
            self._rows._expect_gradients()  # TorchRec's tables also step in evaluation mode.
            values.grad_fn.register_prehook(partial(self._on_gradient, parsed.inverse))
        values = values.to(self._dtype)
        return values if self._is_pooled else self.tables.by_feature(parsed, values, self._needs_ids)

    def merge(self, ours: Any, theirs: Any) -> Any:
        """In the order of the collection's configs, whatever the plan."""
        if not self._is_pooled:
            found = ours | {self._renamed[key]: it for key, it in (theirs or {}).items()}
            return {key: found[key] for key in self._widths}
        if theirs is not None:
            sizes, order = self._layout = self._layout or self._lay_out(theirs.keys())
            runs = [it.split(its, 1) for it, its in zip((ours, theirs.values()), sizes, strict=True)]
            ours = torch.cat([runs[side][number] for side, number in order], 1)
        parts = list(self._widths), list(self._widths.values()), ours
        return Reordered(*self.reordering, *parts) if self.reordering else KeyedTensor(*parts)

    @property
    def device(self) -> torch.device:
        weight = self.tables._banks[0].weight()
        return torch.device("cpu") if weight.is_meta else weight.device

    def give_notes(self, prefix: str) -> dict[str, Any]:
        """What embank's own saves keep beside the rows. Other state dicts keep to TorchRec's keys."""
        is_needed = (self.rates.counts_steps or self.reordering) and current_visit()
        return {prefix + _NOTES: (self.rates.passes, self.reordering)} if is_needed else {}

    def take_notes(self, state: dict[str, Any], prefix: str) -> None:
        self.rates.passes, self.reordering = state.pop(prefix + _NOTES, (self.rates.passes, self.reordering))

    def _announce(self, parsed: Parsed, steps_ahead: int) -> None:
        """A job that goes on from a save has no batch announced, and one that resumes must read alike."""
        job = self._rows.job
        if not (job and job._drained_at == job.next_step):
            self.tables.prefetch(parsed, steps_ahead)

    def _lay_out(self, their_keys: list[str]) -> tuple[list[list[int]], list[tuple[int, int]]]:
        """For each side the widths of its runs of outputs that stay neighbours, and the runs' order."""
        starts = dict(zip(self._widths, accumulate(self._widths.values(), initial=0), strict=False))
        sides = [name for it in self.moved for name in it.outputs], [self._renamed[it] for it in their_keys]
        sizes, places = [list[int](), list[int]()], {}
        for side, keys in enumerate(sides):
            end = None
            for key in keys:
                if starts[key] != end:
                    places[starts[key]] = side, len(sizes[side])
                    sizes[side].append(0)
                sizes[side][-1] += self._widths[key]
                end = starts[key] + self._widths[key]
        return sizes, [places[it] for it in sorted(places)]

    def _refuse_lost_gradients(self, features: Any) -> None:
        name, weights = self.moved[0].config.name, features.weights_or_none()
        if not torch.is_grad_enabled():
            return
        # On several ranks, TorchRec's all-to-all drops that gradient too.
        if self._is_pooled and weights is not None and weights.requires_grad and self._steps.ranks.size == 1:
            raise refusal(name, "weights of ids that need a gradient", "Detach them")
        if (
            not self._is_pooled
            and self.moved[0].settings["gradient_clipping"]
            and features.inverse_indices_or_none()
        ):
            raise refusal(name, "gradient_clipping for sequences in a variable batch", "Use plain batches")

    def _on_gradient(self, inverse: Any, gradients: tuple[Tensor | None]) -> tuple[Tensor] | None:
        """Unlike a hook of the output, it is not called by a pass that only asks for that one's gradient."""
        if (gradient := gradients[0]) is None:
            return None
        self._awaits_gradient = False
        self._steps.before_gradient(self.rates)
        if (limit := self._limits) is None:
            return None
        return (
            _clip_by_bag(gradient, limit, self.moved, *inverse) if inverse else gradient.clamp(-limit, limit),
        )

    @cached_property
    def _limits(self) -> float | None:
        """FBGEMM clips the gradient of its output, which has been divided by then."""
        settings = self.moved[0].settings
        return settings["max_gradient"] * self._steps.divisor if settings["gradient_clipping"] else None


def _clip_by_bag(gradient: Tensor, limit: float, moved: list[Moved], keys: list[str], bags: Tensor) -> Tensor:
    """FBGEMM clips the sum over the samples that share a bag. Here each of them gets an equal part of it."""
    features = [(name, it.table.dim) for it in moved for name in it.config.feature_names]
    clipped = []
    for (name, _), part in zip(
        features, gradient.split_with_sizes([it[1] for it in features], 1), strict=True
    ):
        its = bags.view(len(keys), -1)[keys.index(name)].to(part.device, torch.int64)
        _, places, counts = torch.unique(its, return_inverse=True, return_counts=True)
        sums = torch.zeros_like(part).index_add_(0, places, part).clamp(-limit, limit)
        clipped.append(sums[places] / counts[places, None])
    return torch.cat(clipped, 1)


class _Merged(LazyAwaitable):  # type: ignore[misc]
    """TorchRec's all-to-all runs until the first use."""

    def __init__(self, remote: Remote, theirs: Any, ours: Any) -> None:
        super().__init__()
        self._parts = remote, theirs, ours

    def _wait_impl(self) -> Any:
        remote, theirs, ours = self._parts
        return remote.merge(ours, None if theirs is None else theirs.wait())


class _MergedBags(LazyGetItemMixin, _Merged):  # type: ignore[misc]
    pass


class _WithRemote(ShardedModule):  # type: ignore[misc]
    """Mixed into TorchRec's sharded collection of the other tables, which so keep their keys."""

    _remote: Remote

    def input_dist(self, ctx: Any, features: Any) -> Any:
        ctx.embank = self._remote.receive(features)
        return super().input_dist(ctx, features)

    def output_dist(self, ctx: Any, output: Any) -> Any:
        return self._merged(ctx, super().output_dist(ctx, output))

    def compute_and_output_dist(self, ctx: Any, input: Any) -> Any:
        return self._merged(ctx, super().compute_and_output_dist(ctx, input))

    def update_shards(self, *_args: Any, **_options: Any) -> None:
        advice = "To change the plan, save a checkpoint and load it into a newly sharded model"
        raise refusal(self._remote.moved[0].config.name, "its collection resharded", advice)

    def sharded_parameter_names(self, prefix: str = "") -> Any:
        yield from super().sharded_parameter_names(prefix)
        yield from (f"{prefix}.{it.key}".lstrip(".") for it in self._remote.moved)

    def reset_parameters(self) -> None:
        """Does nothing to rows that still have their first values, or else raises."""
        rows = self._remote._rows
        if rows._entries.was_loaded or rows._steps.optimizer:
            self.get_parameter(self._remote.moved[0].key).zero_()
        getattr(super(), "reset_parameters", lambda: None)()

    def train(self, mode: bool = True) -> Any:
        self._remote.tables.train(mode)
        return super().train(mode)

    @property
    def fused_optimizer(self) -> Any:
        return CombinedOptimizer([*super().fused_optimizer.optimizers, self._remote.rates])

    def _uses_of_tables(self) -> list[Use]:
        return self._remote.tables._uses_of_tables()

    def _merged(self, ctx: Any, theirs: Any) -> Any:
        kind = _MergedBags if self._remote._is_pooled else _Merged
        return kind(self._remote, theirs, self._remote.look_up(ctx.embank))

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination.update(self._remote._rows._entries.give(self._remote, prefix))
        destination.update(self._remote.give_notes(prefix))

    def _load_from_state_dict(self, state: dict[str, Any], prefix: str, *rest: Any) -> None:
        rest[2].extend(self._remote._rows._entries.take(self._remote, state, prefix))
        self._remote.take_notes(state, prefix)
        super()._load_from_state_dict(state, prefix, *rest)


@dataclass
class _Context:
    def record_stream(self, stream: Any) -> None:
        """It holds only host memory."""


class _Empty(ShardedModule, FusedOptimizerModule):  # type: ignore[misc]
    """What is left for TorchRec of a collection whose tables have all moved."""

    def __init__(self, kind: type) -> None:
        super().__init__()
        self._kind = kind

    @property
    def unsharded_module_type(self) -> type:
        return self._kind

    @property
    def fused_optimizer(self) -> Any:
        return CombinedOptimizer([])

    def create_context(self) -> _Context:
        return _Context()

    def input_dist(self, ctx: Any, features: Any) -> Any:
        return KJTListSplitsAwaitable([], ctx)  # The pipeline reads this class's fields.

    def compute(self, ctx: Any, given: Any) -> None:
        return None

    output_dist = compute_and_output_dist = compute


def only(collection: Any, configs: list[Any]) -> Any:
    """The collection with some of its tables."""
    _, name, modules = contents(collection)
    smaller = copy.copy(collection)
    smaller._modules = {name: nn.ModuleDict({it.name: modules[it.name] for it in configs})}
    smaller._embedding_bag_configs = smaller._embedding_configs = configs
    smaller._embedding_names_by_table = get_embedding_names_by_table(configs)
    return smaller


def join(remote: Remote, sharded: Any, collection: Any, fused_params: Any) -> Any:
    """``sharded`` has the other tables, if there are any."""
    kind, (_, holder, modules) = type(collection), contents(collection)
    if sharded is None:
        (sharded := _Empty(kind)).add_module(holder, nn.ModuleDict())
    for it in remote.moved:
        getattr(sharded, holder)[it.config.name] = StandIn(it.table, remote.rates.of_table(it))
    for _, theirs in sharded.fused_optimizer.optimizers:
        for name in [it for it in modules if f"{holder}.{it}.weight" in theirs.params][:1]:
            remote.rates.keep_level_with(theirs, settings_of(modules[name].weight, fused_params))
    sharded.__class__ = type(f"Sharded{kind.__name__}", (_WithRemote, type(sharded)), {})
    sharded._remote = remote
    return sharded
