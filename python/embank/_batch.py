"""Turns what callers pass as ids and gradients into the arrays that the native module takes."""

import operator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embank import _native

Values = NDArray[np.float32]
Versions = NDArray[np.uint64]

_native.start_numpy()


class Batch:
    """Ids with their duplicates removed once, for use in `prefetch`, `lookup` and `update`.

    Given a `Batch`, those calls take and return one vector for each *distinct* id.

    >>> batch = Batch([[7, 9], [7, 3]])
    >>> batch.distinct[batch.inverse].tolist()
    [[7, 9], [7, 3]]

    Args:
        ids: Integers of any shape. A negative id is the uint64 with the same bits.
    """

    __slots__ = ("_native", "shape")

    def __init__(self, ids: ArrayLike) -> None:
        array = as_ids(ids)
        self.shape: tuple[int, ...] = array.shape
        self._native = _native.Batch(array.reshape(-1))

    @classmethod
    def _of(cls, native: _native.Batch, shape: tuple[int, ...]) -> "Batch":
        batch = cls.__new__(cls)
        batch._native, batch.shape = native, shape
        return batch

    @property
    def distinct(self) -> NDArray[np.uint64]:
        """Each id once, in the order of first occurrence. Shape `(len(batch),)`."""
        return self._native.distinct()

    @property
    def inverse(self) -> NDArray[np.int64]:
        """For each id given, its index in `distinct`. It has the shape of the ids."""
        return self._native.inverse().reshape(self.shape)

    @property
    def counts(self) -> NDArray[np.int64]:
        """How often each distinct id occurs. Shape `(len(batch),)`."""
        return self._native.counts()

    def __len__(self) -> int:
        return len(self._native)

    def __reduce__(self) -> tuple[Any, ...]:
        return Batch, (self.distinct[self.inverse],)

    def __repr__(self) -> str:
        return f"Batch(shape={self.shape}, distinct={len(self)})"


Ids = ArrayLike | Batch


def as_batch(ids: Ids) -> Batch:
    """Return `ids` as a `Batch`."""
    return ids if isinstance(ids, Batch) else Batch(ids)


def as_ids(ids: ArrayLike) -> NDArray[np.uint64]:
    """Return `ids` as contiguous uint64, without a copy if they are 64 bits wide already."""
    array = np.asarray(ids)
    if array.dtype.kind in "fO" and isinstance(ids, list | tuple | range | int):
        # NumPy makes floats of an empty list, and of one that holds both 1 and 2**64 - 1.
        exact = np.asarray(ids, dtype=object)
        return np.array([_as_id(id) for id in exact.flat], dtype=np.uint64).reshape(exact.shape)
    if array.dtype.kind not in "iu":
        raise TypeError(f"ids must be integers, not {array.dtype}; hash other keys to 64 bits first")
    wide = np.int64 if array.dtype.kind == "i" else np.uint64
    return _plain(array, wide).view(np.uint64)


def as_gradients(gradients: ArrayLike, shape: tuple[int, ...]) -> Values:
    """Return `gradients` as flat float32, after checking that they have `shape`."""
    array = np.asarray(gradients)
    if array.dtype.kind not in ("fiu" if isinstance(gradients, list | tuple) else "f"):
        raise TypeError(f"gradients must be floats, not {array.dtype}; use .astype('float32')")
    if array.shape != shape and not array.size == 0 == np.prod(shape):
        raise ValueError(f"gradients must have shape {shape}, one vector for each id, not {array.shape}")
    if array.dtype != np.float32:
        with np.errstate(over="ignore"):  # What overflows is refused later, as infinite.
            array = array.astype(np.float32)
    return _plain(array, np.float32).reshape(-1)


def as_weights(weights: Any) -> Values:
    """Return a matrix of floats, which may be a PyTorch parameter on any device, as contiguous float32."""
    array = np.asarray(weights.detach().cpu().float() if hasattr(weights, "detach") else weights)
    if array.dtype.kind != "f":
        raise TypeError(f"weights must be floats, not {array.dtype}")
    if array.ndim != 2:
        raise ValueError(f"weights must have shape (rows, dim), not {array.shape}")
    return _plain(array, np.float32)


def checked_out(out: Values, shape: tuple[int, ...]) -> Values:
    """Return `out`, after checking that rows of `shape` can be written to it."""
    if not isinstance(out, np.ndarray) or out.dtype != np.float32:
        raise TypeError("out must be a NumPy array of float32")
    if out.shape != shape or not out.flags.carray:
        raise ValueError(f"out must be writable, C-contiguous and of shape {shape}; its shape is {out.shape}")
    return out


def _plain(array: NDArray[Any], dtype: type[Any]) -> NDArray[Any]:
    """Return `array` contiguous, aligned and of `dtype`. `np.require` is slow to say that it is."""
    is_plain = array.dtype == dtype and array.flags.c_contiguous and array.flags.aligned
    return array if is_plain else np.require(array, dtype, ["C", "A"])


def _as_id(value: Any) -> int:
    try:
        id = operator.index(value)
    except TypeError:
        raise TypeError(f"ids must be integers, not {type(value).__name__}") from None
    if not -(2**63) <= id < 2**64:
        raise ValueError(f"the id {id} does not fit in 64 bits")
    return id % 2**64
