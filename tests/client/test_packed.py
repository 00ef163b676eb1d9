"""The calls on many tables at once, beside NumPy and beside the plain API."""

import numpy as np
import pytest

import embank
from embank import _packed

PADDING = 3


@pytest.fixture(params=["no job", "own cache", "agent"])
def bank(request, connect, name):
    """Makes three tables of a width, and returns them with a function that takes a step."""

    def bank(dim):
        clients = [connect() for _ in range(2 if request.param == "agent" else 1)]
        tables = [
            [it.table(f"{name}-{i}", dim, optimizer=embank.Sgd(lr=1)) for i in range(3)] for it in clients
        ]
        jobs = [
            None if request.param == "no job" else it.job(name, own, trainer=i, trainers=len(clients))
            for i, (it, own) in enumerate(zip(clients, tables, strict=True))
        ]

        def push(gradients, **options):
            _packed.push(clients[0], jobs[0], gradients, **options)
            for other in jobs[1:]:
                other.step()

        return _packed.Tables(tables[0]), push

    return bank


def packed_ids(tables, seed, ids=40, padding=None):
    ids = np.random.default_rng(seed).integers(0, 30, (3, ids))
    return ids, _packed.pack([(tables, ids, np.arange(1, 4) * ids.shape[1], padding)])[0]


@pytest.mark.parametrize("dim", [1, 3, 16, 29, 64, 200])
@pytest.mark.parametrize("kind", ["ids", "sums", "means", "weights"])
def test_both_passes_are_one_matrix_and_its_transpose(new_table, dim, kind):
    draw, samples = np.random.default_rng(dim), 700
    tables = _packed.Tables([new_table(dim=dim)] * 2)
    lengths = np.ones(2 * samples, np.int64) if kind == "ids" else draw.integers(0, 9, 2 * samples)
    ids, ends = draw.integers(0, 50, lengths.sum()), np.array([lengths[:samples].sum(), lengths.sum()])
    weights = draw.normal(size=len(ids)).astype(np.float32) if kind == "weights" else None
    means, columns = np.array([kind == "means", False]), np.array([dim + 2, 1])
    [packed] = _packed.pack([(tables, ids, ends, PADDING)])
    bags = None if kind == "ids" else lengths, weights, means, columns

    matrix = np.zeros((2 * samples, len(packed) + 1))
    bag_of = np.repeat(np.arange(2 * samples), lengths)
    np.add.at(matrix, (bag_of, packed.indices()), 1 if weights is None else weights)
    matrix = matrix[:, :-1]
    if kind == "means":
        matrix[:samples] /= np.maximum(matrix[:samples].sum(1, keepdims=True), 1)
    assert (
        np.concatenate([it.distinct for it in packed.batches()] + [np.uint64([PADDING])])[packed.indices()]
        == ids
    ).all()

    rows, wide = (
        draw.normal(size=(len(packed), dim)).astype(np.float32),
        np.full((samples, 2 * dim + 9), 7, np.float32),
    )
    out = wide[:, 2:-4]
    _packed.gather([(packed, rows, [bags], [out])], 3)
    by_bag = np.concatenate([out[:, it : it + dim] for it in columns])
    np.testing.assert_allclose(by_bag, matrix @ rows, atol=1e-5)
    assert (wide == 7).sum() == 9 * samples

    [sums], largest = _packed.sum_by_row([(packed, [bags], [out])], 3)
    np.testing.assert_allclose(sums, matrix.T @ by_bag, atol=1e-3)
    assert largest.tolist() == [np.abs(sums).max()]
    assert (_packed.sum_by_row([(packed, [bags], [np.asfortranarray(out)])], 1)[0][0] == sums).all()
    out[:, columns[1] + dim - 1] = np.nan
    assert np.isnan(_packed.sum_by_row([(packed, [bags], [out])], 1)[1]).all()


