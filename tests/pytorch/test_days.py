"""The example's loader of daily files."""

import gzip
import json
import os
import shutil
import sys
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from itertools import islice

import criteo
import pytest
from days import Days
from test_clicks import record, write


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """Three days of 230 samples, whose first counts are their numbers."""
    monkeypatch.setattr(criteo, "PIECE_BYTES", 1000)
    monkeypatch.setattr(criteo, "CHUNK", 6)
    monkeypatch.setattr("days.BLOCK_BYTES", 3000)
    (tmp_path / "day_10").mkdir()
    files = {"day_1.parquet": (0, 61), "day_2.tsv": (61, 150), "_day_3.tsv": (900, 901)}
    files |= {"day_10/a.gz": (150, 187), "day_10/b.parquet": (187, 230), "day_10/_SUCCESS": (0, 0)}
    for name, numbers in files.items():
        write(tmp_path / name, map(record, range(*numbers)))
    return tmp_path


def run(folder, ranks, size, place=None, steps=None, **options):
    """Returns the samples of each step and rank, and the place after them."""
    meeting, offers = threading.Barrier(ranks, timeout=60), [None] * ranks

    def on_rank(rank):
        def gather(value):
            offers[rank] = value
            meeting.wait()
            found = offers.copy()
            meeting.wait()
            return found

        def batches():
            while days.open_next():
                yield from days

        days = Days([folder], size, rank, gather, **options)
        if place:
            days.load_state_dict(deepcopy(place))
        seen = [it.numbers[:, 0].double().expm1().round().long().tolist() for it in islice(batches(), steps)]
        return seen, days.state_dict()

    with ThreadPoolExecutor(ranks) as pool:
        seen, places = zip(*pool.map(on_rank, range(ranks)), strict=True)
    assert all(it == places[0] for it in places)
    return list(zip(*seen, strict=True)), places[0]


def flat(steps):
    return [it for step in steps for batch in step for it in batch]


def test_one_rank_reads_the_days_in_order_and_later_only_the_new_ones(folder):
    steps, place = run(folder, 1, 8)
    assert flat(steps) == [*range(230)]
    write(folder / "day_0.tsv", map(record, [230]))  # It is late.
    (folder / "_day_3.tsv").rename(folder / "day_3.tsv")
    assert flat(run(folder, 1, 8, place)[0]) == [230, 900]


@pytest.mark.parametrize("steps", [1, 2, 3, 5])
@pytest.mark.parametrize("jobs", [[(3, 4)], [(2, 5), (3, 4), (3, 2), (7, 1), (1, 9)], [(70, 1)]])
def test_every_sample_comes_once_through_restarts_with_other_ranks_and_batches(folder, jobs, steps):
    seen, place = [], None
    for ranks, size in jobs * 100:
        taken, place = run(folder, ranks, size, place, steps)
        seen += flat(taken)
        if not taken:
            break
    assert sorted(seen) == [*range(230)]


def test_a_restart_gives_the_batches_of_a_calm_run(folder):
    first, place = run(folder, 3, 4, steps=8)
    assert first + run(folder, 3, 4, place)[0] == run(folder, 3, 4)[0]


def test_the_ranks_together_read_plain_text_thrice_and_parquet_about_twice(tmp_path, monkeypatch):
    """To count the samples, which Parquet does not need, to check them and to train."""

    def counting(read, counts):
        return lambda *args, **options: (counts.append(it) or it for it in read(*args, **options))

    monkeypatch.setattr(criteo, "PIECE_BYTES", 10_000)
    lines, batches = [], []
    monkeypatch.setattr(criteo, "_lines", counting(criteo._lines, lines))
    monkeypatch.setattr(
        criteo.pq.ParquetFile, "iter_batches", counting(criteo.pq.ParquetFile.iter_batches, batches)
    )
    for name, first in ("day.tsv", 0), ("day.parquet", 2000):
        write(tmp_path / name, map(record, range(first, first + 2000)))
    assert len(flat(run(tmp_path, 10, 50)[0])) == 4000
    assert 6000 <= len(lines) < 6900 and 4000 <= sum(map(len, batches)) < 4400


