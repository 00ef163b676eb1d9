"""Turns an ``nn.Embedding`` or ``nn.EmbeddingBag`` into embank's module where it stands, and back.

The module stays the same object, and an instance of PyTorch's class. A list that has kept it therefore looks
up the live rows, and code that finds embeddings by ``isinstance`` does not pass it by.
"""

from __future__ import annotations

import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

import embank
from embank import Table
from embank.torch import _anchor, _fingerprint
from embank.torch._anchor import WeightError
from embank.torch._guess import FetchTogether
from embank.torch._handed_out import Behind, as_it_is, forget_writes, hand_out, refuse_writes
from embank.torch._loading import (
    differing_ids,
    fingerprint_as_weight,
    is_being_gathered,
    is_called_by,
    is_restored_to,
    load_rows,
)
from embank.torch._lookup import Call
from embank.torch._modules import Embedding, EmbeddingBag
from embank.torch._table_module import MODULES, TableModule, table_modules
from embank.torch._uncopied import refuse_uncopied
from embank.torch._weight import Weight, cannot_write

M = TypeVar("M", bound=nn.Module)
Plain = nn.Embedding | nn.EmbeddingBag


class Converted(TableModule):
    """What a converted module has beyond one made from a table. ``num_embeddings`` limits nothing."""

    _weight: Weight
    _has_imported_rows: bool
    _options: tuple[object, ...]
    _plain_class: type[nn.Module]
    _plain_attributes: set[str]
    _is_superseded = False
    """Whether a later ``convert`` has given this module's table to another model."""
    _has_warned_of_size = False
    _steps_all_rows: bool
    _follows_padding = True
    _has_unstored_padding = False
    """Such a row counts as zeros. Any update would store it, with the values of the table's ``init``."""

    @property
    def weight(self) -> Weight:
        return self._weight

    @weight.setter
    def weight(self, _value: object) -> None:
        raise cannot_write(self.tables[0].name)

    @property
    def sparse(self) -> bool:
        """DDP asks this about the anchor's gradient. The module's own answer is kept for ``revert``."""
        return False

    @sparse.setter
    def sparse(self, value: bool) -> None:
        vars(self)["sparse"] = value

    def reset_parameters(self) -> None:
        if self._has_imported_rows:
            raise cannot_write(self.tables[0].name)
        super().reset_parameters()

    def __getstate__(self) -> dict[str, Any]:
        refuse_writes(self._weight)
        return super().__getstate__() | {"_weight": self._weight.recipe}

    # `set_state_dict` would ask for that key even of a small table, so `_save_to_state_dict` writes it.
    get_extra_state = nn.Module.get_extra_state

    def named_parameters(
        self, prefix: str = "", recurse: bool = True, remove_duplicate: bool = True
    ) -> Iterator[tuple[str, nn.Parameter]]:
        """PyTorch's ``set_state_dict`` takes these for the keys of the state dict, so it is told those."""
        parameters = super().named_parameters(prefix, recurse, remove_duplicate)
        if recurse or not is_called_by("_load_model_state_dict"):
            return parameters
        if self.weight.is_small and not _fingerprint.are_rows_loaded_apart():
            return iter([("weight", self.weight)])
        return iter([*parameters, ("_extra_state", nn.Parameter(torch.empty(0, device=self.anchor.device)))])

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        """A small table has the plain module's one key. Tracers ask to ``keep_vars``, and want parameters."""
        wants_rows = not keep_vars and not _fingerprint.are_rows_saved_apart()
        if wants_rows and self.weight.is_small and (rows := self._rows_for_state_dict()) is not None:
            destination[f"{prefix}weight"] = rows
            return
        refuse_writes(self.weight)
        if wants_rows and _fingerprint.current_check() and not self._has_warned_of_size:
            self._has_warned_of_size = True
            problem, setting = "is too large", "convert's `small_table_bytes`"
            if self.weight.is_small:
                problem, setting = "has ids beyond num_embeddings, and so is too large", "num_embeddings"
            warnings.warn(
                f"the table {self.tables[0].name!r} {problem} for state_dict() to hold its rows, so "
                "loading this state will raise once they have been trained on. Keep the best model with "
                f"embank.torch.save, or raise {setting}.",
                RuntimeWarning,
                stacklevel=2,
            )
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[f"{prefix}_extra_state"] = TableModule.get_extra_state(self)

    def _rows_for_state_dict(self) -> Tensor | None:
        """``None`` if the plain module's weight would lack some of the table's rows."""
        rows, has_rows_beyond = self.weight.read_and_look_beyond()
        is_distributed = is_called_by("_get_model_state_dict")
        if has_rows_beyond:
            # Such a checkpoint loads only into the keys and shapes that it was saved with, which a new
            # cluster must give too.
            return fingerprint_as_weight(self.weight) if is_distributed else None
        return rows if is_being_gathered(self.weight) else hand_out(self.weight, rows)

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any) -> None:
        if not self.weight.is_small or {prefix + _anchor.NAME, f"{prefix}_extra_state"} & state_dict.keys():
            forget_writes(self.weight)
            return super()._load_from_state_dict(state_dict, prefix, *args)
        if not _fingerprint.current_check():
            _fingerprint.note_settled(self.tables)
        metadata, strict, missing, unexpected, errors = args
        key, others = f"{prefix}weight", list[str]()
        # This runs the hooks, and finds no key of its own.
        nn.Module._load_from_state_dict(self, state_dict, prefix, metadata, strict, [], others, errors)
        unexpected.extend(it for it in others if it != key)
        if (rows := state_dict.get(key)) is None:
            missing.append(key)
        elif not isinstance(rows, Tensor) or rows.shape != self.weight.shape:
            found = getattr(rows, "shape", type(rows).__name__)
            errors.append(
                f"size mismatch for {key}: the state dict has {found}, and the model {self.weight.shape}."
            )
        else:
            if _fingerprint.current_check() and rows is not self.weight:
                refuse_uncopied(self.tables, rows)
                load_rows(self.weight, rows, errors)
            forget_writes(self.weight)

    def _follow_rows(self) -> None:
        with suppress(embank.HistoryChanged, embank.TableDropped, embank.StalenessChanged):
            self.weight.follow_padding()  # A table that is yet to be opened again is followed then.

    def _register(self) -> None:
        super()._register()
        self._weight.owners.add(self)

    def _fetch(self, call: Call, training: bool) -> None:
        if training or not (self._weight.may_keep_rows() and self._weight.snapshot.serve(call.lookups[0])):
            super()._fetch(call, training)

    def _before_lookup(self, training: bool) -> None:
        refuse_writes(self._weight)
        self._before_read(training)
        if self.padding_idx is not None and self._takes_padding_for_zeros():
            weight = self._weight
            may_be_set = weight.is_small or not self._has_unstored_padding
            if (
                may_be_set and not self._gradients.has_optimizer
            ) or weight.followed_through is not weight.table._opened:
                weight.follow_padding()

    def _takes_padding_for_zeros(self) -> bool:
        """A bag never looks its padding up, but its weight shows that row."""
        return self._pads_with_zeros if isinstance(self, nn.Embedding) else self._has_unstored_padding

    def _before_read(self, training: bool) -> None:
        if training:
            self._weight.snapshot.drop()  # It is about to be out of date, and takes memory.
            if self._gradients.has_optimizer and self.anchor.requires_grad:
                self._weight.warn_of_old_memory()
        if self._is_superseded:
            raise WeightError(
                f"a later convert has given the table {self.tables[0].name!r} to another model. To use both "
                "models, give each its own `prefix`. If they are meant to share their rows, convert the "
                "second inside `with embank.torch.accept_current_rows():`."
            )
        if _options_of(self) != self._options:
            raise WeightError(
                f"padding_idx, max_norm or scale_grad_by_freq of the table {self.tables[0].name!r} was "
                "changed. Set it before convert."
            )
        super()._before_lookup(training)


