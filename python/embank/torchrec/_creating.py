"""Makes or opens the chosen tables of a collection."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import torch
from torchrec.modules.embedding_modules import get_embedding_names_by_table

from embank import Client, Retention, Staleness
from embank._config import Init, Storage
from embank.torch.modules._convertible import table_name, warn_of_eviction
from embank.torch.modules._creating import NewTable, create_tables, for_table
from embank.torch.modules._first_values import traced_init
from embank.torch.modules._takeover import taking_over
from embank.torch.ranks._ranks import Ranks
from embank.torchrec._rules import fused_settings, refusal, rule_of
from embank.torchrec._tables import Moved, contents

# An `init_fn` that the cluster cannot follow runs on one rank, for a table of up to this size.
_MOST_BYTES_FILLED = 1 << 30
# One tensor carries the outputs of all of a collection's tables.
_ALIKE = "output_dtype", "gradient_clipping", "max_gradient"


@dataclass
class Maker:
    client: Client
    include: Callable[[Any], bool]
    prefix: str
    init: Init | None
    staleness: Staleness | None
    retention: Retention | Callable[[Any], Retention | None] | None
    storage: Storage | Callable[[Any], Storage | None] | None
    if_exists: str
    unbounded: bool
    used: dict[str, bool] = field(default_factory=dict)
    """The tables that were found with an earlier run's rows, and whether that had trained them."""

    def make(self, collection: Any, path: str, fused: Mapping[str, Any] | None, ranks: Ranks) -> list[Moved]:
        """Every rank calls it. If it refuses a table, it has made none."""
        configs, holder, modules = contents(collection)
        wanted: list[tuple[NewTable, Any, list[str], Mapping[str, Any]]] = []
        for config, outputs in zip(configs, get_embedding_names_by_table(configs), strict=True):
            if self.include(config):
                name = table_name(self.prefix, f"{path}.{holder}.{config.name}".lstrip("."))
                settings = fused_settings(config.name, modules[config.name].weight, fused)
                wanted.append(
                    (self._plan(name, config, modules[config.name], settings), config, outputs, settings)
                )
                for key in (it for it in _ALIKE if settings[it] != wanted[0][3][it]):
                    raise refusal(
                        config.name, f"another {key} than its neighbours", "Give it its own collection"
                    )
                if getattr(collection, "_is_weighted", False) and config.pooling.name != "SUM":
                    raise refusal(config.name, "a weighted mean", "Divide the weights by the bags' lengths")

        def create() -> None:
            kept = self.client._tables_among(it[0].name for it in wanted) if self.if_exists == "keep" else {}
            filled = [it for it in wanted if it[0].init is None and it[0].parameter.is_meta]
            self._create([it[0] for it in wanted if it[0].init or not it[0].parameter.is_meta])
            for new, config, _, _ in (it for it in filled if it[0].name not in kept):
                limits = config.get_weight_init_min(), config.get_weight_init_max()
                config.init_fn(weights := torch.empty(new.parameter.shape).uniform_(*limits))
                self._create([replace(new, parameter=weights)])

        forms = {it.name: it.settings(self.staleness) for it, *_ in wanted}
        # No warning, since a script may well shard its model again to load a checkpoint.
        with taking_over(self.client, set(forms), self.if_exists.replace("warn", "keep"), ranks):
            ranks.on_first(create)
            self.used = ranks.from_first(self.used)
            tables = self.client.table_many(forms)
        for new, config, _, _ in wanted:
            if self.unbounded:
                self.client._num_embeddings.pop(new.name, None)
            else:
                self.client._num_embeddings[new.name] = config.num_embeddings
        return [
            Moved(config, table, f"{holder}.{config.name}.weight", outputs, settings, self.unbounded)
            for table, (_, config, outputs, settings) in zip(tables, wanted, strict=True)
        ]

    def _plan(self, name: str, config: Any, module: Any, settings: Mapping[str, Any]) -> NewTable:
        warn_of_eviction(name, config)
        init = self.init or traced_init(config.init_fn, module)
        if init is None and module.weight.is_meta and 4 * module.weight.numel() > _MOST_BYTES_FILLED:
            what = "an init_fn that is not one normal, uniform or constant fill, at this size"
            raise refusal(config.name, what, "Give Rows the nearest, as in init=embank.Normal(0, 0.01)")
        if getattr(config, "enable_embedding_update", False):
            raise refusal(config.name, "enable_embedding_update", "Write with Table.overwrite")
        new = NewTable(name, module.weight, init, optimizer=rule_of(config.name, settings))
        new.retention, new.storage = for_table(self.retention, config), for_table(self.storage, config)
        return new

    def _create(self, tables: list[NewTable]) -> None:
        self.used |= create_tables(self.client, tables, self.init, self.staleness, self.if_exists)
