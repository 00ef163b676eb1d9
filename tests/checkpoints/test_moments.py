"""A moment names a state of a table. A restore gives it back, and any number of workers may ask for that."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, wait_until

IDS = np.arange(50)
ONES = np.ones((len(IDS), 2), np.float32)
HOLDING = embank.CacheConfig(flush_interval=3600)


def create(client: embank.Client, **settings: object) -> embank.Table:
    return client.table("ads", dim=2, optimizer=embank.Sgd(1.0), **{"init": embank.Zeros()} | settings)


def step(table: embank.Table) -> embank.Moment:
    table.update(IDS, ONES)
    table.flush()
    return moment(table)


def moment(table: embank.Table) -> embank.Moment:
    return table.client.moments([table.name])[0]


@pytest.fixture
def client():
    with embank.local(shards=3, cache=NO_CACHE) as client:
        yield client


def test_a_table_that_whole_restores_spare_follows_its_earlier_moments(
    client: embank.Client, tmp_path: Path
) -> None:
    client.table("other", 2)
    client.checkpoint(tmp_path / "other")
    seen = []
    for _ in range(3):
        seen += [step(create(client)), client.checkpoint(tmp_path / "both").moments["ads"]]
        client.restore(tmp_path / "other", overwrite=True)
    assert all(map(step(create(client)).follows, seen))
    client.restore(tmp_path / "both", checkpoint=1, overwrite=True)
    assert not [step(create(client)) for _ in range(4)][-1].follows(seen[-1])


def test_every_write_makes_a_new_moment_and_nothing_else_does(client: embank.Client) -> None:
    table = create(client)
    seen = [moment(table), step(table), step(table)]
    for write in lambda: table.overwrite([1], ONES[:1]), lambda: table.delete([2]), table.reset_state:
        write()
        seen.append(moment(table))
    assert len(set(seen)) == 6
    assert [(it.steps, it.updates) for it in seen[:3]] == [(0, 0), (1, 50), (2, 100)]

    table.lookup(IDS)
    client.table("ads", retention=embank.Retention(max_rows=9))
    wait_until(lambda: client.table_stats("ads")[0] < 20, "rows are evicted")
    assert moment(table) == seen[-1] == embank.Moment.parse(str(seen[-1]))
    with pytest.raises(ValueError, match="not the moment"):
        embank.Moment.parse("yesterday")
    with pytest.raises(embank.TableNotFound):
        client.moments(["ads", "missing"])


def test_untrained_tables_share_a_moment_only_if_their_rows_are_equal(client: embank.Client) -> None:
    for name, seed, rows in ("a", 1, ONES), ("b", 1, ONES), ("c", 2, 2 * ONES):
        client.table(name, dim=2, init=embank.Normal(seed=seed))
        client.import_table(2 * name, rows, optimizer=embank.Sgd(1.0), init=embank.Normal(seed=1))
    a, b, c, aa, bb, cc = client.moments(["a", "b", "c", "aa", "bb", "cc"])
    assert (a, aa) == (b, bb)
    assert len({a, c, aa, cc}) == 4


def test_a_restore_gives_the_moment_back_and_its_branch_has_its_own(
    client: embank.Client, tmp_path: Path
) -> None:
    table = create(client)
    first, saved = step(table), step(table)
    assert client.checkpoint(tmp_path).moments == {"ads": saved}
    abandoned = step(table)
    assert abandoned.follows(saved) and not saved.follows(abandoned)

    with embank.local(shards=2) as other:
        other.restore(tmp_path)
        table = other.table("ads")
        assert (moment(table), moment(table).steps) == (saved, 2)
        again = step(table)
        assert again.updates == abandoned.updates and again != abandoned
        assert again.follows(first) and again.follows(saved) and not step(table).follows(abandoned)
        table.overwrite([1], ONES[:1])
        assert not step(table).follows(saved)


def test_reopening_after_a_roll_back_discards_held_updates(tmp_path: Path) -> None:
    with embank.local(cache=HOLDING) as client:
        step(table := create(client))
        client.checkpoint(tmp_path)
        table.update(IDS, 5 * table.lookup(IDS))
        client._roll_back(str(tmp_path), 1, ["ads"])
        table.reopen()
        assert (table.lookup(IDS) == -1).all()
        step(table)
        assert (table.read(IDS)[0] == -2).all()


def test_a_repeated_restore_discards_held_updates_and_shuts_out_old_workers(tmp_path: Path) -> None:
    with embank.local(cache=HOLDING) as client, embank.connect(client.address) as reader:
        step(create(client))
        client.checkpoint(tmp_path)
        client.restore(tmp_path, tables=["ads"], overwrite=True)
        old, read = client.table("ads"), reader.table("ads")
        old.update(IDS, 5 * old.lookup(IDS))
        client.restore(tmp_path, tables=["ads"], overwrite=True)
        with pytest.raises(embank.TableDropped):
            read.read(IDS)
        table = client.table("ads")
        assert (table.lookup(IDS) == -1).all()
        step(table)
        assert (table.read(IDS)[0] == -2).all()
        old.reopen()  # Otherwise closing reports its updates as lost.


def test_a_roll_back_undoes_what_leaves_the_moment_alone(client: embank.Client, tmp_path: Path) -> None:
    step(table := create(client))
    client.checkpoint(tmp_path)

    def evict() -> None:
        client.table("ads", retention=embank.Retention(max_rows=9))
        wait_until(lambda: client.table_stats("ads")[0] < 20, "rows are evicted")
        client.table("ads", retention=embank.Retention())

    for change in evict, lambda: client.table("ads", staleness=embank.Staleness(read_bound=77)):
        change()
        client._roll_back(str(tmp_path), 1, ["ads"])
        assert client.tables() == [table.info]
        assert (client.table("ads").read(IDS)[0] == -1).all()


@pytest.mark.parametrize("tables", [None, ["ads"]])
@pytest.mark.parametrize("first_use", ["lookup", "update", "job"])
def test_a_client_follows_a_restore_of_its_checkpoint_until_it_trains(
    client: embank.Client, tmp_path: Path, tables: list[str] | None, first_use: str
) -> None:
    step(create(client))
    client.checkpoint(tmp_path)
    with embank.connect(client.address) as rank:
        rank.restore(tmp_path, tables=tables, overwrite=True)
        table = rank.table("ads")
        table.read(IDS)
        client.restore(tmp_path, tables=tables, overwrite=True)
        if first_use == "lookup":
            assert (table.lookup(IDS) == -1).all()
        if first_use == "job":
            with rank.job("next", [table]) as job:
                job.step([(table, IDS, ONES)])
        else:
            step(table)
        assert (table.read(IDS)[0] == -2).all()

        client.restore(tmp_path, tables=tables, overwrite=True)
        with pytest.raises(embank.TableDropped if tables else embank.HistoryChanged):
            table.read(IDS)


def test_it_follows_no_restore_of_another_checkpoint(client: embank.Client, tmp_path: Path) -> None:
    for _ in range(2):
        step(create(client))
        client.checkpoint(tmp_path)
    with embank.connect(client.address) as rank:
        rank.restore(tmp_path, checkpoint=1, overwrite=True)
        table = rank.table("ads")
        client.restore(tmp_path, checkpoint=2, overwrite=True)
        with pytest.raises(embank.HistoryChanged):
            table.read(IDS)


@pytest.mark.parametrize("ttl", [None, 3600])
@pytest.mark.parametrize("with_new_history", [False, True])
def test_ranks_that_restore_at_once_all_train_on(
    client: embank.Client, tmp_path: Path, ttl: float | None, with_new_history: bool
) -> None:
    step(create(client, retention=embank.Retention(ttl=ttl)))
    client.checkpoint(tmp_path)

    def restore(rank: embank.Client) -> embank.Table:
        if with_new_history:
            rank._roll_back(str(tmp_path), 1, ["ads"])
        else:
            rank.restore(tmp_path, tables=["ads"], overwrite=True)
        return rank.table("ads")

    with ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        ranks = [stack.enter_context(embank.connect(client.address, cache=NO_CACHE)) for _ in range(4)]
        for _ in range(6):
            for table in list(pool.map(restore, ranks)):
                step(table)
            assert (client.table("ads").read(IDS)[0] == -5).all()


def test_the_loss_of_any_shard_changes_the_moment_of_a_loaded_table(tmp_path):
    with Cluster(tmp_path / "cluster", servers=3, shards=3) as cluster:
        with embank.connect(cluster.address, timeout=60) as client:
            step(create(client))
            client.checkpoint(tmp_path / "saved")
            client.restore(tmp_path / "saved", overwrite=True)
            client.import_table("imported", ONES, optimizer=embank.Sgd(1.0), init=embank.Zeros())
            # Its shares of the moment are 0, like most of those that release 0.3 gave a loaded table.
            client.table("untrained", dim=2, optimizer=embank.Sgd(1.0))
            before = client.moments(names := ["ads", "imported", "untrained"])
        pair = next(it for it in map(cluster.holders, range(3)) if set(it) != set(cluster.holders(0)))
        without = ",".join(str(cluster.id_of(server)) for server in pair)
        for action in "pause", "kill", "destroy", "start":
            for server in pair:
                getattr(server, action)()

        def those(kind, state):
            return [it["id"] for it in cluster.status()[kind] if it["state"] == state]

        wait_until(lambda: len(those("servers", "dead")) == 2, "both are dead")
        cluster.run(
            "accept-loss", *wait_until(lambda: those("shards", "lost"), "a loss"), "--without", without
        )
        with embank.connect(cluster.address, timeout=60) as client:
            assert not set(before) & set(client.moments(names))


@pytest.mark.parametrize(
    "edit", [lambda table: table.delete(IDS[:3]), embank.Table.reset_state], ids=["delete", "reset"]
)
def test_no_moment_follows_a_later_deletion_or_reset(client, tmp_path, edit):
    before = step(table := create(client))
    client.checkpoint(tmp_path)
    edit(table)
    after = embank.Moment.parse(str(moment(table)))
    assert after.follows(before)
    assert not before.follows(after)
    client.restore(tmp_path, overwrite=True)
    assert not moment(table).follows(after)


def test_rows_that_are_rounded_on_their_way_in_have_another_moment(client):
    for storage in "f32", "int16":
        client.import_table(
            storage, ONES / 3, optimizer=embank.Sgd(1.0), init=embank.Zeros(), storage=storage
        )
    exact, rounded = client.moments(["f32", "int16"])
    assert exact != rounded


def test_a_restore_gives_another_moment_only_if_it_rounds(client, tmp_path):
    exact = step(table := create(client))
    client.checkpoint(tmp_path)
    client.restore(tmp_path, overwrite=True, storage="int16")
    assert (rounded := moment(table)) != exact and rounded.follows(exact)
    client.checkpoint(tmp_path)
    for storage in "int16", "f32":
        client.restore(tmp_path, overwrite=True, storage=storage)
        assert moment(table) == rounded and moment(table).follows(exact)
    for storage in "int16", "f32", "int16":
        client.checkpoint(tmp_path)
        client.restore(tmp_path, overwrite=True, storage=storage)
        assert {exact, rounded} <= {moment(table), *moment(table)._unrounded} and moment(table).follows(exact)