def test_a_bad_line_of_a_later_piece_is_named_on_every_rank_that_has_yet_to_start(folder):
    records = [record(it) for it in range(60)]
    records[31][0] = 7
    write(folder / "day_0.tsv", records)
    with pytest.raises(criteo.BadData, match=r"day_0\.tsv:32: column 1 must be 0 or 1"):
        run(folder, 2, 4)


def test_a_day_that_changes_is_refused_and_one_that_has_gone_is_left(folder, capsys):
    _, place = run(folder, 2, 10, steps=5)
    write(folder / "day_2.tsv", map(record, range(61, 170)))
    with pytest.raises(criteo.BadData, match=r"day_2\.tsv has changed"):
        run(folder, 2, 10, place)
    (folder / "day_2.tsv").unlink()
    assert sorted(flat(run(folder, 2, 10, place)[0])) == [*range(150, 230)]
    assert "the rest of day_2.tsv is not trained on" in capsys.readouterr().err


def test_so_is_one_that_grows_while_it_is_read_and_an_empty_folder(tmp_path):
    with pytest.raises(criteo.BadData, match="has no days"):
        run(tmp_path, 1, 4)
    write(tmp_path / "day.tsv", map(record, range(10)))
    (days := Days([tmp_path], 4)).open_next()
    write(tmp_path / "day.tsv", map(record, range(20)))
    with pytest.raises(criteo.BadData, match="has changed"):
        list(days)


@pytest.mark.parametrize("then", [(1, 5), (2, 3), (3, 5), (5, 2)])
@pytest.mark.parametrize("lost", [2, 6, 11, 50])
def test_lost_steps_are_passed_over_as_they_were_dealt_also_in_later_days(folder, then, lost):
    before, place = run(folder, 2, 5, steps=1)
    (days := Days([folder], then[1])).load_state_dict(place)
    crashed, _ = run(folder, 2, 5, place, lost)
    days.pass_over(lost, 2)
    assert sorted(flat(before + crashed + run(folder, *then, days.state_dict())[0])) == [*range(230)]


@pytest.mark.parametrize(("name", "samples"), [("day_10/c.tsv", 1), ("day_2.tsv", 99), ("day_2.tsv", 3)])
def test_a_finished_day_that_gains_samples_or_is_replaced_is_refused(folder, name, samples):
    _, place = run(folder, 1, 8)
    write(folder / name, map(record, range(300, 300 + samples)))
    with pytest.raises(criteo.BadData, match="is not the day of that name that was trained on"):
        run(folder, 2, 8, place)


def test_finished_days_may_be_deleted_or_moved_but_another_folders_do_not_pass_for_them(folder):
    _, place = run(folder, 1, 8)
    (moved := folder / "_moved").mkdir()
    (folder / "day_2.tsv").rename(moved / "day_2.tsv")
    (folder / "day_10/a.gz").unlink()
    assert run(folder, 1, 8, place)[0] == run(moved, 1, 8, place)[0] == []
    (moved / "day_10").mkdir()
    write(moved / "day_10/a.gz", map(record, [300]))
    with pytest.raises(criteo.BadData, match="is not the day of that name"):
        run(moved, 1, 8, place)


def test_some_files_of_a_day_may_be_empty_but_not_all(folder):
    (folder / "day_10/empty.tsv").touch()
    criteo.pq.write_table(criteo.pq.read_table(folder / "day_1.parquet")[:0], folder / "day_10/0.parquet")
    steps, place = run(folder, 3, 8)
    assert sorted(flat(steps)) == [*range(230)]
    (folder / "day_11.tsv").touch()
    with pytest.raises(criteo.BadData, match=r"day_11\.tsv is empty"):
        run(folder, 3, 8, place)


def flip_label(file, place):
    """Of the line at this share of the file, which keeps its size and the time of its last write."""
    lines, times = file.read_text().splitlines(keepends=True), file.stat()
    at = round(place * (len(lines) - 1))
    lines[at] = str(1 - int(lines[at][0])) + lines[at][1:]
    file.write_text("".join(lines))
    os.utime(file, ns=(times.st_atime_ns, times.st_mtime_ns))


