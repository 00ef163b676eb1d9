"""Moves the embedding tables of an existing model to the cluster."""

from __future__ import annotations

import sys
import warnings
from collections.abc import Callable
from typing import Any, Literal, TypeVar

import torch
import torch.distributed as dist
from torch import nn

import embank
from embank import Client, Retention, Staleness
from embank._config import Init, Optimizer, Storage
from embank.torch._errors import is_accepting
from embank.torch.modules._converted import convert_in_place
from embank.torch.modules._convertible import find_tables
from embank.torch.modules._creating import NewTable, create_tables
from embank.torch.modules._guess import FetchTogether
from embank.torch.modules._replaced import follow_torchrec
from embank.torch.modules._takeover import taking_over
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._loading import add_load_hooks
from embank.torch.state._state_dict import keep_last_rows
from embank.torch.tensors._bank import UNBOUNDED, Bank

M = TypeVar("M", bound=nn.Module)


def convert(
    model: M,
    client: Client,
    *,
    optimizer: Optimizer | Callable[[str, Any], Optimizer | None] | None = None,
    include: Callable[[str, Any], bool] | None = None,
    init: Init | None = None,
    staleness: Staleness | None = None,
    retention: Retention | Callable[[str, Any], Retention | None] | None = None,
    # "int16" is off by default: see `Storage` in crates/rows/src/storage.rs.
    storage: Storage | Callable[[str, Any], Storage | None] | None = None,
    prefix: str = "",
    # "keep" and "replace" are off by default. Gain: no warning, and with "replace" the module's own weights.
    # Not measured.
    # Why off: "replace" would wipe a job that restarts, and "keep" hides that the rows are not the module's.
    # Turn on: "keep" for a job that restarts, and "replace" for a new experiment.
    # Journal: journal/design/convert.md, journal/bugs/torch/convert-keeps-other-rows-silently.md.
    if_exists: Literal["warn", "keep", "replace"] = "warn",
    small_table_bytes: int = 256 << 20,
    # Off by default. Gain: PyTorch's weight decay and Adam. In torch-rechub with a decay of 1e-3, log loss
    # was 0.10% over the original's in place of 1.05% (means of ten seeds).
    # Why off: a step costs as much as a batch of all rows, so it suits only small tables, and a table's rule
    # should not depend on its size.
    # Turn on: for small tables of a model that was tuned with weight decay or `torch.optim.Adam`.
    # Journal: journal/design/weight-decay.md.
    step_all_rows: bool = False,
    group: dist.ProcessGroup | None = None,
) -> M:
    """Moves every ``nn.Embedding`` and ``nn.EmbeddingBag`` of ``model`` to the cluster, with its weights.

    That covers TorchRec's ``EmbeddingBagCollection`` and ``EmbeddingCollection``, which are made of them.
    Each table is named after its module, such as ``emb_l.3``. Padding, tied weights, frozen weights, the
    device and the dtype are kept. From its second call on, the model fetches the rows of all its tables in
    one exchange with each server.

    The modules and their weights stay the objects that they were, so whatever has kept one follows along.
    An operation on a weight then works as in PyTorch or raises :class:`WeightError`, apart from the limits in
    ``docs/reference/pytorch-compatibility.md``.

    Call it on every rank, before wrapping the model and before making its optimizers. Of the ranks that
    have a table, the first gives its weights. Moving weights needs an owner's token. Under NCCL, call
    ``torch.cuda.set_device`` first, as for any of PyTorch's collectives on objects.

    ``optimizer``, ``retention`` and ``storage`` are each one for all tables, or a function like ``include``
    that returns each table's, or ``None`` for the default.

    Args:
        model: It is changed in place.
        client: The cluster to move the tables to.
        optimizer: The rule for the rows. By default the one that ``apply_optimizer_in_backward`` has
            attached, or else as for :meth:`embank.Client.table`.
        include: Takes a module's name and the module, and says whether to move it. For example,
            ``lambda name, module: module.num_embeddings > 1000`` leaves the small tables dense.
        init: The first values of rows that the module has no weights for: all of them if it is on the
            ``meta`` device, and otherwise those beyond ``num_embeddings``. By default what a TorchRec
            config or a subclass's ``reset_parameters`` says, or else as for :meth:`embank.Client.table`.
        staleness: For all the tables.
        retention: Which rows the servers keep, as for :meth:`embank.Client.table`.
        storage: With ``"int16"`` the servers keep the values in half the bytes, and round them to that.
        prefix: Goes before each table's name, to tell models on one cluster apart.
        if_exists: What to do about a table that exists with other rows than the module's. ``"keep"`` its
            rows, as a job that restarts should; ``"replace"`` them; or keep them and ``"warn"``. If they have
            been trained, a step or a save then raises :class:`RowsMismatch` until you resume, load or restore
            them. In each case a model that was converted to that table earlier, on this client, raises from
            then on.
        small_table_bytes: The ``weight`` of a table up to this size can be read, as for evaluation.
            ``state_dict()`` holds its rows, and ``load_state_dict()`` puts them back.
        step_all_rows: Gives every row up to ``num_embeddings`` an optimizer step whenever its table has a
            gradient, as PyTorch does unless the module has ``sparse=True``. Weight decay and Adam then
            compute what PyTorch's do. A step costs as much as a batch of all the rows, so every table must
            be small. ``staleness`` is then ``Staleness(slack=0)`` by default. On several hosts,
            such tables may have about shards x 240 MiB / hosts in all. A larger step ends the job.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        ``model``.

    Raises:
        ValueError: A module cannot be moved without changing what the model computes. Nothing has changed.

    Example::

        model = embank.torch.convert(model, client, optimizer=embank.Adagrad(lr=0.05))
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
    """
    if not isinstance(client, Client):
        raise TypeError(f"client must come from embank.connect(address) or embank.local(), but is {client!r}")
    if if_exists not in ("warn", "keep", "replace"):
        raise ValueError(f"if_exists must be 'warn', 'keep' or 'replace', not {if_exists!r}")
    ranks = Ranks(group)
    weights = ranks.on_all(lambda: find_tables(model, include, prefix, init, (optimizer, retention, storage)))
    if step_all_rows:
        ranks.on_all(lambda: _refuse_large(weights, small_table_bytes))
        staleness = staleness or Staleness(slack=0)  # Or rare rows would seem popular, and earn leases.
    ours = _names_to_create(ranks, weights)
    if not step_all_rows:
        _warn_of_lazy_adam([it for it in weights if isinstance(it.optimizer, embank.Adam)])
    taken = set() if is_accepting() and if_exists != "replace" else {it.name for it in weights}
    ranks.on_all(lambda: keep_last_rows(client, lambda it: it.height != UNBOUNDED and it.names[0] in taken))
    client._before_close.add(keep_last_rows)

    own, settings = [it for it in weights if it.name in ours], (init, staleness, if_exists, step_all_rows)
    device = next((it.device for it in model.parameters() if not it.is_meta), torch.device("cpu"))
    with taking_over(client, {it.name for it in weights}, if_exists, ranks):
        used = ranks.on_all(lambda: _warn_of_other_rows(create_tables(client, own, *settings)))
        trained = {name for theirs in ranks.gather(used) for name in theirs if theirs[name]}
        tables = client.table_many({it.name: it.settings(staleness) for it in weights})
        if step_all_rows:
            _warn_of_sparse_eps(tables)
    for weight, table in zip(weights, tables, strict=True):
        if init is not None:
            table._named["init"] = init
        is_small = weight.parameter.nbytes <= small_table_bytes
        bank = Bank([table], len(weight.parameter), is_small, step_all_rows)
        bank.saved.of_earlier_run = trained & {table.name}
        convert_in_place(weight.modules, bank, device)
    add_load_hooks(model)
    if "torchrec" in sys.modules:
        follow_torchrec()
    # Callers such as Lightning skip the model's own forward, so its parts get the hooks too.
    for parent in model.modules():
        FetchTogether.attach(parent)
    return model


