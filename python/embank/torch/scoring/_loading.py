"""Gives a model a version, and later ones. Calls share a lock, which a change of version takes alone."""

from __future__ import annotations

import logging
import os
import re
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial, wraps
from typing import Any
from weakref import WeakSet, ref

import numpy as np
import torch
from torch import Tensor, nn

from embank._batch import Values
from embank.torch._errors import RowsMismatch, WeightError
from embank.torch._tracing import may_be_traced, refuse_export
from embank.torch.modules._convertible import table_name
from embank.torch.modules._guess import Guesser
from embank.torch.modules._table_module import TableModule
from embank.torch.modules._uses import IF_MEANT, differences, is_named, key_of, uses_in
from embank.torch.prefetching._batch_copy import copy_of
from embank.torch.scoring._modules import (
    Layout,
    RowsOf,
    Served,
    ServedTable,
    follow_version,
    has_known_forward,
    pool_as_trained,
    serve_in_place,
)
from embank.torch.scoring._sources import Files, Service, Version, VersionGone, open_source
from embank.torch.tensors._lookup import host_ids

_SMALL_TABLE_BYTES = 256 << 20
_OF_RANK = re.compile(r"^rank\d+\.")


def load_version(
    url: Any,
    model: nn.Module,
    *,
    version: int | None = None,
    # Off by default, so that an evaluation stays with one version. Turn it on in a scorer. Gain not measured.
    # Journal: journal/design/daily-training.md.
    follow: float | None = None,
    prefix: str = "",
    tables: Mapping[str, str] | None = None,
    strict: bool = True,
    resized: Collection[str] = (),
    token: str | None = None,
    timeout: float = 30.0,
) -> LoadedVersion:
    """Gives ``model`` the dense weights and the rows of a version that :func:`publish` wrote.

    It needs no cluster. The model then computes what the trained one did in ``eval()`` mode, with the same
    pooling, padding, order of columns and first values for untrained ids. Any number of threads may call it.

    Args:
        url: The folder or ``s3://bucket/prefix`` of the versions, whose rows this process then holds. Or
            ``grpc://HOST:PORT`` of ``embank serve``, which needs ``tritonclient[grpc]``. A call then takes
            one round trip, and one more for each lookup whose ids the model computes. For TLS, give a
            ``tritonclient.grpc.InferenceServerClient`` of your own.
        model: A new instance of the trained model, before any ``convert``, sharding or ``torch.compile``.
            Make its large embeddings on the ``meta`` device, and give embank's own modules a
            :class:`ServedTable`. It is changed in place, and set to ``eval()`` with no gradients.
        version: The number of the one to stay with. By default the latest, or the one that is pinned.
        follow: Look for another version every so many seconds, in a thread. One that cannot be loaded is
            logged, and the model goes on with the one that it has.
        prefix: As it was given to :func:`convert` or ``embank.torchrec.Rows``.
        tables: The tables' names by their modules', for those that were not named after their modules.
        strict: Turn it off if the version has weights or tables that the model leaves out on purpose.
        resized: The tables whose use differs on purpose, as for :func:`resume`. Also the weights that
            differed between the trainer's ranks, if the model is to take rank 0's.
        token, timeout: For the calls of ``embank serve``. The timeout is in seconds.

    Raises:
        RowsMismatch: The version is not of this model. The model is as it was.

    Example::

        model = Ranker(device="meta")
        embank.torch.load_version("s3://models/ads", model, follow=10)
        scores = model(ids)
    """
    if follow is not None and (version is not None or not 0 < follow < float("inf")):
        raise ValueError("follow must be a positive number of seconds, and cannot go with `version`")
    if not isinstance(model, nn.Module):
        raise TypeError(f"pass the model itself, not {type(model).__name__}")
    if any(isinstance(it, TableModule) or getattr(it, "rows_of", None) for it in model.modules()):
        raise ValueError(
            "this model has rows already. Make a new one, without convert, and give embank's own modules an "
            "embank.torch.ServedTable. To give a loaded model the latest version, call refresh()."
        )
    source = open_source(url, version, token, timeout)
    first = source.other_than(None)
    assert first is not None
    found = _tables_of(model, first, prefix, tables or {})
    return LoadedVersion(model, source, first, found, strict, resized, follow)