@pytest.mark.parametrize("place", [0, 0.5, 1])
@pytest.mark.parametrize(("steps", "complaint"), [(1, "has changed"), (None, "is not the day of that name")])
def test_another_day_of_the_same_size_is_refused_but_a_copy_is_not(tmp_path, place, steps, complaint):
    write(day := tmp_path / "day.tsv", map(record, range(2000)))
    _, saved = run(tmp_path, 1, 500, steps=steps)
    (copy := tmp_path / "_copy").write_bytes(day.read_bytes())
    copy.replace(day)
    assert len(flat(run(tmp_path, 1, 500, saved)[0])) == (1500 if steps else 0)
    flip_label(day, place)
    with pytest.raises(criteo.BadData, match=complaint):
        run(tmp_path, 1, 500, saved)


@pytest.mark.parametrize("ranks", [1, 3])
def test_an_edit_in_the_middle_of_a_day_is_refused(tmp_path, monkeypatch, ranks):
    monkeypatch.setattr("days.BLOCK_BYTES", 50_000)
    write(day := tmp_path / "day.tsv", map(record, range(2000)))
    _, saved = run(tmp_path, 2, 500)
    flip_label(day, 0.5)
    with pytest.raises(criteo.BadData, match="is not the day of that name"):
        run(tmp_path, ranks, 500, saved)


def test_so_is_one_while_the_day_is_read(tmp_path):
    write(day := tmp_path / "day.tsv", map(record, range(2000)))
    (days := Days([tmp_path], 500)).open_next()
    day.touch()
    assert len([*days]) == 4
    (days := Days([tmp_path], 500)).open_next()
    flip_label(day, 0.5)
    with pytest.raises(criteo.BadData, match="has changed"):
        list(days)


def test_a_restart_reads_a_finished_day_only_once_after_it_was_copied(folder, monkeypatch, tmp_path_factory):
    _, place = run(folder, 2, 8)
    read, checksum = set(), sys.modules["days"]._checksum
    monkeypatch.setattr("days._checksum", lambda day, *it: read.add(day.name) or checksum(day, *it))
    assert run(folder, 3, 8, place) == ([], place) and not read
    copy = shutil.copytree(folder, tmp_path_factory.mktemp("copy") / "days")
    steps, place = run(copy, 3, 8, place)
    assert not steps and len(read) == 3
    read.clear()
    assert run(copy, 1, 8, place) == ([], place) and not read


def test_an_earlier_save_resumes_and_is_checked_whole_from_then_on(tmp_path):
    """Its stamps have only a size and the ends, and its open day may lack a last line break."""

    def stamp(file):
        text = file.read_bytes()
        return [len(text), zlib.crc32(text[:16384] + text[-16384:])]

    first, second = (write(tmp_path / f"{it}.tsv", map(record, range(it, it + 2000))) for it in (0, 2000))
    for file in first, second:
        file.write_bytes(file.read_bytes()[:-1])
    done = json.dumps({first.name: (stamp(first), str(first))})
    earlier = {"done": done, "day": second.name, "stamp": stamp(second), "batch": 500, "deals": [(1, 500)]}
    steps, place = run(tmp_path, 2, 100, earlier)
    assert sorted(flat(steps)) == [*range(2500, 4000)]
    flip_label(first, 0.5)
    with pytest.raises(criteo.BadData, match="is not the day of that name"):
        run(tmp_path, 1, 500, place)
    flip_label(second, 0)
    with pytest.raises(criteo.BadData, match="has changed"):
        run(tmp_path, 1, 500, earlier)


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_day_that_was_cut_in_its_last_cell_is_refused_before_its_first_step(folder, ranks):
    day = write(folder / "day_0.tsv", map(record, range(60)))
    day.write_bytes(day.read_bytes()[:-4])
    with pytest.raises(criteo.BadData, match=r"day_0\.tsv does not end with a line break"):
        run(folder, ranks, 4, steps=1)


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_bad_line_at_the_end_of_a_day_is_refused_before_its_first_step(folder, ranks):
    records = [record(it) for it in range(300, 360)]
    records[-1][0] = 7
    write(folder / "day_0.tsv", records)
    with pytest.raises(criteo.BadData, match=r"day_0\.tsv:60: column 1"):
        run(folder, ranks, 4, steps=1)


