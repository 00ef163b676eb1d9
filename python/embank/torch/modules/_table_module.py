"""The base of every module: its weights, its lookups, and how it is moved, saved or copied."""

from __future__ import annotations

import copy
from collections.abc import Callable, Mapping, Sequence
from itertools import count
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel
from typing_extensions import Self

from embank import Client, Job, Table
from embank.torch import _device
from embank.torch._errors import LEAVE_IT_OUT, WeightError, is_accepting
from embank.torch._tracing import is_in_backward, may_be_traced, refuse_export
from embank.torch.modules._calls import WATCHERS, Calls, announce, new_calls
from embank.torch.modules._paddings import Padding, paddings_by_table
from embank.torch.ranks._fsdp import (
    Unit,
    UnitFinder,
    is_fsdp_in_use,
    keep_from_fsdp,
    refuse_replicated,
    show_scalers_the_tables_first,
)
from embank.torch.state import _rules  # noqa: F401 (`_rules` only installs itself)
from embank.torch.state._loading import load_module
from embank.torch.state._state_dict import entry_for
from embank.torch.tensors._autograd import attach
from embank.torch.tensors._bank import Bank, BankModule
from embank.torch.tensors._kernels import Form, Wanted
from embank.torch.tensors._lookup import Asked, Call, fetch
from embank.torch.tensors._weight import Weight, cannot_write, new_weight

_NOT_COPIED = "_calls", "_bank", "_named_banks", "_fsdp", "_port", "_key_tensor"
_KEYS = count()

MODULES: WeakValueDictionary[int, TableModule] = WeakValueDictionary()
"""Every module by its ``_key``, since an operator's arguments can be numbers but not objects."""


