"""The examples' readers of Criteo's and MovieLens's files."""

import gzip
import math
import subprocess

import clicks
import movielens
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from scores import auc

from embank import hash_ids


def record(number):
    return [number % 2, number, None, -3, *[1] * 10, f"{number:08x}", None, *["ffffffff"] * 24]


def write(path, records):
    if path.suffix == ".parquet":
        columns = zip(*records, strict=True)
        pq.write_table(pa.table({f"c{at}": it for at, it in enumerate(columns)}), path, row_group_size=7)
    else:
        lines = ["\t".join("" if cell is None else str(cell) for cell in it) + "\n" for it in records]
        text = "".join(lines).encode()
        path.write_bytes(gzip.compress(text) if path.suffix == ".gz" else text)
    return path


FORMATS = ["day.tsv", "day.gz", "day.parquet"]


@pytest.mark.parametrize("name", FORMATS)
def test_every_format_gives_the_same_tensors(tmp_path, name):
    [batch] = clicks.read([write(tmp_path / name, map(record, range(30)))], 32)
    assert batch.labels.tolist() == [0, 1] * 15
    assert batch.numbers[29, :4].tolist() == pytest.approx([math.log(30), 0, 0, math.log(2)])
    assert batch.ids[29, :3].tolist() == [hash_ids("0000001d", 0), hash_ids("", 1), hash_ids("ffffffff", 2)]
    assert len(batch.ids[0].unique()) == clicks.FIELDS


@pytest.mark.parametrize(
    ("name", "column", "value", "message"),
    [
        ("day.tsv", 0, "2", "column 1 must be 0 or 1, not '2'"),
        ("day.tsv", 3, "1.5", "column 4 must be an integer"),
        ("day.tsv", 3, "1.000", "column 4 must be an integer"),
        ("day.tsv", 39, '"ab', "a quote is misplaced"),
        ("day.parquet", 3, math.inf, "column 4 must be finite"),
        ("day.parquet", 3, -0.75, "column 4 must be a raw count"),
        ("day.tsv", 0, "truer", "column 1 cannot be read"),
        ("day.gz", 5, "xyz", "column 6 must be an integer"),
        ("day.tsv", 20, "a\tb", "41 tab-separated columns"),
        ("day.parquet", 0, None, "column 1 must be 0 or 1, not None"),
    ],
)
def test_a_malformed_line_is_named(tmp_path, name, column, value, message):
    records = [record(number) for number in range(20)]
    records[12][column] = value
    with pytest.raises(clicks.BadData, match=f"{name}:13: {message}"):
        list(clicks.read([write(tmp_path / name, records)], 5))


@pytest.mark.parametrize("name", FORMATS)
def test_a_truncated_or_missing_file_is_named(tmp_path, name):
    path = write(tmp_path / name, map(record, range(20)))
    path.write_bytes(path.read_bytes()[:-30])
    for unreadable in path, tmp_path / "missing":
        with pytest.raises(clicks.BadData, match=unreadable.name):
            list(clicks.read([unreadable], 5))


NAMES = ["label", *(f"I{at}" for at in range(1, 14)), *(f"C{at}" for at in range(1, 27))]
# Every cell differs from all others, and every column but the label has a gap.
CELLS = [
    [row % 2, *(None if row == at else 4096 + 40 * row + at for at in range(1, 40))] for row in range(40)
]


def assert_reads_the_cells(path, as_text=False):
    [batch] = clicks.read([path], 64)
    assert batch.labels.tolist() == [row[0] for row in CELLS]
    counts = torch.tensor([[it or 0 for it in row[1:14]] for row in CELLS])
    assert batch.numbers.double().expm1().round().long().equal(counts)

    def id_of(field, cell):
        return hash_ids(cell and format(cell, "08x" if as_text else "d"), field)

    assert batch.ids.tolist() == [[id_of(*it) for it in enumerate(row[14:])] for row in CELLS]


def parquet(folder, ids=lambda it: it, reshape=lambda it: it):
    columns = [pa.array(it) for it in zip(*CELLS, strict=True)]
    pq.write_table(reshape(pa.table([*columns[:14], *map(ids, columns[14:])], NAMES)), folder / "day.parquet")
    return folder / "day.parquet"


def text(delimiter="\t", count="{}", cell="{}", header=None, step=1):
    forms = [count] * 14 + ["{:08x}"] * 26
    rows = [
        ["" if it is None else form.format(it) for form, it in zip(forms, row, strict=True)] for row in CELLS
    ]
    lines = [header, *rows] if header else rows
    return "".join(delimiter.join(map(cell.format, line[::step])) + "\n" for line in lines)


