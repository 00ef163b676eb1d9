"""Reads Criteo's files: text with tabs, commas or semicolons, gzipped or not, and Parquet.

A sample is a label, 13 counts and 26 ids. Columns go by their names, such as label, I1 to I13 and C1 to C26,
and by position in text without a header. One table holds all fields, with no vocabulary:

    a string in field f, counted from 0, has the id    embank.hash_ids([string], seed=f)
    a gap, which Hive writes as \\N, has that of the empty string
    a whole number has that of its digits, whether it is stored as 1007, "1007" or "1007.0"

Text must end with a line break. Without one, its last id may be only the start of one.
"""

import csv
import io
import re
import shlex
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import accumulate, islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

import embank

COUNTS, IDS = 13, 26
COLUMNS = 1 + COUNTS + IDS
LABEL_NAMES = ("label", "labels", "click", "target")
PIECE_BYTES = 16 << 20
# Decoding has a cost for each column, so it takes this many samples at a time.
CHUNK = 4096
_BLANK, _BOM = b" \t,;\r\n", b"\xef\xbb\xbf"
# Only among the counts. An id such as NA may be a country.
_WORDS_FOR_A_GAP = pa.array([*pyarrow.csv.ConvertOptions().null_values, r"\N"])


class BadData(ValueError):
    """A file is not Criteo data. The message says where."""


class Piece(NamedTuple):
    """A file, or those lines of plain text that begin within some of its bytes."""

    path: Path
    start: int = 0
    end: int | None = None
    needs_last_break: bool = True


class Chunk(NamedTuple):
    """Samples that are found but not decoded."""

    piece: Piece
    numbers: Sequence[int]  # Of its lines or records in the piece, from 1.
    records: Any  # Lines of text, or a pyarrow.RecordBatch.
    order: Sequence[int]  # The file's columns that hold the label, the counts and the ids.
    delimiter: str = ""
    width: int = 0  # The number of cells in each line.

    def where(self, number: int) -> str:
        with open(self.piece.path, "rb") as file:
            while file.tell() < self.piece.start and file.readline():
                number += 1
        return f"{self.piece.path}:{number}"


def pieces(path: Path) -> list[Piece]:
    """Ranks can count these side by side. Parquet needs no counting, and gzip has only one way in."""
    with _naming(path):
        if _is_parquet(path) or _is_gzip(path):
            return [Piece(path)]
        return [Piece(path, it, it + PIECE_BYTES) for it in range(0, path.stat().st_size or 1, PIECE_BYTES)]


def check(path: Path) -> None:
    """Reads the first sample, so that a wrong or empty file is found before hours of training."""
    if not (first := next(chunks(Piece(path, needs_last_break=False), 0, 1), None)):
        raise BadData(f"{path} is empty: it has no samples")
    decode(first)


def check_end(path: Path) -> None:
    """Likewise finds plain text that was cut short."""
    with _naming(path):
        if not (_is_parquet(path) or _is_gzip(path)):
            count(Piece(path, max(path.stat().st_size - (1 << 16), 0)))


def count(piece: Piece) -> int:
    """Its samples."""
    if not piece.start and (first := next(chunks(piece._replace(end=None), 0, 1), None)):
        decode(first)
    with _naming(piece.path):
        if _is_parquet(piece.path):
            return int(pq.read_metadata(piece.path).num_rows)
        return sum(1 for _ in _text(piece)[1])


def chunks(piece: Piece, first: int, end: int) -> Iterator[Chunk]:
    """A piece's samples from the `first`, counted from 0, up to the `end`."""
    with _naming(piece.path):
        if _is_parquet(piece.path):
            yield from _parquet(piece, first, end)
        else:
            layout, lines = _text(piece)
            own = islice(lines, first, end)
            while group := list(islice(own, CHUNK)):
                yield Chunk(piece, *zip(*group, strict=True), *layout)


