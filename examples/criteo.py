"""Reads Criteo's files: text with tabs, commas or semicolons, gzipped or not, and Parquet.

A sample is a label, 13 counts and 26 ids. An id is hexadecimal if it is text, and otherwise a number.
Columns go by their names, such as label, I1 to I13 and C1 to C26, and by position in text without a header.
"""

import csv
import gzip
import io
import re
import zlib
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain, islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

COUNTS, IDS = 13, 26
COLUMNS = 1 + COUNTS + IDS
LABEL_NAMES = ("label", "labels", "click", "target")
MISSING_ID = 1 << 55


class BadData(ValueError):
    """A file is not Criteo data. The message says where."""


class Chunk(NamedTuple):
    """Samples that are found but not decoded, so that a rank can skip the others' cheaply."""

    path: Path
    numbers: Sequence[int]  # Of its lines or records, from 1.
    records: Any  # Lines of text, or a pyarrow.RecordBatch.
    order: Sequence[int]  # The file's columns that hold the label, the counts and the ids.
    delimiter: str = ""
    width: int = 0  # The number of cells in each line.


def chunks(path: Path, size: int) -> Iterator[Chunk]:
    """A file's samples, `size` at a time."""
    last = 0
    try:
        for chunk in (_parquet if _is_parquet(path) else _text)(path, size):
            last = chunk.numbers[-1]
            yield chunk
    except UnicodeDecodeError as error:
        raise BadData(f"{path}: not UTF-8 text, gzipped or not, and not Parquet: {error}") from error
    except (OSError, EOFError, zlib.error, csv.Error, pa.ArrowException) as error:
        raise BadData(f"{path}:{last + 1}: {error}") from error
    if not last:
        raise BadData(f"{path} is empty: it has no samples")


def decode(chunk: Chunk) -> tuple[NDArray[np.float32], NDArray[np.float64], NDArray[np.int64]]:
    """The labels, the counts with 0 for a gap, and the ids with `MISSING_ID` for one."""
    table = _split(chunk) if chunk.delimiter else chunk.records
    columns, ids = [], partial(_ids, digits=8 if chunk.delimiter else 16)
    for at, convert in zip(chunk.order, [_labels, *[_counts] * COUNTS, *[ids] * IDS], strict=True):
        try:
            columns.append(convert(_plain(table.column(at))))
        except (ValueError, pa.ArrowException) as error:
            for offset, number in enumerate(chunk.numbers):
                cell = table.column(at).slice(offset, 1)
                try:
                    convert(_plain(cell))
                except (ValueError, pa.ArrowException) as cause:
                    why = f"cannot be read ({cause}):" if isinstance(cause, pa.ArrowException) else cause
                    value = repr(cell[0].as_py())[:40]
                    raise BadData(f"{chunk.path}:{number}: column {at + 1} {why} {value}") from error
            raise
    return columns[0], np.stack(columns[1:-IDS], axis=1), np.stack(columns[-IDS:], axis=1)


def _begins_with(path: Path, magic: bytes) -> bool:
    with open(path, "rb") as file:
        return file.read(len(magic)) == magic


def _is_parquet(path: Path) -> bool:
    """A damaged file of that name gets Parquet's error too."""
    return _begins_with(path, b"PAR1") or path.suffix.lower() in (".parquet", ".pq")


def _parquet(path: Path, size: int) -> Iterator[Chunk]:
    with pq.ParquetFile(path) as file:
        order, first = _order(path, file.schema_arrow.names), 1
        for records in file.iter_batches(size):
            yield Chunk(path, range(first, first + len(records)), records, order)
            first += len(records)


def _text(path: Path, size: int) -> Iterator[Chunk]:
    with (gzip.open if _begins_with(path, b"\x1f\x8b") else open)(path, "rt", encoding="utf-8-sig") as file:
        lines = ((number, line) for number, line in enumerate(file, 1) if line.strip(" \t,;\n"))
        number, top = next(lines, (0, ""))
        if not top:
            return
        delimiter = max("\t,;", key=top.count)
        cells = next(csv.reader([top], delimiter=delimiter))
        if len(cells) < COLUMNS:
            raise _wrong_width(path, number, len(cells), delimiter, COLUMNS)
        if _is_header(cells):
            order, width = _order(path, cells), len(cells)
        else:
            order, width, lines = range(COLUMNS), COLUMNS, chain([(number, top)], lines)
            if cells[COLUMNS:] == [""]:  # Its writer ends every cell with the delimiter.
                lines = ((at, line.rstrip("\n").removesuffix(delimiter) + "\n") for at, line in lines)
        while group := list(islice(lines, size)):
            yield Chunk(path, *zip(*group, strict=True), order, delimiter, width)


def _is_header(cells: list[str]) -> bool:
    """Names stand where the counts would. pandas numbers the columns that it has no names for."""
    is_numbered = cells[-COLUMNS:] == [str(at) for at in range(COLUMNS)]
    return is_numbered or sum(bool(re.match(r"\s*[A-Za-z_].*\d", it)) for it in cells[:COUNTS]) > COUNTS // 2