def cases(name, **values):
    return pytest.mark.parametrize(name, list(values.values()), ids=list(values))


@cases(
    "ids",
    int32=lambda it: it.cast("int32"),
    uint64=lambda it: it.cast("uint64"),
    floats=lambda it: it.cast("float64"),
    floats_with_nan=lambda it: it.cast("float32").fill_null(math.nan),
    decimals=lambda it: it.cast(pa.decimal128(20)),
)
def test_an_id_is_the_same_whatever_type_parquet_stores_it_in(tmp_path, ids):
    assert_reads_the_cells(parquet(tmp_path, ids))


@pytest.mark.parametrize(("form", "gap"), [("{}", ""), ("{}.0", ""), ("{}", r"\N")])
def test_and_however_text_spells_it(tmp_path, form, gap):
    lines = ("\t".join(gap if it is None else form.format(it) for it in row) + "\n" for row in CELLS)
    (path := tmp_path / "day.tsv").write_text("".join(lines))
    assert_reads_the_cells(path)


def test_an_id_that_pandas_has_rounded_is_refused_in_text_too(tmp_path):
    with pytest.raises(clicks.BadData, match="column 40 must be stored as an integer"):
        list(clicks.read([write(tmp_path / "day.tsv", [[*record(1)[:-1], float(2**53)]])], 5))


@cases(
    "ids",
    categories=lambda it: pa.array([at and f"{at:08x}" for at in it.to_pylist()]).dictionary_encode(),
    bytes=lambda it: pa.array([b"%08x" % at if at else b"" for at in it.to_pylist()]),
)
def test_so_is_a_string(tmp_path, ids):
    assert_reads_the_cells(parquet(tmp_path, ids), as_text=True)


@pytest.mark.parametrize(("kind", "value"), [("float32", 2.0**24), ("float64", -(2.0**53)), ("float64", 0.5)])
def test_an_id_that_a_float_may_have_rounded_is_refused(tmp_path, kind, value):
    with pytest.raises(clicks.BadData, match="column 15 must be stored as an integer"):
        clicks.check([parquet(tmp_path, lambda it: pa.array([value] * len(it), kind))])


@cases(
    "reshape",
    sorted=lambda it: it.select(sorted(NAMES)),
    with_an_index=lambda it: it.append_column("__index_level_0__", [range(40)]),
    other_names=lambda it: it.rename_columns(
        ["y", *(f"int_{at}" for at in range(13)), *(f"cat_{at}" for at in range(26))]
    ).select(range(39, -1, -1)),
    numbered=lambda it: it.rename_columns([f"_c{at}" for at in range(40)]).select(sorted(range(40), key=str)),
)
def test_columns_go_by_their_names(tmp_path, reshape):
    assert_reads_the_cells(parquet(tmp_path, reshape=reshape))


@cases(
    "reshape",
    unknown=lambda it: it.rename_columns([f"{name}_x" for name in NAMES]),
    twice=lambda it: it.rename_columns([*NAMES[:-1], "C1"]),
    no_label=lambda it: it.drop_columns("label"),
)
def test_names_that_do_not_give_the_roles_are_refused(tmp_path, reshape):
    with pytest.raises(clicks.BadData, match="Name them label, I1 to I13 and C1 to C26"):
        clicks.check([parquet(tmp_path, reshape=reshape)])


@cases(
    "saved",
    blank_lines="\n" + text().replace("\n", "\n\n") + "\t" * 39,
    windows="\ufeff" + text().replace("\n", "\r\n"),
    trailing_delimiter=text().replace("\n", "\t\n"),
    float_counts=text(count="{}.0"),
    commas=text(",", header=NAMES),
    quoted_and_reversed=text(";", cell='"{}"', header=NAMES, step=-1),
    padded=text(", ", header=NAMES),
    numbered=text(header=range(40)),
)
@pytest.mark.parametrize("name", ["day.txt", "DAY.GZ"])
def test_text_is_read_as_people_save_it(tmp_path, saved, name):
    (tmp_path / name).write_bytes(gzip.compress(saved.encode()) if "GZ" in name else saved.encode())
    assert_reads_the_cells(tmp_path / name, as_text=True)