def test_a_joined_pack_does_what_its_parts_do_side_by_side(connect, name):
    client, draw = connect(), np.random.default_rng(0)
    tables = [
        client.table(f"{name}-{it}", 5, optimizer=embank.Sgd(1), init=embank.Normal(0, 1)) for it in range(3)
    ]
    batch = draw.integers(0, 9, (12, 2))
    given = zip(tables, (batch[:, 0], np.int64([]), batch[::-1, 1]), (None, None, batch[0, 1]), strict=True)
    parts = _packed.pack([(_packed.Tables([table]), ids, None, padding) for table, ids, padding in given])
    assert parts[0].matches(batch[:, 0].copy()) and parts[2].matches(batch[::-1, 1].copy())
    joined = _packed.join(_packed.Tables(tables), parts)
    [rows] = _packed.fetch([joined], True)
    assert [it.date for it in parts] == [joined.date] * 3 != [None] * 3
    apart = _packed.fetch(parts, True)
    assert (rows == np.concatenate(apart)).all()

    layouts = [(None, None, False, None)] * 2 + [(np.array([5, 0, 7]), None, True, None)]
    outputs, expected = ([np.empty((it, 5), np.float32) for it in (12, 0, 3)] for _ in range(2))
    _packed.gather([(joined, rows, layouts, outputs)], 2)
    _packed.gather(
        [(*it, [layout], [out]) for *it, layout, out in zip(parts, apart, layouts, expected, strict=True)], 1
    )
    assert all(map(np.array_equal, outputs, expected))
    [sums], largest = _packed.sum_by_row([(joined, layouts, outputs)], 2)
    each, sizes = _packed.sum_by_row(
        [(it, [a], [b]) for it, a, b in zip(parts, layouts, outputs, strict=True)], 1
    )
    assert (sums == np.concatenate(each)).all() and (largest == sizes).all()
    assert all(map(np.array_equal, _packed.stack_indices([joined]), _packed.stack_indices(parts)))
    with pytest.raises(ValueError, match="each part"):
        _packed.sum_by_row([(joined, layouts[:2], outputs[:2])], 1)


def test_bags_that_do_not_fit_are_refused(new_table):
    [packed] = _packed.pack([(_packed.Tables([new_table(dim=2)]), np.arange(4), None, None)])
    rows, out = np.ones((4, 2), np.float32), np.zeros((2, 2), np.float32)
    for lengths, columns in [([1, 2], [0]), ([5, -1], [0]), ([2, 2], [1]), ([2, 2], [-1]), ([4], [0])]:
        with pytest.raises(ValueError, match="do not fit"):
            _packed.gather([(packed, rows, [(np.array(lengths), None, False, np.array(columns))], [out])], 1)
    assert not out.any()


def test_announced_steps_train_as_the_plain_calls_would(bank):
    tables, push = bank(16)
    expected = np.stack([it.read(np.arange(30))[0] for it in tables.tables])
    steps, kept = [packed_ids(tables, seed) for seed in range(12)], []
    for step, (ids, packed) in enumerate(steps[:-2]):
        _packed.announce([steps[step + 2][1]], 2)
        [rows] = _packed.fetch([packed], True)
        np.testing.assert_allclose(
            rows[packed.indices()], np.concatenate(expected[np.arange(3)[:, None], ids]), atol=1e-5
        )
        gradient = np.random.default_rng(step).normal(size=(ids.size, 16)).astype(np.float32)
        [sums], [largest] = _packed.sum_by_row([(packed, [(None, None, False, None)], [gradient])], 1)
        kept += [(rows, rows.copy()), (sums, sums.copy())]
        push([(packed, sums if step % 3 else sums.copy(), np.float32([1, 2, 4]))], divisor=4, largest=largest)
        for table, rate in enumerate([1, 2, 4]):
            np.subtract.at(expected[table], ids[table], gradient.reshape(3, -1, 16)[table] * rate / 4)
    assert all((array == copy).all() for array, copy in kept)


