"""The example's reader of Criteo's files."""

import gzip
import math

import clicks
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from scores import auc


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
    assert batch.ids[29, :3].tolist() == [29, 1 << 56 | 1 << 55, 2 << 56 | 0xFFFFFFFF]
    assert len(batch.ids[0].unique()) == clicks.FIELDS


@pytest.mark.parametrize("name", FORMATS)
def test_ranks_get_equal_shares_and_can_start_late(tmp_path, name):
    paths = [write(tmp_path / f"{day}{name}", map(record, range(day, day + 10))) for day in (0, 10)]

    def firsts(**options):
        return [batch.ids[0, 0].item() for batch in clicks.read(paths, 2, ranks=3, **options)]

    assert [firsts(rank=rank) for rank in range(3)] == [[0, 6, 12], [2, 8, 14], [4, 10, 16]]
    assert firsts(rank=1, first_step=1) == [8, 14]


@pytest.mark.parametrize(
    ("name", "column", "value", "message"),
    [
        ("day.tsv", 0, "2", "column 1 must be 0 or 1, not '2'"),
        ("day.tsv", 3, "1.5", "column 4 must be an integer"),
        ("day.gz", 20, "xyz", "column 21 must be up to 8 hex digits"),
        ("day.tsv", 20, "a\tb", "41 tab-separated columns"),
        ("day.parquet", 0, None, "the label must be 0 or 1"),
        ("day.parquet", 20, "xyz", ".*xyz"),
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


def test_auc_counts_ties_as_half():
    assert auc(torch.tensor([0.1, 0.5, 0.5, 0.9]), torch.tensor([0, 0, 1, 1])) == 3.5 / 4