class ConvertedEmbedding(Converted, Embedding, nn.Embedding):  # type: ignore[misc,override]
    pass


class ConvertedEmbeddingBag(Converted, EmbeddingBag, nn.EmbeddingBag):  # type: ignore[misc,override]
    pass


def convert_in_place(
    modules: Sequence[Plain],
    table: Table,
    device: torch.device,
    *,
    is_small: bool,
    steps_all_rows: bool,
    earlier_tables: int,
) -> None:
    """Makes ``modules``, which share one weight, look ``table`` up. ``device`` replaces ``meta``."""
    parameter = modules[0].weight
    is_meta = parameter.is_meta
    options: dict[str, Any] = {"device": device if is_meta else parameter.device, "dtype": parameter.dtype}
    # Tied modules share these, as they shared the weight and its gradient.
    first = Embedding(table, **options).requires_grad_(parameter.requires_grad)
    first.anchor.data = _anchor.new_anchor(**options, rows=len(parameter)).data
    first._value.note_earlier_tables(earlier_tables)
    _anchor.put_back([first])
    shared = {"_gradients": first._gradients, "_value": first._value}
    weight = Weight.take_over(parameter, table, is_small)
    for plain in modules:
        attributes = vars(plain)
        ours = {
            **vars(Embedding(table, **options)),
            **shared,
            "_weight": weight,
            "_pads_with_zeros": True,
            "_has_imported_rows": not is_meta,
            "_steps_all_rows": steps_all_rows,
            "_options": _options_of(plain),
            "_plain_class": type(plain),
            "_plain_attributes": set(attributes),
        }
        attributes |= {key: value for key, value in ours.items() if key not in attributes}
        attributes["_parameters"] = {_anchor.NAME: first.anchor}
        plain.__class__ = ConvertedEmbedding if isinstance(plain, nn.Embedding) else ConvertedEmbeddingBag
        assert isinstance(plain, Converted)
        plain._register()
    weight.follow_padding()