class TableModule(BankModule):
    """A module that looks rows up in tables. It has one parameter, a ``Weight``, for each of its banks."""

    _takes_tensor = False
    """Whether ``forward``'s first argument is simply a tensor of ids."""
    _names_its_tables = False
    """Whether its tables are named after its place in a model, so that another model may get them too."""
    _follows_padding = False
    """Whether a lookup may change ``_pads_with_zeros``, when a compiled graph is already running."""
    _fresh_starts = 0
    """Rises with each load and full save. All guesses are then forgotten, since a job that resumes has none,
    and one that goes on must fetch and add up in the same way to get the same bits.
    """

    def __new__(cls, *args: Any, **options: Any) -> Self:
        """Given a scorer's ``ServedTable``, this makes a module that needs no cluster."""
        given = args[0] if args else options.get("table") or options.get("features")
        table: Any = next(iter(given.values()), None) if isinstance(given, Mapping) else given
        make = table._stand_in_for(cls) if hasattr(type(table), "_stand_in_for") else None
        return make(*args, **options) if make else super().__new__(cls)

    def __init__(
        self, banks: Mapping[str, Bank], device: torch.device | str | None, dtype: torch.dtype | None
    ) -> None:
        super().__init__()
        self._adopt({name: new_weight(bank, dtype, device) for name, bank in banks.items()})

    def prefetch(self, input: Any, steps_ahead: int = 1) -> None:
        """Announces a later ``forward(input)``, as :meth:`embank.Table.prefetch` does, and returns at once.

        Does nothing in evaluation mode, which leaves the cache alone.
        """
        if self.training:
            [call] = new_calls([(self, self._ask(input), None)])
            announce([self], [call], steps_ahead)
            self._calls.expect(call)

    def reset_parameters(self) -> None:
        """Does nothing to rows that still have the first values of their table's ``init``, or else raises."""
        for bank in self._banks:
            if bank.last_gradient_at >= 0:
                raise cannot_write(bank)

    def register_parameter(self, name: str, param: nn.Parameter | None) -> None:
        if name in self._names and param is not self._parameters.get(name):
            raise cannot_write(self._banks[self._names.index(name)])
        super().register_parameter(name, param)

    def __getstate__(self) -> dict[str, Any]:
        """A pickled module shares the rows, as one that is sent to a worker must. It gets new weights."""
        state = {key: it for key, it in super().__getstate__().items() if key not in _NOT_COPIED}  # type: ignore[no-untyped-call]
        forms = [(it.dtype, it.device, it.requires_grad) for it in self._weights().values()]
        return state | {"_parameters": self._parameters | dict(zip(self._names, forms, strict=True))}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)  # type: ignore[no-untyped-call]
        forms, pairs = state["_parameters"], zip(self._names, self._banks, strict=True)
        self._adopt({name: new_weight(bank, *forms[name]) for name, bank in pairs})
        self.tables = state["tables"]

    def __deepcopy__(self, memo: dict[int, Any]) -> nn.Module:
        if not is_accepting():
            raise WeightError(
                f"the rows of {self._table_names} are too many for a copy of the model to hold. Take a "
                "snapshot with embank.torch.save. For a copy that shares the live rows, copy inside "
                "`with embank.torch.accept_current_rows():`."
            )
        twin = memo[id(self)] = type(self).__new__(type(self))
        twin.__setstate__(copy.deepcopy(self.__getstate__(), memo))
        return twin

    def _adopt(self, weights: Mapping[str, Weight]) -> None:
        """Makes these the module's parameters."""
        self._names, self._banks = list(weights), [it.source.bank for it in weights.values()]
        self._bank = self._banks[0]
        self._named_banks = tuple(zip(self._names, self._banks, strict=True))
        self._parameters.update(weights)  # type: ignore[arg-type]
        self.tables = tuple(table for it in self._banks for table in it.tables)
        self._table_names = [it.name for it in self.tables]
        self._width = self._banks[0].shape[1]
        self._calls, self._fsdp, self._key = Calls(), UnitFinder(), next(_KEYS)
        MODULES[self._key] = self
        for bank in self._banks:
            bank.modules.add(self)
            bank.client._paddings = _paddings_of_client
            bank.client._last_paddings.update(dict.fromkeys(bank.names, self.padding_idx))
        keep_from_fsdp(self)
        self._follow_weights()

    def _weights(self) -> dict[str, Weight]:
        weights = {name: bank.weight() for name, bank in zip(self._names, self._banks, strict=True)}
        for name, weight in weights.items():
            if weight is None or self._parameters.get(name) is not weight:
                refuse_replicated(self._fsdp.find(self), self._table_names)
                raise WeightError(
                    f"the weight of {self._table_names} was replaced, as by functional_call or pruning, but "
                    f"a lookup always gives the rows on the cluster. {LEAVE_IT_OUT}"
                )
        return weights

    def _follow_weights(self) -> None:
        """Notes what ``forward`` needs to know of the weights, which a compiled graph must not touch."""
        weight = self._banks[0].weight()
        self._dtype: torch.dtype = weight.dtype
        self._device: torch.device = weight.device

    def _forget_fetched_rows(self) -> None:
        self._calls.ready.clear()
        self._calls.form = None
        self._fresh_starts += 1

    def _follow_fsdp(self) -> Unit | None:
        """Does what FSDP2 would have done to the weights, had it not left them out."""
        show_scalers_the_tables_first()
        if unit := self._fsdp.find(self):
            if not self._banks[0].is_under_fsdp and self._device.type == "cpu" != unit.device.type:
                self.to(unit.device)
            for bank in self._banks:
                bank.is_under_fsdp = True
                if bank.trainer:
                    bank.trainer.fsdp_units.add(unit)
        return unit

    def _cast(self, output: Tensor) -> Tensor:
        dtype = (_dtype_under_fsdp(self._key) if is_fsdp_in_use() else None) or self._dtype
        return output if output.dtype == dtype else output.to(dtype)

    def _apply(self, fn: Callable[[Tensor], Tensor], recurse: bool = True) -> TableModule:
        """This is ``to()``. It changes where lookups go, and the rows stay on the cluster."""
        weights = self._weights()
        self._parameters.update(dict.fromkeys(weights))
        try:  # For whatever else a subclass holds.
            super()._apply(fn, recurse)  # type: ignore[no-untyped-call]
        finally:
            self._parameters.update(weights)  # type: ignore[arg-type]
        for weight, bank in zip(weights.values(), self._banks, strict=True):
            like = fn(torch.empty(0, dtype=weight.dtype, device=weight.device))
            if (like.dtype, like.device) != (weight.dtype, weight.device):
                gradient, weight.grad = weight.grad, None
                with torch.inference_mode(False):
                    moved = Weight.of(weight.source, bank.shape, like.dtype, like.device)
                    Tensor.data.__set__(weight, moved)  # type: ignore[attr-defined]
                if gradient is not None:
                    weight.grad = converted = gradient.to(like)
                    if hasattr(gradient, "source"):
                        converted.source.stage = gradient.source.stage
                bank.era += 1
                for module in bank.modules:
                    module._follow_weights()
        return self

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        if not keep_vars:
            destination.update({prefix + name: entry_for(it) for name, it in self._weights().items()})

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any) -> None:
        load_module(self, state_dict, prefix, *args)

    def _ask(self, input: Any) -> Asked:
        """What ``forward(input)`` looks up."""
        raise NotImplementedError

    def _pull(self, asked: Asked, forms: list[Form], *, may_recur: bool = False) -> Any:
        """The outputs for these ids, given a form for each bank.

        With ``may_recur``, the next call's output may be prepared in the same form.
        """
        if may_be_traced():
            refuse_export()
        with_grad, has_graph, parameters = torch.is_grad_enabled(), False, self._parameters
        for name, bank in self._named_banks:
            if (weight := bank.weight()) is None or parameters.get(name) is not weight:
                self._weights()
            has_graph |= with_grad and weight.requires_grad
        form = forms[0]
        call = self._call_for(asked, self.training and with_grad, with_grad, has_graph, form.offsets)
        self._calls.form = form if may_recur else None
        if prepared := call.prepared:
            (made_as, place, output), call.prepared = prepared, None
            is_in_place = place is self._device or place == _device.place_of(self._device)
            if made_as is form and is_in_place and output.requires_grad == has_graph:
                return [output]
        wanted = list(map(Wanted.one, self._banks, call.packs, forms, call.rows))
        return attach(wanted, [call] * len(forms), self._device)

    def _call_for(
        self, asked: Asked, training: bool, with_grad: bool, has_graph: bool, offsets: bytes | None = None
    ) -> Call:
        """The call with its rows, which are fetched unless they are at hand."""
        for bank in self._banks:
            if bank.is_superseded or bank.saved.check:
                bank.before_use()
                bank.saved.before_lookup(bank)
        self._before_lookup(training)
        unit, calls = self._follow_fsdp() if is_fsdp_in_use() else None, self._calls
        trainer = self._banks[0].trainer
        if with_grad and trainer and trainer.membership:
            self._refuse_other_reductions(trainer, unit)  # A compiled lookup has no graph here, but gets one.
        # Activation checkpointing repeats forward during backward. By then other workers may
        # have changed the rows, and the gradient must belong to the values that gave the loss.
        if is_in_backward() and (call := calls.find_earlier(asked)):
            return call
        call = calls.take(asked, training)
        if call is None or (self.padding_idx is not None and call.padding != self._padding()):
            [call] = new_calls([(self, asked, None)])
        if group := call.group:
            group.serve(call)
        if not call.rows:
            self._fetch(call, training)
        if with_grad and not training and trainer:  # A module may be trained in eval mode, which only reads.
            for bank, packed in zip(self._banks, call.packs, strict=True):
                bank.hold_expiry(has_read_rows=True)
                packed.backdate()
        calls.remember(call, self.training, has_graph)
        for watch in [*WATCHERS.by_id.values()]:
            watch.note((self, asked, offsets), training, with_grad)
        return call

    def _fetch(self, call: Call, training: bool) -> None:
        call.rows = fetch(self._bank, call.packs, training)

    def _before_lookup(self, training: bool) -> None:
        """Lets a subclass prepare for a lookup, or refuse it by raising."""

    def _refuse_other_reductions(self, trainer: Any, unit: Unit | None) -> None:
        """Raises if DDP or FSDP2 would average the dense gradients over other ranks than the rows' gradient.

        This runs in ``forward``, since the optimizer may never have seen the model's wrapper.
        """
        if self._banks[0].weight().requires_grad:
            trainer.check_hook(self._banks[0])
        if not (membership := trainer.membership).assumes_all_ranks:
            return
        ddp = DistributedDataParallel._active_ddp_module
        size = ddp.process_group.size() if ddp else unit and unit.ranks()
        if size and size < membership.ranks.size and any(it.weight().requires_grad for it in self._banks):
            raise WeightError(
                f"DDP or FSDP averages this model's gradients over {size} of the {membership.ranks.size} "
                f"ranks, but those of {self._table_names} would be averaged over all. Give the same "
                "group to embank.torch.Optimizer, as `group`. If all ranks are meant to train these rows "
                "together, pass group=torch.distributed.group.WORLD."
            )

    def _is_training_call(self) -> bool:
        return self.training and torch.is_grad_enabled()


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _dtype_under_fsdp(key: int) -> torch.dtype | None:
    module = MODULES[key]
    return unit.dtype if (unit := module._fsdp.find(module)) else None