def _order(path: Path, names: Sequence[str]) -> Sequence[int]:
    """Finds the counts as the 13 names that differ only in their number, and the ids as the 26 that do."""
    numbered: dict[str, list[tuple[int, int]]] = {}
    for at, name in enumerate(names):
        if match := re.fullmatch(r"(.*?)(\d+)", name.strip().lower()):
            numbered.setdefault(match[1], []).append((int(match[2]), at))
    families = [[at for _, at in sorted(it)] for it in numbered.values() if len(dict(it)) == len(it)]
    whole, counts, ids = ([it for it in families if len(it) == size] for size in (COLUMNS, COUNTS, IDS))
    if len(whole) == 1:
        return whole[0]
    if len(counts) == len(ids) == 1:
        others = [at for at in range(len(names)) if at not in counts[0] + ids[0]]
        labels = [at for at in others if len(others) == 1 or names[at].strip().lower() in LABEL_NAMES]
        if len(labels) == 1:
            return labels + counts[0] + ids[0]
    raise BadData(
        f"{path}: cannot tell the roles of its {len(names)} columns ({', '.join(names[:50])}). "
        f"Name them label, I1 to I{COUNTS} and C1 to C{IDS}"
    )


def _split(chunk: Chunk) -> Any:
    types = {str(at): pa.string() for at in range(chunk.width)}
    try:
        table = pyarrow.csv.read_csv(
            io.BytesIO("".join([*chunk.records, "\n"]).encode()),
            pyarrow.csv.ReadOptions(column_names=list(types), use_threads=False),
            pyarrow.csv.ParseOptions(delimiter=chunk.delimiter),
            pyarrow.csv.ConvertOptions(column_types=types, strings_can_be_null=True),
        )
    except pa.ArrowInvalid as error:
        raise _first_bad_line(chunk) from error
    if len(table) != len(chunk.records):  # An open quote swallows lines.
        raise _first_bad_line(chunk)
    return table


def _first_bad_line(chunk: Chunk) -> BadData:
    for number, line in zip(chunk.numbers, chunk.records, strict=True):
        try:
            cells = next(csv.reader([line], delimiter=chunk.delimiter, strict=True))
        except csv.Error as error:
            return BadData(f"{chunk.path}:{number}: a quote is misplaced: {error}")
        if len(cells) != chunk.width:
            return _wrong_width(chunk.path, number, len(cells), chunk.delimiter, chunk.width)
    return BadData(f"{chunk.path}:{chunk.numbers[0]}: the lines from here on cannot be split into columns")


def _wrong_width(path: Path, number: int, found: int, delimiter: str, wanted: int) -> BadData:
    name = {"\t": "tab", ",": "comma", ";": "semicolon"}[delimiter]
    return BadData(f"{path}:{number}: {found} {name}-separated columns, where there must be {wanted}")


def _plain(column: Any) -> Any:
    """A column of numbers or of trimmed text, in which every kind of gap is null."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_floating(column.type):
        return pc.if_else(pc.is_nan(column), None, column)
    if pa.types.is_primitive(column.type) or pa.types.is_decimal(column.type):
        return column
    text = pc.utf8_trim_whitespace(column.cast("string"))
    return pc.if_else(pc.equal(text, ""), None, text)


def _require(is_right: Any, wanted: str) -> None:
    if not pc.all(is_right, min_count=0).as_py():
        raise ValueError(f"must be {wanted}, not")


def _labels(column: Any) -> NDArray[np.float32]:
    if column.type == pa.string():
        for word, number in ("(?i)^true$", "1"), ("(?i)^false$", "0"):
            column = pc.replace_substring_regex(column, word, number)
    labels = column.cast("float32").fill_null(-1).to_numpy().copy()
    _require(np.isin(labels, (0, 1)), "0 or 1")
    return labels


def _counts(column: Any) -> NDArray[np.float64]:
    if column.type == pa.string():
        # pandas writes 292.0 in a column with a gap. But 1.000 may be a thousand.
        _require(pc.match_substring_regex(column, r"^[-+]?\d+(\.00?)?$"), "an integer or empty")
    column = column.cast("float64", safe=False).fill_null(0)
    _require(pc.is_finite(column), "finite")
    # Counts that were already scaled would have their logarithm taken again, and be cut off at 0.
    _require(pc.equal(pc.floor(column), column), "a raw count, which is a whole number")
    return column.to_numpy()


def _ids(column: Any, digits: int) -> NDArray[np.int64]:
    if column.type == pa.string():
        _require(
            pc.match_substring_regex(column, f"^[0-9a-fA-F]{{1,{digits}}}$"), f"up to {digits} hex digits"
        )
        column = pc.binary_join_element_wise("0x", column, "")
    elif pa.types.is_floating(column.type):
        # pandas stores integers with a gap as floats, which round the larger ones.
        bits = np.finfo(f"float{column.type.bit_width}").nmant + 1
        is_exact = pc.and_(pc.equal(pc.floor(column), column), pc.less(pc.abs(column), 2.0**bits))
        _require(is_exact, f"stored as an integer, or else be a whole number under 2**{bits}")
    return column.cast("int64", safe=not pa.types.is_integer(column.type)).fill_null(MISSING_ID).to_numpy()