def check_before_loading(model: nn.Module, state_dict: dict[str, Any], prefix: str, *_args: Any) -> None:
    """A hook of the converted model, so that a table refuses its state before anything is loaded."""
    if not (check := _fingerprint.current_check()):
        return
    for name, module in model.named_modules():
        if not name or not isinstance(module, Converted):
            continue
        weight, state = module.weight, state_dict.get(f"{prefix}{name}._extra_state")
        rows: Any = state_dict.get(f"{prefix}{name}.weight")
        refuse_uncopied(module.tables, rows if state is None else state)
        if isinstance(state, Tensor):
            check(weight.table, _fingerprint.decode(state, 1)[0])
        elif weight.is_small and type(rows) in (Tensor, Behind, nn.Parameter) and rows.shape == weight.shape:
            rows = as_it_is(rows)
            if not is_restored_to(weight, rows):
                differing_ids(weight, rows)


def _options_of(module: Any) -> tuple[object, ...]:
    return module.padding_idx, module.max_norm, module.scale_grad_by_freq


def revert(model: M) -> M:
    """Undoes :func:`convert`: the model gets PyTorch's own modules back, with the trained rows in them.

    It reads the rows from 0 to each module's ``num_embeddings``, which must fit in memory. On several ranks,
    have all of them call :meth:`Optimizer.drain` first. The tables stay on the cluster. Their optimizer's
    state does not come along, so make new optimizers to train on.

    Args:
        model: It is changed in place, and returned. Unwrap it from DDP first.

    Raises:
        ValueError: A module was not made by :func:`convert`, or is tied to one outside ``model``. Nothing
            has changed.
        RowsMismatch: A table has rows beyond ``num_embeddings``. Nothing has changed. Inside
            :func:`accept_current_rows` they are left behind.

    Example::

        torch.save(embank.torch.revert(model).state_dict(), "model.pt")
    """
    everything = table_modules(model)
    modules = [it for it in everything if isinstance(it, Converted)]
    for module in everything:
        if not isinstance(module, Converted) or not set(module.weight.owners) <= set(modules):
            raise ValueError(
                f"the module of {module._gradients.names} was not made by convert, or is tied to one outside "
                "this model. Use Client.export or table.read(ids) for its rows."
            )
    weights = {id(it.weight): it.weight for it in modules}.values()
    for weight in weights:
        refuse_writes(weight)
    found = [(it, *it.read_and_look_beyond()) for it in weights]
    if (names := [it.table.name for it, _, is_beyond in found if is_beyond]) and _fingerprint.current_check():
        raise _fingerprint.RowsMismatch(
            f"the tables {names} have rows beyond num_embeddings, which PyTorch's modules cannot hold. Use "
            "Client.export for them. To leave them behind, revert inside "
            "`with embank.torch.accept_current_rows():`."
        )
    for weight, rows, _ in found:
        owners, parameter = list(weight.owners), weight.give_back(rows)
        for module in owners:
            del MODULES[module._key]
            module._gradients.clear()
            attributes, module.__class__ = vars(module), module._plain_class
            for key in attributes.keys() - attributes["_plain_attributes"]:
                del attributes[key]
            attributes["_parameters"] = {"weight": parameter}
    for parent in model.modules():
        FetchTogether.detach(parent)
        for key, hook in list(parent._load_state_dict_pre_hooks.items()):
            if getattr(hook, "hook", None) is check_before_loading:
                del parent._load_state_dict_pre_hooks[key]
    return model


def refuse_dead_copies(model: nn.Module) -> None:
    """Finds a tie through ``nn.Parameter(weight)`` that ``convert`` did not see, being given only a part."""
    weights = [it.weight for it in model.modules() if isinstance(it, Converted)]
    old = {
        it.old_memory[1]: it.table.name
        for it in weights
        if it.old_memory[1] and it.old_memory[0]() is not None
    }
    for name, parameter in model.named_parameters() if old else ():
        if type(parameter) is nn.Parameter and parameter.requires_grad and parameter.data_ptr() in old:
            raise WeightError(
                f"{name!r} shared its memory with the weight of the table {old[parameter.data_ptr()]!r}, "
                "and would train apart from the rows. Clone it before convert, or leave that table dense "
                "with `include`."
            )


def replace_old_weights(optimizer: torch.optim.Optimizer) -> None:
    """Gives an optimizer that was made before ``convert`` each table's anchor in place of its weight."""
    for group in optimizer.param_groups:
        for position, weight in enumerate(group["params"]):
            if isinstance(weight, Weight):
                anchor = group["params"][position] = weight.owner().anchor
                if state := optimizer.state.pop(weight, None):  # Adagrad makes its state at once.
                    optimizer.state[anchor] = {
                        key: torch.ones_like(anchor) if isinstance(it, Tensor) and it.dim() else it
                        for key, it in state.items()
                    }