def test_a_job_goes_round_a_few_slots(bank):
    tables, push = bank(64)
    slots = set()
    for _ in range(60):
        _, packed = packed_ids(tables, 0)
        [rows] = _packed.fetch([packed], True)
        gradients = _packed.buffer(tables, rows.size).reshape(rows.shape)
        gradients[:] = 0
        push([(packed, gradients, 1.0)])
        for array in rows, gradients:
            slot = _packed.slot_of(array)
            assert slot.address <= array.ctypes.data <= slot.address + slot.bytes - array.nbytes
            slots.add(slot.address)
    assert len(slots) <= 12


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_harmful_gradient_is_refused_with_all_others(bank, is_in_place):
    tables, push = bank(4)
    _, packed = packed_ids(tables, 0)
    gradients = (
        _packed.buffer(tables, 4 * len(packed)) if is_in_place else np.empty(4 * len(packed), np.float32)
    )
    gradients[:-1], gradients[-1] = 1, np.nan
    with pytest.raises(ValueError, match="finite"):
        push([(packed, gradients, 1.0)])
    assert not any(it.stats().updates_accepted for it in tables.tables)


def test_merged_packs_have_each_row_once_with_all_its_occurrences(new_table):
    tables = _packed.Tables([new_table(dim=2)] * 3)
    (first_ids, first), (second_ids, second) = (packed_ids(tables, seed) for seed in range(2))
    merged, places = _packed.merge([first, second])
    rows = np.concatenate([it.distinct for it in merged.batches()])
    assert (rows[places[0]][first.indices()] == first_ids.ravel()).all()
    assert (rows[places[1]][second.indices()] == second_ids.ravel()).all()
    assert [it.counts.sum() for it in merged.batches()] == [80] * 3
    assert merged.sizes().tolist() == [len({*a, *b}) for a, b in zip(first_ids, second_ids, strict=True)]
    terms = [(it, np.full((len(it), 2), term, np.float32)) for it, term in [(first, 1), (second, -4)]]
    [(_, sums)], largest = _packed.add_up([terms], 1)
    assert (
        np.isin(np.arange(len(rows)), places[0]) - 4 * np.isin(np.arange(len(rows)), places[1]) == sums.T
    ).all()
    assert largest.tolist() == [4]
    ends = np.array([40, 80, 120])
    assert first.matches(np.asfortranarray(first_ids), ends)
    assert not first.matches(second_ids, ends)
    assert not first.matches(first_ids, np.array([41, 80, 120]))


def test_stacked_indices_lead_to_each_ids_row_and_the_paddings_beyond_all(bank):
    tables, _ = bank(4)
    ends = np.array([2, 2, 4])
    wanted = ([5, 5, PADDING, 6], PADDING), ([PADDING] * 4, PADDING), ([PADDING, 7, 7, 7], None)
    packs = _packed.pack([(tables, np.array(ids), ends, padding) for ids, padding in wanted])
    indices, sizes, has_padding = _packed.stack_indices(packs)
    assert (indices.tolist(), sizes, has_padding) == ([0, 0, 5, 1, 5, 5, 5, 5, 2, 3, 4, 4], [2, 0, 3], True)
    unused_padding = _packed.pack([(tables, np.array([5, 6, 7, 8]), ends, PADDING)])
    assert not _packed.stack_indices([packs[2], *unused_padding])[2]


def test_only_neighbours_in_one_buffer_are_adjoined(bank):
    tables, _ = bank(4)
    one, other = (_packed.buffer(tables, 32).reshape(8, 4) for _ in range(2))
    one[:], other[:] = np.arange(64).reshape(2, 8, 4)
    parts = [one[:2], one[:0], one[2:3], one[4:], other[:4], other[4:6].copy(), other[6:]]
    runs = _packed.adjoin(parts, 4)
    assert [len(it) for it in runs] == [3, 4, 4, 2, 2]
    assert (np.concatenate(runs) == np.concatenate(parts)).all() and np.shares_memory(runs[0], one)
    with pytest.raises(ValueError, match="one width"):
        _packed.adjoin(parts, 2)
