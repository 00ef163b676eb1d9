"""Click data in Criteo's shape: read from its TSV or Parquet files, or generated.

Batches are dealt to the ranks in turn. Every rank therefore gets the same number of them, which
DDP needs, and a step's batches together do not depend on who reads them. The price is that every
rank scans every file, though it decodes only its own share.
"""

import gzip
import io
import re
from collections.abc import Iterator, Sequence
from itertools import count, islice
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank.workloads import Stream

NUMBERS, FIELDS = 13, 26
# The shape of a generated sample's ids: fields, and maybe the ids in each field's bag.
WORKLOADS = {"clicks": (FIELDS,), "longtail": (25, 8)}
COLUMNS = 1 + NUMBERS + FIELDS

T = TypeVar("T")


class Clicks(NamedTuple):
    labels: Tensor  # (samples,), 0 or 1
    numbers: Tensor  # (samples, NUMBERS), log-scaled counts
    ids: Tensor  # (samples, fields), or (samples, fields, ids) for bags; no two fields share an id


class BadData(ValueError):
    """A file is not Criteo data. The message says where."""


def generate(size: int, *, seed: int, rank: int | None, workload: str = "clicks") -> Iterator[Clicks]:
    """Endless batches of a workload, which has no numbers. Rank `None` is held out."""
    stream = Stream(workload, seed=seed, worker=rank)
    numbers = torch.zeros(size, NUMBERS)
    while True:
        ids, labels = stream.take(size)
        yield Clicks(
            torch.from_numpy(labels),
            numbers,
            torch.from_numpy(ids.view(np.int64).reshape(size, *WORKLOADS[workload])),
        )


def read(
    paths: Sequence[Path], size: int, *, rank: int = 0, ranks: int = 1, first_step: int = 0, skip: int = 0
) -> Iterator[Clicks]:
    """One rank's batches from `.parquet` files and TSV files, the latter gzipped or not.

    A file's last batch may be short. The last few batches are left out if they do not go round.
    Step 0 begins after `skip` batches, which count those of all ranks.
    """
    chunks = (chunk for path in paths for chunk in _chunks(path, size))
    for step in islice(_groups(islice(chunks, skip, None), ranks), first_step, None):
        if len(step) == ranks:
            yield _decode(step[rank])


class _Chunk(NamedTuple):
    path: Path
    first: int  # The number of its first line or record, from 1.
    records: Any  # Lines of TSV, or a pyarrow.RecordBatch.


def _chunks(path: Path, size: int) -> Iterator[_Chunk]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    first = 1
    try:
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            parquet = path.suffix == ".parquet"
            for records in pq.ParquetFile(file).iter_batches(size) if parquet else _groups(file, size):
                yield _Chunk(path, first, records)
                first += len(records)
    except (OSError, EOFError, pa.ArrowException) as error:
        raise BadData(f"{path}:{first}: {error}") from error


def _groups(items: Iterator[T], size: int) -> Iterator[list[T]]:
    while group := list(islice(items, size)):
        yield group


def _decode(chunk: _Chunk) -> Clicks:
    import pyarrow as pa

    records = _parse_tsv(chunk) if isinstance(chunk.records, list) else chunk.records
    if records.num_columns != COLUMNS:
        raise BadData(f"{chunk.path}: {records.num_columns} columns, where Criteo has {COLUMNS}")
    try:
        return _to_tensors(records)
    except (ValueError, pa.ArrowException) as error:
        for offset in range(len(records)):
            try:
                _to_tensors(records.slice(offset, 1))
            except (ValueError, pa.ArrowException) as cause:
                raise BadData(f"{chunk.path}:{chunk.first + offset}: {cause}") from error
        raise


_CELLS = [
    (rb"[01]", "0 or 1"),
    *[(rb"(?:-?\d{1,18})?", "an integer or empty")] * NUMBERS,
    *[(rb"[0-9a-fA-F]{0,8}", "up to 8 hex digits")] * FIELDS,
]
_LINE = re.compile(b"\t".join(pattern for pattern, _ in _CELLS) + rb"\r?\n?")


def _parse_tsv(chunk: _Chunk) -> Any:
    import pyarrow as pa
    from pyarrow import csv

    for number, line in zip(count(chunk.first), chunk.records, strict=False):
        if not _LINE.fullmatch(line):
            raise BadData(f"{chunk.path}:{number}: {_what_is_wrong(line)}")
    types = {str(at): pa.int64() if at <= NUMBERS else pa.string() for at in range(COLUMNS)}
    return csv.read_csv(
        io.BytesIO(b"".join(chunk.records)),
        csv.ReadOptions(column_names=list(types), use_threads=False),
        csv.ParseOptions(delimiter="\t"),
        csv.ConvertOptions(column_types=types, null_values=[""], strings_can_be_null=True),
    )


def _what_is_wrong(line: bytes) -> str:
    cells = line.removesuffix(b"\n").removesuffix(b"\r").split(b"\t")
    if len(cells) == COLUMNS:
        for column, (cell, (pattern, wanted)) in enumerate(zip(cells, _CELLS, strict=True), 1):
            if not re.fullmatch(pattern, cell):
                return f"column {column} must be {wanted}, not {cell[:40].decode(errors='replace')!r}"
    return f"{len(cells)} tab-separated columns, where Criteo has {COLUMNS}"


def _to_tensors(records: Any) -> Clicks:
    columns = records.columns
    labels = columns[0].cast("float32").fill_null(-1).to_numpy().copy()
    if not np.isin(labels, (0, 1)).all():
        raise ValueError("the label must be 0 or 1")
    counts = [it.cast("float64", safe=False).fill_null(0).to_numpy() for it in columns[1:-FIELDS]]
    numbers = np.log1p(np.nan_to_num(np.stack(counts, axis=1)).clip(min=0)).astype(np.float32)
    ids = np.stack([_field_ids(field, it) for field, it in enumerate(columns[-FIELDS:])], axis=1)
    return Clicks(torch.from_numpy(labels), torch.from_numpy(numbers), torch.from_numpy(ids))


def _field_ids(field: int, column: Any) -> NDArray[np.int64]:
    """The field goes in an id's top byte, so one table holds them all, with no vocabulary."""
    import pyarrow as pa
    import pyarrow.compute as pc

    if not pa.types.is_integer(column.type):
        text = column.cast("string")
        column = pc.binary_join_element_wise("0x", pc.if_else(pc.equal(text, ""), None, text), "")
    missing = 1 << 55
    values: NDArray[np.int64] = column.cast("int64").fill_null(missing).to_numpy()
    return values ^ (field << 56)