def test_a_finished_folder_that_is_rewritten_smaller_is_refused(folder):
    _, place = run(folder, 1, 8)
    for file in (folder / "day_10").iterdir():
        file.unlink()
    write(folder / "day_10/compacted.gz", map(record, range(150, 240)))
    with pytest.raises(criteo.BadData, match="is not the day of that name"):
        run(folder, 2, 8, place)


def test_a_finished_day_is_not_trained_again_under_another_name(folder, capsys):
    _, place = run(folder, 1, 8)
    (folder / "day_2.tsv.gz").write_bytes(gzip.compress((folder / "day_2.tsv").read_bytes()))
    (folder / "day_2.tsv").unlink()
    (folder / "day_10").rename(folder / "day_10.done")
    write(folder / "day_11.tsv", map(record, range(300, 305)))
    assert sorted(flat(run(folder, 3, 8, place)[0])) == [*range(300, 305)]
    assert "has the samples of day_2.tsv" in capsys.readouterr().err


def test_a_link_to_the_latest_day_is_no_day(folder):
    (link := folder / "_latest").symlink_to("day_10")
    link.replace(folder / "latest")
    steps, place = run(folder, 1, 8)
    write(folder / "day_11.tsv", map(record, [230]))
    link.symlink_to(folder / "day_11.tsv")
    link.replace(folder / "latest")
    (folder / "day_12.tsv").symlink_to("_day_3.tsv")
    assert flat(steps + run(folder, 1, 8, place)[0]) == [*range(231), 900]


@pytest.mark.parametrize(("name", "cell"), [("1.tsv", "7.0"), ("1.tsv", r"\N"), ("1.parquet", 7)])
def test_a_job_of_release_0_5_is_refused_a_day_whose_ids_have_moved(tmp_path, name, cell):
    if isinstance(cell, str):
        (tmp_path / name).write_text("\t".join(["1"] * 39 + [cell]) + "\n")
    else:
        criteo.pq.write_table(
            criteo.pa.table({str(it): [1 if it < 39 else cell] for it in range(40)}), tmp_path / name
        )
    (tmp_path / "0.tsv").write_text("\t".join(["0"] * 40) + "\n")
    earlier = {"done": "{}", "day": None, "stamp": [], "batch": 0, "deals": []}
    _, place = run(tmp_path, 1, 8, earlier, steps=1)
    with pytest.raises(criteo.BadData, match="--accept-new-ids"):
        run(tmp_path, 1, 8, place)
    steps, place = run(tmp_path, 1, 8, place, accepts_new_ids=True)
    assert flat(steps) == [1] and place["has_new_ids"]


def compress(file):
    file.with_name(f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes()))
    file.unlink()


def test_a_named_day_is_trained_again_only_if_it_is_named_twice(tmp_path):
    def count(days):
        return sum(len(it.labels) for _ in iter(days.open_next, False) for it in days)

    file = write(tmp_path / "day.tsv", map(record, range(20)))
    days = Days([file, file], 8)
    assert count(days) == 40
    compress(file)
    days.paths = [tmp_path / "day.tsv.gz"]
    assert count(days) == 0


def test_nor_is_the_start_of_an_unfinished_day_that_is_renamed(folder):
    steps, place = run(folder, 2, 8, steps=6)
    compress(folder / "day_2.tsv")
    seen = flat(steps + run(folder, 3, 8, place)[0])
    assert len(seen) == len(set(seen)) and {*range(61), *range(150, 230)} <= set(seen)


def test_a_finished_folder_may_be_compressed(tmp_path):
    (tmp_path / "1").mkdir()
    file = write(tmp_path / "1/part.tsv", map(record, range(20)))
    _, place = run(tmp_path, 1, 8)
    compress(file)
    write(tmp_path / "2.tsv", map(record, [20]))
    assert flat(run(tmp_path, 2, 8, place)[0]) == [20]
