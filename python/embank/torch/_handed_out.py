"""Keeps the rows in a state dict as live as the dense weights beside them.

PyTorch's state dicts hold the model's own tensors, and so follow its training until they are copied. Rows are
a snapshot. Reading the table after every step would cost too much, so when a step or a load leaves them
behind, their tensors become of a class whose first use reads them again.

A write to a state dict's tensors changes the model too. Rows that were written to must be loaded before the
table is used again, so their memory is kept until it has been looked at.
"""

from __future__ import annotations

import ctypes
import gc
import sys
import threading
import warnings
import zlib
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, ref

import torch
from torch import Tensor, UntypedStorage, nn
from torch.utils._pytree import tree_leaves

from embank import Error, Table
from embank.torch._anchor import WeightError, is_about_layout, name_of
from embank.torch._fingerprint import RowsMismatch
from embank.torch._past import Past, past_of
from embank.torch._sharded import is_sharded
from embank.torch._weight import Weight

T = TypeVar("T")


@dataclass
class _HandedOut:
    """Rows that ``state_dict()`` has given out, and the table's ``past`` up to then."""

    table: str
    past: Past
    changes: int
    checksum: int
    weight: ref[Weight]
    tensors: list[ref[Tensor]]
    """The one that was given out, and those that are known to share its memory."""
    is_guarded: bool = False
    """Whether they have been told that it is behind."""
    has_warned: bool = False


_HANDED_OUT: WeakKeyDictionary[UntypedStorage, _HandedOut] = WeakKeyDictionary()
_LOCK = threading.RLock()
"""Keeps another thread from taking rows that are being read again for written to."""


class Behind(Tensor):
    """A state dict's rows, whose table has changed since. Any use makes it a plain tensor again.

    Constructors such as ``torch.tensor`` ask no subclass, and are seen only by the dispatcher. That calls a
    tensor only if it was born of a subclass, so meanwhile this one has the insides of such a tensor. They are
    sparse and empty, so that PyTorch raises for what takes the memory unseen, as ``other.data = rows`` does.
    """

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(function), kwargs or {}
        is_write = getattr(function, "__name__", "") == "__set__"
        if is_write or not is_about_layout(name) or name in ("data_ptr", "untyped_storage"):
            _use((args, kwargs))
        else:
            args = tuple(map(_insides, args))
        with torch._C.DisableTorchFunctionSubclass():
            return function(*args, **kwargs)

    @classmethod
    def __torch_dispatch__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        if function is torch.ops.aten.as_strided.default:  # From 2.6's `to_dlpack`, with strides of 0.
            raise WeightError(
                "these rows of a state dict have fallen behind their table, so their memory cannot be taken "
                "as it is. Pass rows.detach(), which brings them up to date."
            )
        _use((args, kwargs))
        with torch._C._DisableTorchDispatch():
            return function(*args, **kwargs or {})


def _use(arguments: object) -> None:
    for tensor in (it for it in tree_leaves(arguments) if isinstance(it, Behind)):
        catch_up(as_it_is(tensor).untyped_storage())
        _make_plain(tensor)


def _make_behind(tensor: Tensor) -> None:
    if type(tensor) is not Tensor:
        return
    hollow = torch.empty(tensor.shape, dtype=tensor.dtype, device=tensor.device, layout=torch.sparse_coo)
    plain = vars(tensor)["_plain"] = Tensor._make_subclass(Behind, hollow, tensor.requires_grad)
    tensor.__class__ = Behind
    torch._C._swap_tensor_impl(tensor, plain)
    plain.__class__ = Tensor  # type: ignore[assignment]


def _make_plain(tensor: Tensor) -> None:
    if (other := vars(tensor).pop("_plain", None)) is not None:
        _make_plain(other)
        other.__class__ = Behind  # The dispatcher may still be holding what this gets.
        torch._C._swap_tensor_impl(tensor, other)
        tensor.__class__ = Tensor


def as_it_is(rows: Tensor) -> Tensor:
    """Detaches ``rows``, without bringing them up to date."""
    return _insides(rows).detach()


def _insides(rows: T) -> T:
    return _insides(vars(rows)["_plain"]) if isinstance(rows, Behind) else rows