def decode(chunk: Chunk) -> tuple[NDArray[np.float32], NDArray[np.float64], NDArray[np.int64]]:
    """The labels, the counts with 0 for a gap, and the ids."""
    table = _split(chunk) if chunk.delimiter else chunk.records
    columns, ids = [], [partial(_ids, field=it) for it in range(IDS)]
    for at, convert in zip(chunk.order, [_labels, *[_counts] * COUNTS, *ids], strict=True):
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
                    raise BadData(f"{chunk.where(number)}: column {at + 1} {why} {value}") from error
            raise
    return columns[0], np.stack(columns[1:-IDS], axis=1), np.stack(columns[-IDS:], axis=1)


def respelt_column(chunk: Chunk) -> int | None:
    """One, from 1, with an id that had another row in release 0.5, which hashed only text, as it stood."""
    table = _split(chunk) if chunk.delimiter else chunk.records
    for at in chunk.order[-IDS:]:
        column = _plain(table.column(at))
        if column.null_count < len(column) and not _spelling(column).equals(column):
            return at + 1
    return None


@contextmanager
def _naming(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise BadData(f"{path}: not UTF-8 text, gzipped or not, and not Parquet: {error}") from error
    except (OSError, csv.Error, pa.ArrowException) as error:
        raise BadData(f"{path}: {error}") from error


def _begins_with(path: Path, magic: bytes) -> bool:
    with open(path, "rb") as file:
        return file.read(len(magic)) == magic


def _is_parquet(path: Path) -> bool:
    """A damaged file of that name gets Parquet's error too."""
    return _begins_with(path, b"PAR1") or path.suffix.lower() in (".parquet", ".pq")


def _is_gzip(path: Path) -> bool:
    return _begins_with(path, b"\x1f\x8b")


def _parquet(piece: Piece, first: int, end: int) -> Iterator[Chunk]:
    """It reads only the row groups that have some of those samples."""
    with pq.ParquetFile(piece.path, buffer_size=1 << 16, pre_buffer=False) as file:
        order = _order(piece.path, file.schema_arrow.names)
        starts = [0, *accumulate(file.metadata.row_group(it).num_rows for it in range(file.num_row_groups))]
        groups = [it for it in range(file.num_row_groups) if starts[it] < end and starts[it + 1] > first]
        at = starts[groups[0]] if groups else end
        for records in file.iter_batches(CHUNK, groups, use_threads=False) if groups else ():
            if own := range(max(at, first), min(at + len(records), end)):
                numbers = range(own.start + 1, own.stop + 1)
                yield Chunk(piece, numbers, records.slice(own.start - at, len(own)), order)
            if (at := at + len(records)) >= end:
                return


def _text(piece: Piece) -> tuple[tuple[Sequence[int], str, int], Iterator[tuple[int, bytes]]]:
    """The file's order of columns, delimiter and width, and the piece's samples with their lines' numbers."""
    number, top = next(_lines(Piece(piece.path, needs_last_break=False)), (0, b""))
    delimiter, lines = max("\t,;", key=top.decode().count), _lines(piece)
    cells = next(csv.reader([top.decode()], delimiter=delimiter))
    if top and len(cells) < COLUMNS:
        raise _wrong_width(f"{piece.path}:{number}", len(cells), delimiter, COLUMNS)
    if _is_header(cells):
        return (_order(piece.path, cells), delimiter, len(cells)), islice(lines, not piece.start, None)
    if cells[COLUMNS:] == [""]:  # Its writer ends every cell with the delimiter.
        lines = ((at, line.rstrip(b"\r\n").removesuffix(delimiter.encode()) + b"\n") for at, line in lines)
    return (range(COLUMNS), delimiter, COLUMNS), lines


def _lines(piece: Piece) -> Iterator[tuple[int, bytes]]:
    """Those that are not blank."""
    stream = pa.input_stream(piece.path, compression="gzip" if _is_gzip(piece.path) else None)
    with io.BufferedReader(stream, 1 << 16) as file:
        if at := piece.start:
            file.seek(at - 1)
            at += len(file.readline()) - 1
        elif file.peek().startswith(_BOM):
            at = len(file.read(len(_BOM)))
        for number, line in enumerate(file, 1):
            if piece.end and at >= piece.end:
                return
            at += len(line)
            if line.strip(_BLANK):
                if line[-1] not in b"\r\n" and piece.needs_last_break:
                    raise _no_last_break(piece.path)
                yield number, line


def _no_last_break(path: Path) -> BadData:
    return BadData(
        f"{path} does not end with a line break, so it may have been cut short. If it is whole, add one: "
        f"echo {'| gzip ' * _is_gzip(path)}>> {shlex.quote(str(path))}"
    )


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
            io.BytesIO(b"".join([*chunk.records, b"\n"])),
            pyarrow.csv.ReadOptions(column_names=list(types), use_threads=False),
            pyarrow.csv.ParseOptions(delimiter=chunk.delimiter),
            pyarrow.csv.ConvertOptions(column_types=types, strings_can_be_null=True, null_values=[""]),
        )
    except pa.ArrowInvalid as error:
        raise _first_bad_line(chunk) from error
    if len(table) != len(chunk.records):  # An open quote swallows lines.
        raise _first_bad_line(chunk)
    return table