def _names_to_create(ranks: Ranks, weights: list[NewTable]) -> set[str]:
    """The tables that no lower rank has."""
    first: dict[str, tuple[int, tuple[int, ...]]] = {}
    for rank, shapes in enumerate(ranks.gather({it.name: tuple(it.parameter.shape) for it in weights})):
        for name, shape in shapes.items():
            if first.setdefault(name, (rank, shape))[1] != shape:
                raise ValueError(
                    f"the ranks have different tables called {name!r}. If each has tables of its own, "
                    "give each its own `prefix`."
                )
    return {name for name, (rank, _) in first.items() if rank == ranks.rank}


def _refuse_large(weights: list[NewTable], small_table_bytes: int) -> None:
    if large := [it.name for it in weights if it.parameter.nbytes > small_table_bytes]:
        raise ValueError(
            f"the tables {large} are too large for step_all_rows. Leave them out with `include`, and convert "
            "them in a second call, or raise `small_table_bytes`."
        )


def _warn_of_other_rows(used: dict[str, bool]) -> dict[str, bool]:
    for name in used:
        warnings.warn(
            f"the table {name!r} exists, so the model gets its rows and not the module's weights. "
            'Pass if_exists="keep" if the job is carrying on, "replace" to start afresh, or another prefix.',
            RuntimeWarning,
            stacklevel=5,
        )
    return used


def _warn_of_lazy_adam(weights: list[NewTable]) -> None:
    """A module without ``sparse=True`` cannot have been trained by ``SparseAdam``."""
    dense = [it.name for it in weights if it.parameter.requires_grad and not it.modules[0].sparse]
    if dense:
        warnings.warn(
            "embank.Adam is lazy, like torch.optim.SparseAdam: it moves only the rows in the batch, so "
            f"{dense} will not train as under torch.optim.Adam. One model ended with 5% to 7% more log "
            "loss. For small tables pass step_all_rows=True, which matches PyTorch, as Adagrad does at any "
            "size. If lazy Adam is what you want, make the embeddings with sparse=True.",
            RuntimeWarning,
            stacklevel=3,
        )


def _warn_of_sparse_eps(tables: list[embank.Table]) -> None:
    """A table keeps its rule, so that a job that has begun on it can go on."""
    if names := [it.name for it in tables if not getattr(it.optimizer, "corrects_eps", True)]:
        warnings.warn(
            f"the tables {names} exist with the Adam of torch.optim.SparseAdam, whose eps is up to 32 times "
            "that of torch.optim.Adam in a row's first steps. To start afresh with the latter, pass "
            'optimizer=embank.Adam(...) and if_exists="replace".',
            RuntimeWarning,
            stacklevel=3,
        )