def hand_out(weight: Weight, rows: Tensor) -> Tensor:
    """The ``rows`` for a state dict."""
    if rows.is_meta:
        return rows
    with torch.inference_mode(False):
        rows = rows.clone()  # PyTorch marks memory of its own once NumPy has been given it.
    past, storage = past_of(weight.table), rows.untyped_storage()
    _HANDED_OUT[storage] = _HandedOut(
        weight.table.name, past, past.changes, _checksum(storage), ref(weight), [ref(rows)]
    )
    with _LOCK:
        if (written := written_rows(weight)) is not None and written.nbytes() == storage.nbytes():
            storage.copy_(written)  # As in PyTorch, a later state dict shows what an earlier one was given.
            weight.watched.remove(written)
        _watch(storage, weight)
    return rows


def written_rows(weight: Weight) -> UntypedStorage | None:
    """Rows of a state dict that were written to and not loaded since. Forgets those that no longer can be."""
    with _LOCK:
        for storage in weight.watched[::-1]:
            given = _HANDED_OUT[storage]
            is_last_look = given.is_guarded or torch._C._storage_Use_Count(storage._cdata) == 1
            if given.checksum != _checksum(storage):
                return storage
            if is_last_look:
                weight.watched.remove(storage)
    return None


def refuse_writes(weight: Weight) -> None:
    if weight.watched and written_rows(weight) is not None:
        raise WeightError(
            f"something has written to the rows of {weight.table.name!r} in a state dict. In PyTorch that "
            "changes the model, but these rows are on the cluster. Call load_state_dict() with that dict, "
            "or model.load_state_dict(model.state_dict()). If the model was not meant to change, write to "
            "copy.deepcopy(model.state_dict())."
        )


def forget_writes(weight: Weight) -> None:
    """A load replaces whatever was written."""
    with _LOCK:
        while (storage := written_rows(weight)) is not None:
            weight.watched.remove(storage)


def _watch(storage: UntypedStorage, weight: Weight | None) -> None:
    with _LOCK:
        if isinstance(weight, Weight) and storage not in weight.watched:
            weight.watched.append(storage)


def note_loaded(table: Table, rows: Tensor) -> None:
    """A table's own state dict is up to date once the table has taken it."""
    storage, past = rows.untyped_storage(), past_of(table)
    if (given := _HANDED_OUT.get(storage)) and given.past is past:
        _note_current(storage, given)


def guard() -> None:
    """Is called after any table has changed, to deal with the rows that this leaves behind."""
    for known in _HANDED_OUT.keyrefs():
        if (storage := _owned(known())) is None or (given := _HANDED_OUT[storage]).is_guarded:
            continue
        given.is_guarded = given.changes != given.past.changes
        if has_fallen_behind(storage):
            tensors = _tensors_on(storage, given)
            # The storage itself may have been kept. A new one shows how many references that leaves aside.
            usual, watched = (
                UntypedStorage(device="cpu"),  # type: ignore[no-untyped-call]
                getattr(given.weight(), "watched", []).count(storage),
            )
            _its_tensor = torch.empty(0, device="cpu").set_(usual) if tensors else None
            is_kept = sys.getrefcount(storage) > sys.getrefcount(usual) + watched
            if is_kept and not given.has_warned:
                gc.collect()  # Garbage may have it, such as what 2.6's `torch.save` leaves.
                is_kept = sys.getrefcount(storage) > sys.getrefcount(usual) + watched
            is_lent = is_kept or _is_lent(storage, tensors)
            for tensor in tensors:
                _make_behind(tensor)
            # An array keeps a tensor of its own.
            has_array = not storage.resizable() and any(it is not given.tensors[0]() for it in tensors)
            if has_array or is_lent or any(type(it) is nn.Parameter for it in tensors):
                _follow_at_once(storage, given)