def _first_bad_line(chunk: Chunk) -> BadData:
    for number, line in zip(chunk.numbers, chunk.records, strict=True):
        try:
            cells = next(csv.reader([line.decode()], delimiter=chunk.delimiter, strict=True))
        except UnicodeDecodeError as error:
            return BadData(f"{chunk.where(number)}: not UTF-8 text: {error}")
        except csv.Error as error:
            return BadData(f"{chunk.where(number)}: a quote is misplaced: {error}")
        if len(cells) != chunk.width:
            return _wrong_width(chunk.where(number), len(cells), chunk.delimiter, chunk.width)
    return BadData(f"{chunk.where(chunk.numbers[0])}: the lines from here on cannot be split into columns")


def _wrong_width(where: str, found: int, delimiter: str, wanted: int) -> BadData:
    name = {"\t": "tab", ",": "comma", ";": "semicolon"}[delimiter]
    return BadData(f"{where}: {found} {name}-separated columns, where there must be {wanted}")


def _plain(column: Any) -> Any:
    """A column of numbers or of trimmed text, in which every kind of gap is null."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_floating(column.type):
        return pc.if_else(pc.is_nan(column), None, column)
    if pa.types.is_primitive(column.type) or pa.types.is_decimal(column.type):
        return column
    text = pc.utf8_trim_whitespace(column.cast("string"))
    return pc.if_else(is_gap, None, text) if pc.any(is_gap := pc.equal(text, "")).as_py() else text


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
    if column.type == pa.string() and not pc.all(pc.ascii_is_decimal(column)).as_py():
        column = pc.if_else(pc.is_in(column, _WORDS_FOR_A_GAP), None, column)
        # pandas writes 292.0 in a column with a gap. But 1.000 may be a thousand.
        _require(pc.match_substring_regex(column, r"^[-+]?\d+(\.00?)?$"), "an integer or empty")
    column = column.cast("float64", safe=False).fill_null(0)
    _require(pc.is_finite(column), "finite")
    # Counts that were already scaled would have their logarithm taken again, and be cut off at 0.
    _require(pc.equal(pc.floor(column), column), "a raw count, which is a whole number")
    return column.to_numpy()


def _ids(column: Any, field: int) -> NDArray[np.int64]:
    return embank.hash_ids(_spelling(column), seed=field)


def _spelling(column: Any) -> Any:
    """The one text of each id."""
    # pandas stores integers with a gap as floats, which round the larger ones.
    if column.type == pa.string():
        if pc.any(pc.ends_with(column, ".0")).as_py():
            is_float = pc.match_substring_regex(column, r"^-?\d+\.0$")
            _require_exact(pc.if_else(is_float, column, None).cast("float64"))
            column = pc.if_else(is_float, pc.utf8_slice_codeunits(column, 0, -2), column)
        return pc.if_else(pc.equal(column, r"\N"), None, column)
    if pa.types.is_floating(column.type):
        _require_exact(column)
    return (column if pa.types.is_integer(column.type) else column.cast("int64")).cast("string")


def _require_exact(floats: Any) -> None:
    bits = np.finfo(f"float{floats.type.bit_width}").nmant + 1
    is_exact = pc.and_(pc.equal(pc.floor(floats), floats), pc.less(pc.abs(floats), 2.0**bits))
    _require(is_exact, f"stored as an integer, or else be a whole number under 2**{bits}")