class LoadedVersion:
    """What :func:`load_version` returns. The model keeps it alive.

    A call of the model never mixes two versions. If the readers have given its version up, a model that
    follows takes the next and repeats the call on a copy of its inputs. Any other raises
    :class:`embank.Unavailable`.

    Attributes:
        number: That of the version which the model has now.
        step: That version's.
    """

    __module__ = "embank.torch"
    _holders: int

    def __init__(
        self,
        model: nn.Module,
        source: Files | Service,
        first: Version,
        tables: dict[nn.Module, ServedTable],
        strict: bool,
        resized: Collection[str],
        follow: float | None,
    ) -> None:
        self._model, self._source, self._strict, self._interval = model, source, strict, follow
        self._tables, self._failure, self._guesser = set(tables.values()), "", Guesser()
        self._by_name = {it.name: it for it in self._tables}
        self._resized, self._layouts = resized, dict[nn.Module, Layout]()
        self._uses = uses_in(model, "", {module: it.name for module, it in tables.items()}.get)
        self._collections = {key_of(name): it for name, it in model.named_modules() if has_known_forward(it)}
        moved = {
            f"{name}.weight".lstrip(".")
            for name, it in model.named_modules(remove_duplicate=False)
            if it in tables
        }
        state = {name: it for name, it in model.state_dict().items() if it is not None}
        own = {name: it for name, it in state.items() if isinstance(it, Tensor)}
        if strict and (others := [name for name in state if name not in own]):
            raise RowsMismatch(
                f"a version holds only tensors, so none has the model's {others}. Make tensors of those, or "
                "set them yourself and pass strict=False."
            )
        self._dense = {name: tuple(it.shape) for name, it in own.items() if name not in moved}
        if lacking := [name for name, it in model.named_buffers() if it.is_meta and name not in own]:
            raise RowsMismatch(f"no version has the buffers {lacking}. Do not make those on the meta device.")
        device = next((it.device for it in own.values() if not it.is_meta), torch.device("cpu"))
        weights = self._weights_of(first, device)
        former: dict[int, Any] = {
            id(it.weight): (it.weight, it) for it in tables if not isinstance(it, Served)
        }
        for module, table in tables.items():
            if not isinstance(module, Served):
                serve_in_place(module, table, device)
            vars(module).update(rows_of=self._rows_of, weight_of=self._weight_of)
        for key in former.keys() - set(map(id, model.parameters())):
            follow_version(*former[key])
        for module in self._collections.values():
            vars(module)["forward"] = partial(pool_as_trained, module, self._layouts)
        self._start_afresh()
        self._set(first, weights)
        model.eval().requires_grad_(False)
        vars(model)["forward"] = self._holding(model.forward)
        _ALL.add(self)
        self._keep_following()

    @property
    def is_stale(self) -> bool:
        """Whether the last attempt to take a version failed, or the readers say that theirs is stale."""
        return bool(self._failure) or self._source.is_stale

    def refresh(self) -> bool:
        """Takes the latest or the pinned version, and returns whether that was another."""
        self._refuse_if_held("refresh")
        with self._refreshing:
            try:
                found = self._source.other_than(self.number)
                weights = self._weights_of(found, torch.device("cpu")) if found else {}
            except Exception as error:
                self._failure = str(error)
                raise
            self._failure = ""
            if found:
                with self._alone():
                    self._set(found, weights)
            return found is not None

    @contextmanager
    def held(self) -> Iterator[int]:
        """Keeps the model at one version inside this block, and gives its number.

        A model that follows needs this around any use but its own call, such as ``model.user_tower(ids)``.
        """
        self._keep_following()
        with self._lock:
            self._lock.wait_for(lambda: self._thread.holds or not self._is_changing)
            self._holders, self._thread.holds = self._holders + 1, self._thread.holds + 1
        try:
            yield self.number
        finally:
            with self._lock:
                self._holders, self._thread.holds = self._holders - 1, self._thread.holds - 1
                self._lock.notify_all()

    @contextmanager
    def _alone(self) -> Iterator[None]:
        """Keeps the other threads' calls out. Only the thread that has ``_refreshing`` may ask."""
        self._thread.holds += 1
        try:
            with self._lock:
                self._is_changing = True
                self._lock.wait_for(lambda: not self._holders)
            yield
        finally:
            self._thread.holds -= 1
            with self._lock:
                self._is_changing = False
                self._lock.notify_all()

    def _refuse_if_held(self, call: str) -> None:
        if self._thread.holds:
            raise RuntimeError(f"{call}() would wait for ever inside held(), or inside a call of the model")

    def _holding(self, forward: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(forward)
        def call(*args: Any, **options: Any) -> Any:
            while True:
                spare = _copy_if_possible((args, options)) if self._interval else None  # It may change them.
                try:
                    with self.held() as number, self._fetched_together((args, options)):
                        return forward(*args, **options)
                except VersionGone:
                    if self._interval is None or self._thread.holds:
                        raise
                    if self.number == number:
                        self.refresh()
                    if self.number == number or spare is None:
                        raise
                    args, options = spare

        return call

    @contextmanager
    def _fetched_together(self, inputs: Any) -> Iterator[None]:
        """One round trip for the lookups whose ids earlier calls had among their inputs, as in training."""
        if not isinstance(self._source, Service) or self._thread.rows_of or self._thread.seen is not None:
            yield
            return
        guessed: list[Any] = self._guesser.guess(inputs)
        lookups = [(table.name, asked[0][0]) for table, asked, _ in guessed]
        if lookups and self._source.calls_for(lookups) == 1:
            keys = ((table, ids.tobytes()) for table, ids in lookups)
            self._thread.fetched = dict(
                zip(keys, self._source.rows_at_once(self.number, lookups), strict=True)
            )
        seen = self._thread.seen = []
        try:
            yield
        finally:
            self._thread.fetched, self._thread.seen = {}, None
        if len(seen) > 1:
            self._guesser.learn(inputs, seen)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _rows_of(self, table: str, dim: int, ids: Tensor) -> Tensor:
        if self._thread.rows_of:
            return self._thread.rows_of(table, dim, ids)
        if may_be_traced():
            refuse_export()
        self._require_held()
        return self._look_up(table, dim, ids)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _weight_of(self, module: Any) -> Tensor:
        """It is read once for each version, and an export takes it as it does a dense weight."""
        table, height, like = module.table, module.num_embeddings, module._like
        is_small = height is not None and (
            table.name in self._small or 4 * height * table.dim <= _SMALL_TABLE_BYTES
        )
        # A version has zeros for a bag's padding, whatever the weight had there.
        if not is_small or (isinstance(module, nn.EmbeddingBag) and module.padding_idx is not None):
            raise WeightError(
                f"the table {table.name!r} has no weight in a scorer, since it is not small, or is a padded "
                "bag's. For its rows, call a module with their ids"
            )
        self._require_held()
        if (key := (table.name, height, like.dtype, like.device)) not in (read := self._read_weights):
            with torch.inference_mode(False):
                rows = self._source.rows(self.number, table.name, np.arange(height))
                read[key] = torch.from_numpy(rows).to(like)
        return read[key]

    def _require_held(self) -> None:
        if self._interval and not self._thread.holds:
            raise RuntimeError(
                "a part of a model that follows versions was called by itself, so it could mix two of them. "
                "Call it inside `with loaded.held():`, where `loaded` is what load_version returned."
            )

    def _look_up(self, table: str, dim: int, ids: Tensor) -> Tensor:
        flat, rows = host_ids(ids), None
        if self._thread.seen is not None:
            self._thread.seen.append((self._by_name[table], [(flat, None)], None))
            rows = self._thread.fetched.pop((table, flat.tobytes()), None)
        rows = self._source.rows(self.number, table, flat) if rows is None else rows
        return torch.from_numpy(rows).view(*ids.shape, dim)

    def _weights_of(self, version: Version, device: torch.device) -> dict[str, Tensor]:
        """Raises unless the version fits the model."""
        dense = _unwrapped(version.dense, self._dense)
        of_ranks = {it: own for it in dense if (own := _OF_RANK.sub("", it)) != it and it not in self._dense}
        ours = {("weight", name): it for name, it in self._dense.items()}
        theirs = {("weight", name): it.shape for name, it in dense.items() if name not in of_ranks}
        ours |= {("table", it.name): (it.dim,) for it in self._tables}
        theirs |= {("table", name): (it,) for name, it in version.dims.items()}
        faults = [
            f"the {key[0]} {key[1]!r} is {ours.get(key, 'missing')} in the model and "
            f"{theirs.get(key, 'missing')} there"
            for key in sorted(ours.keys() | theirs.keys() if self._strict else ours)
            if ours.get(key) != theirs.get(key)
        ]
        faults += [
            f"its ranks each had their own {it!r} (to take rank 0's, name it in `resized`)"
            for it in dict.fromkeys(of_ranks.values())
            if it in self._dense and not is_named([it], self._resized)
        ]
        layouts = self._layouts_of(version)
        applied = {key for key, it in self._collections.items() if it in layouts}
        uses: Any = [
            {field: it for field, it in use.items() if field != "column" or use["key"] not in applied}
            for use in self._uses
        ]
        faults += differences(uses, version.uses, self._resized, strict=self._strict)
        if faults:
            raise RowsMismatch(
                f"version {version.number} is not of this model: {'; '.join(faults[:8])}. If only tables' "
                f"names differ, pass `prefix` or `tables`. To leave parts out, pass strict=False. {IF_MEANT}"
            )
        present = self._model.state_dict()
        like = {
            name: (device if present[name].is_meta else present[name].device, present[name].dtype)
            for name in self._dense
        }
        with torch.inference_mode(False):
            return {name: torch.from_numpy(dense[name]).to(*it) for name, it in like.items()}

    def _layouts_of(self, version: Version) -> dict[nn.Module, Layout]:
        """Of the collections that have no feature which the trained ones lacked."""
        layouts, trained = (
            {},
            sorted((it for it in version.uses if "column" in it), key=lambda it: it["column"]),
        )
        for key, module in self._collections.items():
            own = {it["feature"] for it in self._uses if it["key"] == key}
            its = {it["feature"]: it for it in trained if it.get("key") == key and it["feature"] in own}
            if its.keys() == own:
                layouts[module] = Layout([*its], any(it["is_weighted"] is None for it in its.values()))
        return layouts

    def _set(self, version: Version, weights: dict[str, Tensor]) -> None:
        """Gives the model a version's weights.

        Each tensor gets new memory but stays the same object, since a model may hold it in a list too.
        """
        with _CHANGE:
            for name, it in self._model.state_dict(keep_vars=True).items():
                if name in weights and not it.is_meta:
                    it.data, weights[name] = weights[name], it
            self._model.load_state_dict(weights, strict=False, assign=True)
            self.number, self.step = version.number, version.step
            self._layouts.clear()
            self._layouts.update(self._layouts_of(version))
            self._small = {it["table"] for it in version.uses if it.get("is_small")}
            self._read_weights: dict[object, Tensor] = {}

    def _start_afresh(self) -> None:
        """Makes the locks anew. A forked process needs that too, since it has none of the other threads."""
        self._thread: _Thread = getattr(self, "_thread", None) or _Thread()
        self._lock, self._refreshing, self._has_follower = threading.Condition(), threading.Lock(), False
        self._holders, self._is_changing = self._thread.holds, False

    def _keep_following(self) -> None:
        with self._lock:
            if self._interval and not self._has_follower:
                self._has_follower = True
                arguments = ref(self), self._interval
                threading.Thread(target=_follow, args=arguments, name="embank-follow", daemon=True).start()


class _Thread(threading.local):
    holds = 0
    rows_of: RowsOf | None = None
    """Takes the version's place while this thread exports the model."""
    seen: list[Any] | None = None
    """The lookups of its present call."""

    def __init__(self) -> None:
        self.fetched: dict[tuple[str, bytes], Values] = {}
        """Rows for that call, by their table and the very ids."""


def _copy_if_possible(inputs: Any) -> Any:
    with suppress(RuntimeError):
        return copy_of(inputs)


def _follow(alive: Callable[[], LoadedVersion | None], interval: float) -> None:
    logged = ""
    while not time.sleep(interval) and (loaded := alive()):  # type: ignore[func-returns-value]
        try:
            loaded.refresh()
        except Exception as error:
            if logged != str(error):
                logging.getLogger("embank").warning("the model stays at version %s: %s", loaded.number, error)
        logged = loaded._failure
        del loaded


def _tables_of(
    model: nn.Module, version: Version, prefix: str, given: Mapping[str, str]
) -> dict[nn.Module, ServedTable]:
    """The modules whose weight is not among the dense ones. Tied ones have the table of the first."""
    found, by_weight = dict[nn.Module, ServedTable](), dict[int, str]()
    dense = _unwrapped(version.dense, model.state_dict())
    for name, module in model.named_modules():
        if isinstance(module, Served):
            found[module] = module.table
        elif isinstance(module, nn.Embedding | nn.EmbeddingBag) and f"{name}.weight".lstrip(".") not in dense:
            if type(module).forward not in (nn.Embedding.forward, nn.EmbeddingBag.forward):
                raise RowsMismatch(f"the embedding {name!r} has a forward of its own, and no dense weight")
            table = by_weight.setdefault(id(module.weight), given.get(name, table_name(prefix, name)))
            found[module] = ServedTable(table, module.embedding_dim)
    if unused := given.keys() - {name for name, it in model.named_modules() if it in found}:
        raise ValueError(f"`tables` names {sorted(unused)}, which are not embeddings that need a table")
    return found


def _unwrapped(dense: dict[str, Any], own: Mapping[str, Any]) -> dict[str, Any]:
    """Without what DDP and ``torch.compile`` add to the names."""
    dense = {name.replace("_orig_mod.", ""): it for name, it in dense.items()}
    wrapper = re.compile(r"^(rank\d+\.)?module\.")
    is_wrapped = dense.keys().isdisjoint(own) and all(map(wrapper.match, dense))
    return {wrapper.sub(r"\1", name): it for name, it in dense.items()} if is_wrapped else dense


def _after_fork() -> None:
    _CHANGE.release()
    for it in _ALL:
        it._start_afresh()


_ALL: WeakSet[LoadedVersion] = WeakSet()
_CHANGE = threading.Lock()
"""Keeps a fork out of a change of weights."""
os.register_at_fork(before=_CHANGE.acquire, after_in_parent=_CHANGE.release, after_in_child=_after_fork)
