"""An evaluator reads the rows of a save or a checkpoint from its files."""

import pytest
from published import DIMS, IDS

import embank
from embank.serving import Reader


def test_a_checkpoints_rows_are_read_exactly_while_training_goes_on(model):
    for share in 1, 0.1, 0.1:
        model.train(share)
        model.client.checkpoint(model.url)
    rows, count = {it.name: it.read(IDS)[0] for it in model.tables}, model.client.table_stats("ads")[0]
    model.train(share=1)

    whole, some = Reader(model.url), Reader(model.url, ids=IDS[::7])
    for name in DIMS:
        assert whole.lookup(IDS, table=name).tobytes() == rows[name].tobytes()
        assert some.lookup(IDS[::7], table=name).tobytes() == rows[name][::7].tobytes()
    assert some.rows <= 2 * len(IDS[::7]) and whole.refresh() == 0 and not whole.versions
    assert sum(Reader(model.url, table="ads", part=(it, 4)).rows for it in range(4)) == count

    for path in model.url.glob("rows/*shard-00005*"):
        path.unlink()
    part = Reader(model.url, table="ads", part=(1, 4))
    assert part.lookup(IDS[own := part.covers(IDS)]).tobytes() == rows["ads"][own].tobytes()
    with pytest.raises(embank.FileMissing):
        Reader(model.url)


def test_part_of_an_export_follows_its_deltas(model):
    model.train(share=1)
    model.client.export("ads", model.url)
    readers = Reader(model.url, part=(2, 4)), Reader(model.url, ids=IDS[::7])
    model.train(share=0.5)
    model.client.export("ads", model.url, since=model.url)
    for reader in readers:
        own = IDS[reader.covers(IDS)]
        assert reader.refresh() == 1 and reader.rows <= len(own) < 0.3 * len(IDS)
        assert reader.lookup(own).tobytes() == model.tables[0].read(own)[0].tobytes()
