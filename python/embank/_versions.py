"""Writing a version, and its dense weights as safetensors."""

import json
import math
import os
from collections.abc import Mapping, Sequence
from operator import index
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embank._checkpoints import Url
from embank._table import Table

Dtype = Literal["f32", "f16", "int8"]

_NUMPY_TYPES = {"BOOL": "?"} | {
    f"{kind.upper()}{8 * size}": f"<{kind}{size}"
    for kind, sizes in {"f": (2, 4, 8), "i": (1, 2, 4, 8), "u": (1, 2, 4, 8)}.items()
    for size in sizes
}
_TENSOR_TYPES = {np.dtype(it): name for name, it in _NUMPY_TYPES.items()}


def publish(
    url: Url,
    tables: Sequence[Table],
    dense: Mapping[str, ArrayLike] | None = None,
    *,
    step: int | None = None,
    dtype: Dtype = "int8",
    keep: int = 10,
    # Off by default: see `PublishOptions` in crates/admin/src/publish.rs.
    full: bool = False,
) -> int:
    """Flush `tables`, add a version of them to `url`, and return its number.

    Numbers rise, and their last 13 digits are the time in milliseconds since 1970.
    This is `embank.torch.publish` without PyTorch. The rows are those of one step only if no trainer steps
    during the call. Otherwise each shard's are those of one moment, as in a checkpoint.

    Args:
        url: A folder, or `s3://bucket/prefix`, that nobody else publishes to.
        tables: Tables of one client.
        dense: The dense weights, by name.
        step: Readers report it with the version.
        dtype: How the rows are stored.
        keep: How many versions stay there. A reader that falls further behind skips to the latest.
        full: Write every row, so that the version needs no older file.
    """
    options = checked_options(dtype, keep, full)
    tables = [] if isinstance(tables, Table) else list(tables)
    if not tables or not all(isinstance(it, Table) for it in tables):
        raise TypeError("tables must be a list of at least one table, as from client.table(name)")
    client = tables[0].client
    if any(it.client is not client for it in tables):
        raise ValueError("all tables of a version must be of one client")
    if step is not None and not 0 <= index(step) < 2**63:
        raise ValueError(f"step must be from 0 to 2**63 - 1; got {step}")
    contents = None if dense is None else to_safetensors(dense)
    client.flush(tables)
    needed = [(table.name, *table._open().identity()) for table in tables]
    return client._transfers(False).publish(os.fspath(url), needed, contents, (*options, step), {})


def checked_options(dtype: str, keep: int, full: bool) -> tuple[str, int, bool]:
    if dtype not in ("f32", "f16", "int8"):
        raise ValueError(f"dtype must be 'f32', 'f16' or 'int8'; got {dtype!r}")
    if not 1 <= index(keep) < 2**63:
        raise ValueError(f"keep must be at least 1; got {keep}")
    return dtype, keep, bool(full)


def to_safetensors(dense: Mapping[str, ArrayLike], uses: str | None = None) -> bytes:
    """The contents of a safetensors file with a copy of these arrays, and a note of its model's `uses`."""
    header: dict[str, Any] = {} if uses is None else {"__metadata__": {"uses": uses}}
    arrays, end = [], 0
    for name, value in dense.items():
        array = np.asarray(value)
        array = array.astype(array.dtype.newbyteorder("<"), copy=False)
        if not isinstance(name, str) or name == "__metadata__" or array.dtype not in _TENSOR_TYPES:
            raise TypeError(f"dense weights are real numbers under a name; got {array.dtype} under {name!r}")
        offsets = [end, end := end + array.nbytes]
        header[name] = {"dtype": _TENSOR_TYPES[array.dtype], "shape": array.shape, "data_offsets": offsets}
        arrays.append(np.ascontiguousarray(array).reshape(-1).data)
    text = json.dumps(header).encode()
    text = text.ljust(8 * math.ceil(len(text) / 8))
    return b"".join([len(text).to_bytes(8, "little"), text, *arrays])


def from_tensor(dtype: str, shape: Sequence[int], data: bytearray) -> NDArray[Any]:
    """The array that one tensor of such a file stands for."""
    return np.frombuffer(data, _NUMPY_TYPES[dtype]).reshape(shape)