def catch_up(storage: Any, *, may_differ: bool = True) -> None:
    """Reads rows again if they have fallen behind. ``torch.save`` and ``pickle`` show this every storage."""
    if not has_fallen_behind(storage):
        return
    given, rows = _HANDED_OUT[storage], None
    weight = given.weight()
    with suppress(Error), torch.no_grad():
        if isinstance(weight, Weight):
            now, has_rows_beyond = weight.read_and_look_beyond()
            # Whoever keeps FSDP's weights may have gathered them, and so have copies of them.
            may_differ &= not (has_rows_beyond or is_sharded(weight.owner().anchor))
            if now.nbytes == storage.nbytes() and (
                may_differ or _checksum(now.untyped_storage()) == given.checksum
            ):
                rows = now
    if rows is None:
        raise RowsMismatch(
            "this state dict was not copied, so its dense weights have followed the model, as they always do "
            f"in PyTorch, while its rows for {given.table!r} are those of when it was taken. To keep a "
            "model, take copy.deepcopy(model.state_dict())."
        )
    with _LOCK:
        storage.copy_(rows.untyped_storage())
        _note_current(storage, given)


# It claims no storage as its own, and so must come before PyTorch's, which begin at 10.
torch.serialization.register_package(-19, catch_up, lambda _storage, _location: None)


def has_fallen_behind(storage: UntypedStorage) -> bool:
    """Whether ``state_dict()`` gave out this very memory, and its table has changed since but it has not."""
    given = _HANDED_OUT.get(storage)
    return given is not None and given.changes != given.past.changes and given.checksum == _checksum(storage)


def behind_since(table: Table, storage: UntypedStorage) -> int | None:
    """The table's ``changes`` when these were its rows, if they have fallen behind."""
    given = _HANDED_OUT.get(storage)
    return given.changes if given and given.past is past_of(table) and has_fallen_behind(storage) else None


def _note_current(storage: UntypedStorage, given: _HandedOut) -> None:
    given.changes, given.checksum, given.is_guarded = given.past.changes, _checksum(storage), False
    _watch(storage, given.weight())
    for tensor in (it for known in given.tensors if type(it := _owned(known())) is Behind):
        _make_plain(tensor)


def _tensors_on(storage: UntypedStorage, given: _HandedOut) -> list[Tensor]:
    """``detach()`` and its like make others. Only if there are any must all objects be searched."""
    tensors = [it for known in given.tensors if (it := _owned(known())) is not None]
    if torch._C._storage_Use_Count(storage._cdata) > len(tensors) + 1:
        with torch._C.DisableTorchFunctionSubclass():
            found = (it for it in gc.get_objects() if type(it) in (Tensor, Behind, nn.Parameter))
            tensors = [_owned(it) for it in found if torch._C._has_storage(it) and _is_on(it, storage)]
        given.tensors[1:] = [ref(it) for it in tensors if it is not given.tensors[0]()]
    return tensors


def _owned(found: T) -> T:
    """For a tensor or a storage that was reached by a weak reference, or through the garbage collector.

    In older versions, such as 2.6, one that Python had let go of only borrows its C++ object until this call.
    Its counts of references are then off by one, and that object may be freed under it.
    """
    if found is not None:
        found._fix_weakref()  # type: ignore[attr-defined]
    return found


def _is_lent(storage: UntypedStorage, tensors: list[Tensor]) -> bool:
    """Whether something that is no tensor of Python's has the memory, as through DLPack."""
    plain = [it for it in tensors if type(it) is not Behind]
    holders = sum(it._use_count() - (it._base is not None) for it in plain)  # A view holds its base.
    return torch._C._storage_Use_Count(storage._cdata) > len(plain) + 1 or holders > len(plain)


def _is_on(tensor: Tensor, storage: UntypedStorage) -> bool:
    with suppress(RuntimeError):  # Such as a tensor inside `vmap`.
        return tensor.untyped_storage() is storage
    return False


def _follow_at_once(storage: UntypedStorage, given: _HandedOut) -> None:
    """Nothing tells when an array or a parameter is read, so its rows follow at once."""
    given.is_guarded = False
    catch_up(storage)
    if not given.has_warned:
        given.has_warned = True
        warnings.warn(
            "a NumPy array or a parameter shares its memory with a table's rows in a state dict. It follows "
            "training, as in PyTorch, so every step now reads that whole table. Copy the array or the "
            "parameter, or delete it.",
            RuntimeWarning,
            stacklevel=2,
        )


def _checksum(storage: UntypedStorage) -> int:
    """A tensor's version would miss what is written through ``data`` or NumPy."""
    on_host = storage.cpu()  # type: ignore[no-untyped-call]
    return zlib.crc32((ctypes.c_char * on_host.nbytes()).from_address(on_host.data_ptr()))
