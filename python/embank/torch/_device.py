"""The copies between host memory and a GPU. This is the only code that needs CUDA.

A copy costs about ten microseconds however small it is, so all of a step's tables share one each way. It goes
through pinned memory and runs on a stream of its own, beside the kernels that are already queued.
"""

from __future__ import annotations

from collections.abc import Sequence
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank._batch import Values

# Kernels read 16 bytes at a time from tensors that start at such an address.
_ALIGNMENT = 16


def is_in_host_memory(tensor: Tensor) -> bool:
    """Whether native code can work on it. Tests answer no, and so run on the CPU what a GPU would."""
    return tensor.is_cpu


def place_of(tensor: Tensor) -> object:
    """Where a kernel on ``tensor`` would run now. What was made for one place must not be used in another."""
    return tensor.device, torch.cuda.current_stream(tensor.device).cuda_stream if tensor.is_cuda else None


def upload(wanted: Sequence[Sequence[NDArray[Any]]], device: torch.device) -> list[Tensor]:
    """Concatenates each list of arrays to a tensor on ``device``, all in one copy that is not waited for."""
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


def download(matrices: Sequence[Tensor], divisor: float) -> list[Values]:
    """The ``matrices`` over ``divisor``, in host memory. Each GPU makes one copy, which is waited for."""
    arrays: list[Any] = [None] * len(matrices)
    by_device: dict[torch.device, list[int]] = {}
    for position, it in enumerate(matrices):
        if is_in_host_memory(it):
            arrays[position] = it.numpy() if divisor == 1 else it.numpy() / np.float32(divisor)
        else:
            by_device.setdefault(it.device, []).append(position)
    for positions in by_device.values():
        joined = torch.cat([matrices[it].view(-1) for it in positions])
        memory, start = _receive(joined if divisor == 1 else joined.div_(divisor)).numpy(), 0
        for position in positions:
            rows, dim = matrices[position].shape
            arrays[position] = memory[start : start + rows * dim].reshape(rows, dim)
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


def _send(staged: Tensor, device: torch.device) -> Tensor:
    if device.type != "cuda":
        return staged.to(device, copy=True)
    side, current = _side_stream(device), torch.cuda.current_stream(device)
    with torch.cuda.stream(side):
        sent = staged.to(device, non_blocking=True)
    current.wait_stream(side)
    sent.record_stream(current)  # Or the next copy could reuse its memory while kernels still read it.
    return sent


def _receive(tensor: Tensor) -> Tensor:
    if not tensor.is_cuda:
        return tensor.cpu()
    side = _side_stream(tensor.device)
    side.wait_stream(torch.cuda.current_stream(tensor.device))
    with torch.cuda.stream(side):
        staged = _staging(tensor.shape, tensor.dtype, tensor.device).copy_(tensor, non_blocking=True)
    side.synchronize()
    return staged


@cache
def _side_stream(device: torch.device) -> torch.cuda.Stream:
    return torch.cuda.Stream(device)  # type: ignore[no-untyped-call]