@pytest.mark.parametrize("name", ["a day.txt", "day.gz"])
@pytest.mark.parametrize("lost", [1, 2, 8, 9])
def test_text_that_was_cut_in_its_last_cell_is_named(tmp_path, name, lost):
    cut = write(tmp_path / "whole", map(record, range(20))).read_bytes()[:-lost]
    (tmp_path / name).write_bytes(gzip.compress(cut) if "gz" in name else cut)
    with pytest.raises(clicks.BadData, match=f"{name} does not end with a line break"):
        list(clicks.read([tmp_path / name], 5)) if "gz" in name else clicks.check([tmp_path / name])


@pytest.mark.parametrize("name", ["a day.txt", "day.gz"])
def test_whole_text_without_a_last_line_break_is_read_after_what_the_message_says(tmp_path, name):
    saved = text()[:-1].encode()
    (tmp_path / name).write_bytes(gzip.compress(saved) if "gz" in name else saved)
    with pytest.raises(clicks.BadData, match="does not end with a line break") as error:
        list(clicks.read([tmp_path / name], 5))
    subprocess.run(str(error.value).partition("add one: ")[2], shell=True, check=True)
    assert_reads_the_cells(tmp_path / name, as_text=True)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("bad.tsv", b"", "is empty"),
        ("bad.csv", ",".join(NAMES).encode(), "is empty"),
        ("bad.gz", gzip.compress(b"\n"), "is empty"),
        ("bad.gz", gzip.compress(b"")[:10] + b"\xff" * 20, "inflate"),
        ("bad.parquet", b"", "0 bytes"),
        ("bad.tsv", text().encode("utf-16"), "not UTF-8"),
    ],
    ids=range(6),
)
def test_an_empty_or_unreadable_file_is_named_before_the_first_batch(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(clicks.BadData, match=f"{name}.*{message}"):
        next(clicks.read([parquet(tmp_path), tmp_path / name], 5))


def assert_same_samples(path, other):
    torch.testing.assert_close(list(clicks.read([path], 8)), list(clicks.read([other], 8)), rtol=0, atol=0)


@pytest.mark.parametrize("written", FORMATS)
@pytest.mark.parametrize("name", ["day.parquet.gzip", "day.csv.gzip", "part-0000", "unpacked.gz"])
def test_a_file_is_known_by_its_first_bytes(tmp_path, written, name):
    path = write(tmp_path / written, map(record, range(20)))
    (tmp_path / name).write_bytes(path.read_bytes())
    assert_same_samples(tmp_path / name, path)


@pytest.mark.parametrize("word", ["NA", "null", "nan"])
def test_a_word_for_a_gap_is_one_among_the_counts_but_an_id_like_any_other(tmp_path, word):
    [batch] = clicks.read([write(tmp_path / "day.tsv", [[1, word, *[1] * 12, *[word] * 26]])], 1)
    assert batch.numbers[0, 0] == 0 and batch.ids[0, 3] == hash_ids(word, 3)


def test_gzipped_files_that_were_joined_are_read_whole(tmp_path):
    parts = [write(tmp_path / f"{it}.gz", map(record, range(it, it + 10))).read_bytes() for it in (0, 10)]
    (tmp_path / "day.gz").write_bytes(b"".join(parts))
    assert_same_samples(tmp_path / "day.gz", write(tmp_path / "day.tsv", map(record, range(20))))


@pytest.mark.parametrize("words", [("False", "True"), ("false", "true"), ("FALSE", "TRUE")])
def test_labels_may_be_words(tmp_path, words):
    records = [record(it) for it in range(20)]
    worded = write(tmp_path / "words.tsv", [[words[label], *rest] for label, *rest in records])
    assert_same_samples(worded, write(tmp_path / "numbers.tsv", records))


def test_ratings_are_read_as_people_save_them(tmp_path):
    (tmp_path / "ratings.dat").write_bytes(b"\xef\xbb\xbf1::20::4::9\r\n\r\n3::40::3.5::9 \r\n\r\n")
    ids, labels = movielens.read(tmp_path / "ratings.dat")
    assert sorted(zip(ids.tolist(), labels.tolist(), strict=True)) == [([1, 20], 1), ([3, 40], 0)]


@pytest.mark.parametrize(
    ("content", "message"), [("", "0 ratings"), ("1::2::3::4\n1::2::3", "line 2"), ("1::2::978::4", "line 1")]
)
def test_ratings_that_are_missing_or_malformed_are_named(tmp_path, content, message):
    (tmp_path / "ratings.dat").write_text(content)
    with pytest.raises(ValueError, match=message):
        movielens.read(tmp_path / "ratings.dat")


def test_auc_counts_ties_as_half():
    assert auc(torch.tensor([0.1, 0.5, 0.5, 0.9]), torch.tensor([0, 0, 1, 1])) == 3.5 / 4