def table_modules(model: nn.Module) -> list[TableModule]:
    """Every module in ``model`` that uses a table; an error if there is none."""
    if not isinstance(model, nn.Module):
        raise TypeError(f"pass the model itself, not {type(model).__name__}")
    modules = [module for module in model.modules() if isinstance(module, TableModule)]
    if not modules:
        raise ValueError(f"{type(model).__name__} holds no embank.torch module")
    return modules


def job_of(modules: Sequence[TableModule]) -> Job | None:
    """The job of the first module that is in one."""
    for module in modules:
        if (bank := module._banks[0]).client._jobs and (job := bank.tables[0].job):
            return job
    return None


def check_table(module: nn.Module, table: Table) -> Table:
    if not isinstance(table, Table):
        raise TypeError(
            f"{type(module).__name__} takes an embank table, not {type(table).__name__}: make one with "
            "client.table(name, dim=..., optimizer=..., init=...). It needs no row count."
        )
    return table


def live_modules() -> list[TableModule]:
    """Every module of this process. Another thread may be making one meanwhile."""
    return [module for it in MODULES.valuerefs() if (module := it()) is not None]


def identity(table: Table) -> tuple[object, str]:
    """Equal for two handles that share one cache, as those of two calls to ``client.table(name)`` do."""
    return table.client, table.name


def _paddings_of_client(client: Client) -> list[tuple[str, Padding | None]]:
    modules = live_modules()
    last = client._last_paddings.copy()  # Those modules may be gone, and their id trained since.
    earlier = {name: Padding(int(it) % 2**64, True) for name, it in last.items() if it is not None}
    modules = [it for it in modules if last.keys() & it._table_names]  # The others' tables were dropped.
    return list((earlier | paddings_by_table(it for it in modules if it._banks[0].client is client)).items())
