"""The one hash that makes ids of strings, for trainers and scorers alike."""

from operator import index
from typing import Any

import numpy as np
from numpy.typing import NDArray

from embank import _native


def hash_ids(strings: Any, seed: int = 0) -> NDArray[np.int64]:
    """Return an id for each string: the XXH64 of its UTF-8 bytes with this `seed`, as a signed integer.

    That will never change, and any language's xxHash library gives the same. Among a billion distinct
    strings, the chance that any two share an id is 3%.

    >>> hash_ids(["abc", None]).tolist()
    [4952883123889572249, -1205034819632174695]

    Args:
        strings: `str` or `bytes`, in nested lists or a NumPy array of any shape. A pyarrow array is the
            quickest. A missing value counts as the empty string.
        seed: From 0 to 2**64 - 1. Give each field its own, if fields share a table but not their ids.
    """
    if not 0 <= index(seed) < 2**64:
        raise ValueError(f"seed must be from 0 to 2**64 - 1; got {seed}")
    if type(strings).__module__.startswith("pyarrow"):
        parts = [_hash_arrow(it, seed) for it in getattr(strings, "chunks", [strings])]
        return np.concatenate([np.zeros(0, np.int64), *parts])
    cells = np.asarray(strings, dtype=object)
    encoded = [it.encode() if isinstance(it, str) else b"" if it is None else it for it in cells.flat]
    if others := set(map(type, encoded)) - {bytes, np.bytes_}:
        raise _not_strings(others.pop().__name__)
    offsets = np.cumsum([0, *map(len, encoded)], dtype=np.int64)
    return _native.hash_strings(np.frombuffer(b"".join(encoded), np.uint8), offsets, seed).reshape(
        cells.shape
    )


def _hash_arrow(array: Any, seed: int) -> NDArray[np.int64]:
    array = array.dictionary_decode() if hasattr(array, "dictionary") else array
    if (
        not str(array.type)
        .removeprefix("large_")
        .startswith(("string", "binary", "fixed_size_binary", "null"))
    ):
        raise _not_strings(array.type)
    array = array.cast("large_binary").fill_null(b"")
    _, offsets, data = array.buffers()
    own = np.frombuffer(offsets or b"", np.int64)[array.offset :][: len(array) + 1]
    return _native.hash_strings(np.frombuffer(data or b"", np.uint8), own, seed)


def _not_strings(kind: object) -> TypeError:
    return TypeError(f"hash_ids takes strings or bytes, not {kind}. An integer is an id as it is")
