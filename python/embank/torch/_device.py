"""The copies between host memory and a GPU. This is the only code that needs CUDA.

Many rows, and all gradients, go straight from and to the cache's buffers, which recur and are pinned at their
first use. A copy costs about ten microseconds however small it is, so all small arrays share one.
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

from embank import Client, _packed
from embank._batch import Values

# Kernels read 16 bytes at a time from tensors that start at such an address.
_ALIGNMENT = 16
# Below this, gathering an array with others takes less time than a copy of its own.
_OWN_COPY_BYTES = 128 << 10
_MOST_PINNED_BYTES = 8 << 30
_HOST = torch.device("cpu")
_PORTABLE = 1  # For every GPU.

_PINNED: dict[int, tuple[Any, bool]] = {}
"""By address: each of the cache's buffers, and whether pinning it has worked."""
_BEING_READ: deque[tuple[Any, object]] = deque()
"""Arrays that the cache must not reuse until an event."""


def is_host(device: torch.device) -> bool:
    """Whether native code can use this device's tensors. Tests patch it, to run the GPU's path on the CPU."""
    return device == _HOST or device.type == "cpu"


def place_of(device: Any) -> object:
    """The device and CUDA stream on which a kernel would run now.

    A tensor made for one must not be used on another.
    """
    return (
        device
        if device.index is None or device.type != "cuda"
        else (device, torch._C._cuda_getCurrentRawStream(device.index))
    )


def upload(wanted: Sequence[Sequence[NDArray[Any]]], client: Client, device: torch.device) -> list[Tensor]:
    """Concatenates each list of arrays to a tensor on ``device``. No copy is waited for."""
    while _BEING_READ and _BEING_READ[0][0].query():
        _BEING_READ.popleft()
    are_large = [
        it[0].ndim == 2 and sum(part.nbytes for part in it) >= _OWN_COPY_BYTES * len(it) for it in wanted
    ]
    staged = iter(
        _upload_staged([it for it, large in zip(wanted, are_large, strict=True) if not large], device)
    )
    pairs = zip(wanted, are_large, strict=True)
    tensors = [_upload_rows(it, client, device) if large else next(staged) for it, large in pairs]
    if device.type == "cuda" and any(are_large):
        _BEING_READ.append((torch.cuda.current_stream(device).record_event(), wanted))
    return tensors


def _upload_rows(parts: Sequence[Values], client: Client, device: torch.device) -> Tensor:
    sizes = list(map(len, parts))
    rows = torch.empty(sum(sizes), parts[0].shape[1], dtype=torch.float32, device=device)
    for part, target in zip(parts, rows.split_with_sizes(sizes), strict=True):
        source = torch.from_numpy(part)
        is_pinned = _pin(part, client, device)
        _send(source if is_pinned else _staging(part.shape, rows.dtype, device).copy_(source), target)
    return rows


def _upload_staged(wanted: Sequence[Sequence[NDArray[Any]]], device: torch.device) -> list[Tensor]:
    sizes = [sum(part.nbytes for part in parts) for parts in wanted]
    starts = [0, *accumulate(size + -size % _ALIGNMENT for size in sizes)]
    staged = _staging(starts[-1], torch.uint8, device)
    memory, arrays = staged.numpy(), []
    for parts, start, size in zip(wanted, starts, sizes, strict=False):
        out = memory[start : start + size].view(parts[0].dtype).reshape(-1, *parts[0].shape[1:])
        arrays.append(torch.from_numpy(np.concatenate(parts, out=out)))
    _send(staged, sent := torch.empty_like(staged, device=device, pin_memory=False))
    return [
        sent[start : start + size].view(like.dtype).view(like.shape)
        for like, start, size in zip(arrays, starts, sizes, strict=False)
    ]


def download(matrices: Sequence[Tensor], packer: _packed.Tables) -> list[Values]:
    """Copies the matrices into the cache's memory, with one copy from each GPU, and waits for that."""
    arrays: list[Any] = [None] * len(matrices)
    for device in {it.device for it in matrices}:
        places = [place for place, it in enumerate(matrices) if it.device == device]
        joined = torch.cat([matrices[it].reshape(-1) for it in places])
        memory, start = _packed.buffer(packer, len(joined)), 0
        _pin(memory, packer.client, device)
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


def _pin(array: Values, client: Client, device: torch.device) -> bool:
    """Pins the cache's buffer that holds ``array``. Returns false if there is none, or pinning fails."""
    if (slot := _packed.slot_of(array)) is None:
        return False
    if slot.address not in _PINNED:
        if sum(it.bytes for it, _ in _PINNED.values()) + slot.bytes > _MOST_PINNED_BYTES:
            return False
        _PINNED[slot.address] = slot, _register(slot, device)
        client._before_close.add(_unpin_all)
    return _PINNED[slot.address][1]


def _unpin_all(client: Client) -> None:
    """A pinned buffer keeps its cache's memory mapped. Those of other clients are pinned again."""
    cuda: Any = torch.cuda
    client._connect().deliver()  # The rest waits for the GPU, where a collective may be stuck for good.
    while _BEING_READ:
        _BEING_READ.popleft()[0].synchronize()
    while _PINNED:
        _, (slot, is_pinned) = _PINNED.popitem()
        if is_pinned and cuda.is_initialized():
            cuda.cudart().cudaHostUnregister(slot.address)


def _register(slot: Any, device: torch.device) -> bool:
    cuda: Any = torch.cuda
    if device.type != "cuda":
        return False
    if not int(cuda.cudart().cudaHostRegister(slot.address, slot.bytes, _PORTABLE)):
        return True
    with suppress(RuntimeError):  # CUDA reports the failure again after the next kernel.
        torch.ones(1, device=device)
    return False


def _send(pinned: Tensor, target: Tensor) -> None:
    target.copy_(pinned, non_blocking=True)


def _receive(tensor: Tensor, target: Tensor) -> None:
    target.copy_(tensor)
