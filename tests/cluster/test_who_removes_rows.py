"""Workers may give a new table its retention, and cannot remove rows that were trained or imported."""

import contextlib
import tarfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist

import embank
import embank.torch
from embank import Retention
from harness import Cluster, Node, free_port, wait_until
from harness.certificates import Authority
from harness.etcd import Etcd
from harness.process import PATIENCE_S

IDS, ONES = np.arange(100), np.ones((100, 4), np.float32)
REMOVING = [Retention(ttl=0.1), Retention(ttl=86400), Retention(max_rows=1), Retention(min_count=2, ttl=5)]
Clients = tuple[embank.Client, embank.Client]


@pytest.fixture(scope="module")
def clients(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Clients]:
    """An operator and a worker."""
    folder = tmp_path_factory.mktemp("roles")
    authority = Authority(folder / "authority")
    certificate, key = authority.issue("node")
    env = {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker", "EMBANK_TLS_KEY": str(key)}
    env |= {"EMBANK_TLS_CA": str(authority.certificate), "EMBANK_TLS_CERT": str(certificate)}
    env |= {"EMBANK_READER_TOKEN": "reader"}
    with Cluster(folder, env=env) as cluster, contextlib.ExitStack() as stack:
        settings = {"tls_ca": authority.certificate, "timeout": PATIENCE_S}
        operator, worker = (
            stack.enter_context(embank.connect(cluster.address, token=it, **settings))
            for it in ("operator", "worker")
        )
        yield operator, worker


def retention_of(client: embank.Client, name: str) -> Retention:
    return next(it.retention for it in client.tables() if it.name == name)


def assert_kept(worker: embank.Client, name: str, attempts: list[Retention] = REMOVING) -> None:
    before = worker.table_stats(name), retention_of(worker, name)
    for retention in attempts:
        with pytest.raises(embank.Denied, match="operator's token"):
            worker.table(name, retention=retention)
    assert (worker.table_stats(name), retention_of(worker, name)) == before


def train(table: embank.Table, ids: np.ndarray = IDS) -> None:
    table.update(ids, ONES[: len(ids)])
    table.flush()


def test_a_worker_removes_no_rows_that_were_imported_or_restored(clients: Clients, tmp_path: Path) -> None:
    operator, worker = clients
    operator.import_table("imported", ONES, optimizer=embank.Sgd(1.0))
    assert_kept(worker, "imported")
    operator.checkpoint(tmp_path)
    operator.restore(tmp_path, tables=["imported"], overwrite=True)
    assert_kept(worker, "imported")


@pytest.mark.parametrize("row", range(4))
def test_nor_of_a_table_of_which_any_shard_has_been_trained(clients: Clients, row: int) -> None:
    _, worker = clients
    table = worker.table(f"trained-{row}", dim=4)
    table.overwrite(IDS, ONES)
    train(table, IDS[row : row + 1])
    assert_kept(worker, table.name)


def test_a_worker_may_keep_more_rows_or_repeat_what_the_operator_has_set(clients: Clients) -> None:
    operator, worker = clients
    train(worker.table("bounded", dim=4, retention=Retention(ttl=3600, max_rows=10_000)))
    assert_kept(worker, "bounded", [Retention(ttl=3599), Retention(ttl=7200, max_rows=9999)])
    for retention in Retention(ttl=7200, max_rows=10_000), Retention(min_count=2), Retention():
        worker.table("bounded", retention=retention)
        assert retention_of(worker, "bounded") == retention
    for client in operator, worker:
        client.table("bounded", retention=Retention(ttl=600))
    assert retention_of(worker, "bounded") == Retention(ttl=600)


def test_a_worker_lifts_no_limit_of_the_operators(clients: Clients, tmp_path: Path) -> None:
    operator, worker = clients
    train(worker.table("capped", dim=4))
    operator.table("capped", retention=Retention(ttl=600, max_rows=10_000))
    lifting = [Retention(), Retention(ttl=600), Retention(ttl=601, max_rows=10_000)]
    assert_kept(worker, "capped", lifting)
    worker.table("capped", retention=Retention(min_count=2, ttl=600, max_rows=10_000))
    assert_kept(worker, "capped", lifting)
    operator.checkpoint(tmp_path)
    operator.restore(tmp_path, tables=["capped"], overwrite=True)
    assert_kept(worker, "capped", lifting)


def test_nor_one_of_its_own_that_the_operator_has_repeated(clients: Clients) -> None:
    for client in reversed(clients):
        client.table("repeated", dim=4, retention=Retention(ttl=600))
    assert_kept(clients[1], "repeated", [Retention()])


def test_nor_if_the_operator_has_repeated_it_for_many_tables(clients: Clients) -> None:
    for client in reversed(clients):
        client.table_many({"one-of-many": {"dim": 4, "retention": Retention(ttl=600)}})
    assert_kept(clients[1], "one-of-many", [Retention()])


def test_the_operators_repeat_is_not_confirmed_while_it_cannot_be_stored(tmp_path: Path) -> None:
    env, retention = {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker"}, Retention(ttl=600)

    def name_retention(token: str, table: str, timeout: float = PATIENCE_S) -> None:
        with embank.connect(cluster.address, token=token, timeout=timeout) as client:
            client.table(table, dim=4, retention=retention)

    with Etcd(tmp_path / "etcd") as etcd, Cluster(tmp_path, 1, 1, etcd=etcd, env=env) as cluster:
        name_retention("worker", "workers")
        name_retention("operator", "operators")
        etcd.kill()
        wait_until(lambda: cluster.status()["trouble"], "the coordinator misses etcd")
        for token, table in ("worker", "workers"), ("worker", "operators"), ("operator", "operators"):
            name_retention(token, table)
        with pytest.raises(embank.Unavailable):
            name_retention("operator", "workers", timeout=5)
        etcd.start()
        name_retention("operator", "workers")
        with embank.connect(cluster.address, token="worker", timeout=PATIENCE_S) as worker:
            assert_kept(worker, "workers", [Retention()])


def test_a_table_whose_owner_was_not_recorded_is_the_operators(tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).with_name("earlier") / "9d726184.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    flags = "--data", tmp_path / "cluster", "--listen", f"127.0.0.1:{free_port()}"
    env = {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker"}
    with (
        Node(tmp_path / "cluster", ["up", *flags, "--servers", 2, "--shards", 2], env) as up,
        embank.connect(up.address, token="worker", timeout=PATIENCE_S) as worker,
    ):
        assert_kept(worker, "expiring", [Retention(), Retention(ttl=86401), Retention(ttl=1)])
        assert_kept(worker, "evicting", [Retention(), Retention(max_rows=1001), Retention(max_rows=1)])
        train(worker.table("new", dim=4, retention=Retention(ttl=600)))
        for name in "expiring", "new":
            worker.table(name, retention=Retention(ttl=86400))


def test_only_the_operator_ends_a_retention_by_replacing_its_table(clients: Clients) -> None:
    operator, worker = clients

    def convert(client: embank.Client, device: str = "cpu") -> None:
        model = torch.nn.ModuleDict({"replaced": torch.nn.Embedding(100, 4, device=device)})
        embank.torch.convert(model, client, optimizer=embank.Sgd(1.0), if_exists="replace")

    def overwrite(client: embank.Client) -> None:
        client.import_table("replaced", ONES, optimizer=embank.Sgd(1.0), overwrite=True)

    for replace in overwrite, lambda it: convert(it, "meta"), convert:
        operator.table("replaced", dim=4, retention=Retention(max_rows=10))
        with pytest.raises(embank.Denied):
            replace(worker)
        assert retention_of(worker, "replaced") == Retention(max_rows=10)
        replace(operator)  # The old limit would evict most of the new rows.
        assert retention_of(worker, "replaced") == Retention()
    for retention in Retention(ttl=600), Retention(ttl=7200):  # A new experiment's, as after any `convert`.
        worker.table("replaced", retention=retention)


def test_a_worker_limits_an_operators_table_only_while_it_is_empty(clients: Clients) -> None:
    operator, worker = clients
    operator.table("prepared", dim=4)
    worker.table("prepared", retention=Retention(ttl=600))
    (filled := operator.table("filled", dim=4)).overwrite(IDS[:1], ONES[:1])
    filled.flush()
    assert_kept(worker, "filled")


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_every_worker_may_give_a_converted_model_its_retention(clients: Clients, device: str) -> None:
    operator, worker = clients
    model = torch.nn.ModuleDict({f"{device}_ads": torch.nn.Embedding(100, 4, device=device)})
    # Only the operator's token can move weights.
    embank.torch.convert(model, operator if device == "cpu" else worker, optimizer=embank.Sgd(1.0))
    (name,) = (it.name for it in worker.tables() if it.name.startswith(device))
    loaded = worker.table(name)
    loaded.overwrite(IDS, ONES)  # As `load_state_dict` does.
    loaded.flush()
    retention = Retention(ttl=86400, max_rows=10_000)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: train(worker.table(name, retention=retention)), range(8)))
    assert retention_of(worker, name) == retention
    assert_kept(worker, name, [Retention(ttl=60)])


def test_a_table_that_a_synchronous_job_has_trained_is_kept_too(clients: Clients) -> None:
    _, worker = clients
    table = worker.table("in-rounds", dim=4)
    with worker.job("one", [table]) as job:
        table.lookup(IDS)
        table.update(IDS, ONES)
        job.step()
    assert_kept(worker, "in-rounds")


def test_workers_that_set_a_retention_together_share_the_questions_to_the_shards(tmp_path: Path) -> None:
    """Each question is a commit on every shard, and they would queue up for longer than a worker waits."""
    workers, shards, env = 200, 24, {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker"}
    with (
        Cluster(tmp_path, shards=shards, coordinator_flags=["--failure-timeout", 10], env=env) as cluster,
        embank.connect(cluster.address, token="worker", timeout=PATIENCE_S) as worker,
    ):
        together, info = threading.Barrier(workers), worker.table("ads", dim=4).info

        def commits() -> int:
            return sum(shard["committed"] for shard in cluster.status()["shards"])

        def set_retention(_: int) -> None:
            together.wait(PATIENCE_S)
            worker._open_table(info, "ads", None, retention=Retention(ttl=600))

        before = commits()
        with ThreadPoolExecutor(workers) as pool:
            list(pool.map(set_retention, range(workers)))
        assert retention_of(worker, "ads") == Retention(ttl=600)
        assert commits() - before < 20 * shards


def roll_back_with_mixed_tokens(rank: int, address: str, folder: Path) -> None:
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=2)
    with embank.connect(address, token=["operator", "worker"][rank], timeout=PATIENCE_S) as client:
        tables = [client.table(name, dim=4) for name in ("shared", f"own-{rank}")]
        model = torch.nn.ModuleList(map(embank.torch.Embedding, tables))
        for table in tables:
            client.table(table.name, retention=Retention(ttl=7200))
        saved = embank.torch.save_tables(model, folder / "saved")
        for table in tables:
            client.table(table.name, retention=Retention(ttl=600))
        embank.torch.restore_tables(model, saved)
        assert [it.retention for it in client.tables()] == [Retention(ttl=600)] * 3
    dist.barrier()
    dist.destroy_process_group()


def test_a_roll_back_keeps_every_ranks_retention_with_the_first_ranks_token(tmp_path: Path) -> None:
    env = {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker"}
    with Cluster(tmp_path, servers=1, shards=2, env=env) as cluster:
        torch.multiprocessing.spawn(roll_back_with_mixed_tokens, (cluster.address, tmp_path), nprocs=2)


def test_a_reader_may_load_the_rows_that_a_table_has_and_no_others(clients: Clients) -> None:
    def converted(client: embank.Client) -> torch.nn.Module:
        model = torch.nn.ModuleDict({"read": torch.nn.Embedding.from_pretrained(torch.ones(9, 4), False)})
        return embank.torch.convert(model, client, if_exists="keep")

    converted(operator := clients[0])
    with embank.connect(operator.address, token="reader", tls_ca=operator._options["tls_ca"]) as reader:
        (model := converted(reader)).load_state_dict({"read.weight": torch.ones(9, 4)})
        with pytest.raises(embank.Denied):
            model.load_state_dict({"read.weight": torch.zeros(9, 4)})
