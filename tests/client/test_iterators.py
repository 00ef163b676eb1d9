"""A call that takes several things uses all of them, also if they can be gone through only once."""

from contextlib import nullcontext

import pytest

import embank
import embank.serving


@pytest.mark.parametrize("way", ["alone", "in a job", "step"])
def test_updates_from_an_iterator_are_applied(connect, new_table, name, way):
    table = new_table(connect())
    updates = zip([table], [[7]], [[[1.0, 2.0]]], strict=True)
    with nullcontext() if way == "alone" else table.client.job(name, iter([table])) as job:
        if way != "step":
            table.client.update_many(updates, lr=iter([2.0]))
        if job:
            job.step(updates, lr=iter([2.0] * (way == "step")))
    table.flush()
    assert table.read([7])[0].tolist() == [[-2, -4]]


@pytest.mark.parametrize("call", ["lookup_many", "read_many"])
def test_a_read_that_follows_a_restore_still_has_its_iterators_ids(new_table, name, tmp_path, call):
    with embank.local() as client, embank.connect(client.address) as other:
        new_table(client).update([7], [[1.0, 2.0]])
        client.checkpoint(tmp_path)
        client.restore(tmp_path, overwrite=True)
        table = client.table(name)
        other.restore(tmp_path, overwrite=True)
        [found] = getattr(client, call)(iter([(table, [7])]))
        assert (found[0] if call == "read_many" else found).tolist() == [[-1, -2]]


def test_a_version_takes_its_tables_from_an_iterator(new_table, tmp_path):
    number = embank.serving.publish(tmp_path, iter([new_table()]))
    assert embank.serving.Reader(tmp_path).versions == [number]
