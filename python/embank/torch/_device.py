"""The copies between host memory and a GPU. This is the only code that needs CUDA.

Rows and gradients go straight from and to the cache's memory, whose few buffers are pinned at their first
use. A copy costs about ten microseconds however small it is, so all tables of a width share one, and the
indices of all share another.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank import _packed
from embank._batch import Values

# Kernels read 16 bytes at a time from tensors that start at such an address.
_ALIGNMENT = 16
_MOST_PINNED_SLOTS = 32
_HOST = torch.device("cpu")
_PORTABLE = 1  # For every GPU.

_PINNED: dict[int, tuple[Any, bool]] = {}
"""By address, the latest last: each of the cache's buffers, and whether pinning it has worked."""
_BEING_READ: deque[tuple[Any, object]] = deque()
"""Arrays that the cache must not reuse until an event."""


def is_host(device: torch.device) -> bool:
    """Whether native code can work on its tensors. Tests say no, and so run on the CPU what a GPU would."""
    return device == _HOST or device.type == "cpu"


def place_of(device: Any) -> object:
    """Where a kernel would run now. What was made for one place must not be used in another."""
    return (
        device
        if device.index is None or device.type != "cuda"
        else (device, torch._C._cuda_getCurrentRawStream(device.index))
    )


def upload(wanted: Sequence[Sequence[NDArray[Any]]], device: torch.device) -> list[Tensor]:
    """Concatenates each list of arrays to a tensor on ``device``. No copy is waited for."""
    while _BEING_READ and _BEING_READ[0][0].query():
        _BEING_READ.popleft()
    runs = [_pinned_run(it, device) for it in wanted]
    others = [parts for parts, run in zip(wanted, runs, strict=True) if run is None]
    staged = iter(_upload_staged(others, device))
    tensors = [next(staged) if it is None else _send(torch.from_numpy(it), device) for it in runs]
    if device.type == "cuda" and len(others) < len(wanted):
        _BEING_READ.append((torch.cuda.current_stream(device).record_event(), wanted))
    return tensors


def _upload_staged(wanted: Sequence[Sequence[NDArray[Any]]], device: torch.device) -> list[Tensor]:
    sizes = [sum(part.nbytes for part in parts) for parts in wanted]
    starts = [0, *accumulate(size + -size % _ALIGNMENT for size in sizes)]
    staged = _staging(starts[-1], torch.uint8, device)
    memory, arrays = staged.numpy(), []
    for parts, start, size in zip(wanted, starts, sizes, strict=False):
        out = memory[start : start + size].view(parts[0].dtype).reshape(-1, *parts[0].shape[1:])
        arrays.append(torch.from_numpy(np.concatenate(parts, out=out)))
    sent = _send(staged, device)
    return [
        sent[start : start + size].view(like.dtype).view(like.shape)
        for like, start, size in zip(arrays, starts, sizes, strict=False)
    ]


def download(matrices: Sequence[Tensor], packer: _packed.Tables) -> list[Values]:
    """They come in the cache's memory, in one copy from each GPU, which is waited for."""
    arrays: list[Any] = [None] * len(matrices)
    for device in {it.device for it in matrices}:
        places = [place for place, it in enumerate(matrices) if it.device == device]
        joined = torch.cat([matrices[it].reshape(-1) for it in places])
        memory, start = _packed.buffer(packer, len(joined)), 0
        _pin(memory, device)
        _receive(joined, torch.from_numpy(memory))
        for place in places:
            rows, dim = matrices[place].shape
            arrays[place] = memory[start : start + rows * dim].reshape(rows, dim)
            start += rows * dim
    return arrays


def to_device(tensor: Tensor, device: torch.device) -> Tensor:
    """Copies without waiting for the GPU. The caller may overwrite ``tensor`` as soon as this returns."""
    if device.type == "cuda" and tensor.is_cpu and not torch.compiler.is_compiling():
        # A copy from pageable memory would wait for all that the GPU has queued. One straight from the
        # caller's pinned memory would read it later, when it may hold the next batch.
        return _staging(tensor.shape, tensor.dtype, device).copy_(tensor).to(device, non_blocking=True)
    return tensor.to(device)


def _staging(shape: Any, dtype: torch.dtype, device: torch.device) -> Tensor:
    """PyTorch keeps pinned memory for reuse, but only once the copies that read it have run."""
    return torch.empty(shape, dtype=dtype, device="cpu", pin_memory=device.type == "cuda")


def _pinned_run(parts: Sequence[NDArray[Any]], device: torch.device) -> NDArray[Any] | None:
    """The parts as one array, if they lie back to back in one of the cache's buffers."""
    if parts[0].ndim != 2 or not (parts := [it for it in parts if len(it)]):
        return None
    addresses = [it.__array_interface__["data"][0] for it in parts]
    ends = list(accumulate((it.nbytes for it in parts), initial=addresses[0]))
    if addresses != ends[:-1] or not (slot := _pin(parts[0], device)) or ends[-1] > slot.address + slot.bytes:
        return None
    return np.lib.stride_tricks.as_strided(parts[0], (sum(map(len, parts)), parts[0].shape[1]))


def _pin(array: NDArray[Any], device: torch.device) -> Any:
    """Returns the buffer that has the array, if that is pinned."""
    if (slot := _packed.slot_of(array)) is None:
        return None
    known = _PINNED.pop(slot.address, None) or (slot, _register(slot, device))
    _PINNED[slot.address] = known
    if len(_PINNED) > _MOST_PINNED_SLOTS:
        oldest, is_pinned = _PINNED.pop(next(iter(_PINNED)))
        if is_pinned and device.type == "cuda":
            torch.cuda.synchronize(device)
            torch.cuda.cudart().cudaHostUnregister(oldest.address)  # type: ignore[no-untyped-call]
    return slot if known[1] else None


def _register(slot: Any, device: torch.device) -> bool:
    cuda: Any = torch.cuda
    if device.type != "cuda" or not int(cuda.cudart().cudaHostRegister(slot.address, slot.bytes, _PORTABLE)):
        return True
    with suppress(RuntimeError):  # CUDA reports the failure again after the next kernel.
        torch.ones(1, device=device)
    return False


def _send(pinned: Tensor, device: torch.device) -> Tensor:
    return pinned.to(device, non_blocking=True, copy=True)


def _receive(tensor: Tensor, target: Tensor) -> None:
    target.copy_(tensor)
