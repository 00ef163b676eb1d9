"""Tables come and go with their optimizer's state, through many processes at once."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file, save_file

import embank
from harness import NO_CACHE
from harness.process import run_embank

DIM, IDS = 4, np.arange(300) * 7 - 50
ADAGRAD = embank.RowwiseAdagrad(lr=0.1)
OPTIMIZERS = [embank.Sgd(0.1), embank.Adagrad(0.1), ADAGRAD, embank.Adam(0.1), embank.Ftrl(0.1, l1=0.01)]


@pytest.fixture(scope="module")
def cluster():
    with embank.local(shards=5, cache=NO_CACHE) as client:
        yield client.address


@pytest.fixture
def client(cluster):
    with embank.connect(cluster, cache=NO_CACHE) as client:
        yield client
        for table in client.status()["tables"]:
            assert not table["loading"]
            client.drop_table(table["name"])


def random(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def train(table, *seeds):
    for seed in seeds:
        table.update(IDS[seed:], random(len(IDS) - seed, DIM, seed=seed))
        table.flush()


def bits(client, name, ids=(*IDS, 123456)):
    weights, state = client.read_rows(name, ids)
    return weights.tobytes(), {key: (it.shape, it.tobytes()) for key, it in state.items()}


def info(name="ads", dim=DIM):
    return embank.TableInfo(name, dim, ADAGRAD, embank.Zeros(), embank.Staleness(), embank.Retention())


@pytest.mark.parametrize("way", ["by id", "in parts", "by the command"])
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_a_table_that_leaves_and_comes_back_trains_on_to_the_same_bits(client, tmp_path, optimizer, way):
    table = client.table("ads", DIM, optimizer=optimizer)
    train(table, 1, 20, 30)
    if way == "by id":
        weights, state = client.read_rows("ads", IDS)
        client.import_table("copy", weights, ids=IDS, state=state, optimizer=optimizer, init=table.init)
    elif way == "in parts":
        assert sum(client.export_parts("ads", tmp_path, part=(rank, 7)) for rank in range(7)) == 299
        assert client.import_table("copy", tmp_path) == 299
    else:
        for part in ("0/2", "1/2"):
            run_embank("export", client.address, "ads", tmp_path, "--state", "--part", part)
        run_embank("import", client.address, "copy", tmp_path)
    for name in ("ads", "copy"):
        train(client.table(name), 0, 5)
    assert bits(client, "copy") == bits(client, "ads")
    assert bits(client, "ads", IDS)[0] == table.read(IDS)[0].tobytes()


@pytest.mark.parametrize(
    ("ours", "theirs"), [(embank.Adagrad, torch.optim.Adagrad), (embank.Adam, torch.optim.SparseAdam)]
)
@pytest.mark.filterwarnings("ignore:Sparse invariant")
def test_the_state_is_that_of_pytorch(client, ours, theirs):
    embedding = torch.nn.Embedding(10, DIM, sparse=True)
    optimizer = theirs(embedding.parameters(), lr=0.1)

    def step(seed):
        optimizer.zero_grad()
        embedding(torch.arange(10)).backward(torch.from_numpy(random(10, DIM, seed=seed)))
        optimizer.step()
        return {
            k: v for k, v in optimizer.state[embedding.weight].items() if ours is embank.Adam or k == "sum"
        }

    client.import_table("ads", embedding.weight, state=[step(it) for it in range(3)][-1], optimizer=ours(0.1))
    client.table("ads").update(range(10), random(10, DIM, seed=9))
    client.flush()
    expected, (weights, state) = step(9), client.read_rows("ads", range(10))
    np.testing.assert_allclose(weights, embedding.weight.detach(), atol=1e-5)
    assert state.keys() == expected.keys()
    for key in state:
        np.testing.assert_allclose(state[key], expected[key], rtol=1e-4, atol=1e-7)


def test_ranks_fill_several_tables_at_once_which_appear_together(client):
    weights, sums = random(40_000, 64), np.abs(random(40_000))
    client.import_table("users", [[1.0]], optimizer=ADAGRAD)

    def rank(number):
        with embank.connect(client.address) as own:
            part = own.join_import(importing.ticket)
            for rows in np.array_split(np.arange(number, len(weights), 4), 1 + 5 * number):
                part.add("ads", weights[rows], ids=rows, state={"sum": sums[rows]})
            part.add("users", [[float(number)]], ids=range(number, number + 1))
            return pickle.loads(pickle.dumps(part.flush()))

    importing = client.begin_import([info("ads", 64), info("users", 1)], overwrite=True)
    with ThreadPoolExecutor() as pool:
        receipts = list(pool.map(rank, range(4)))
    assert [(it.name, client.table_stats(it.name)[0]) for it in client.tables()] == [("users", 1)]
    assert importing.finish(receipts) == {"ads": 40_000, "users": 4}
    assert bits(client, "ads", range(40_000)) == (weights.tobytes(), {"sum": (sums.shape, sums.tobytes())})
    assert client.table("users").read(range(4))[0].tolist() == [[0], [1], [2], [3]]
    with pytest.raises(embank.Conflict, match="is over"):
        client.join_import(importing.ticket)


@pytest.mark.parametrize(
    ("fault", "why"), [("an id twice", "distinct"), ("a lost receipt", "receipts cover")]
)
def test_an_import_whose_counts_do_not_add_up_leaves_no_table(client, fault, why):
    importing = client.begin_import([info()])
    other = client.join_import(importing.ticket)
    importing.add("ads", random(2, DIM))
    other.add("ads", random(1, DIM), ids=[1 if fault == "an id twice" else 2])
    receipts = [importing.flush(), other.flush()]
    with pytest.raises(ValueError, match=why):
        importing.finish(receipts if fault == "an id twice" else receipts[:1])
    assert client.tables() == []


@pytest.mark.parametrize(
    ("state", "why"),
    [
        ({"sum": np.ones((3, DIM))}, r'needs \{"sum": \[3\]\}'),
        ({"momentum1": np.ones(3)}, "momentum1"),
        ({"sum": [1, -1, 1]}, "row 1 has a state"),
        ({"sum": [1, 1, np.nan]}, "row 2 has a state"),
    ],
)
def test_a_state_that_does_not_fit_is_refused(client, state, why):
    with pytest.raises(ValueError, match=why):
        client.import_table("ads", random(3, DIM), state=state, optimizer=ADAGRAD)
    assert client.tables() == []


def test_no_table_comes_of_an_import_that_has_lost_rows_to_an_error(client):
    importing = client.begin_import([info()])
    with pytest.raises(ValueError, match="not finite"):
        importing.add("ads", [[1.0] * DIM, [np.inf] * DIM])
    with pytest.raises(ValueError, match="has failed"), importing:
        importing.finish()


def write_parts(folder, numbers, name="part-{}.safetensors", ids=True):
    for number in numbers:
        tensors = {
            "weights": np.full((2, DIM), number, np.float16),
            "state.sum": np.full(2, number, np.float32),
        }
        save_file(
            tensors | ({"ids": np.arange(2) + 100 * number} if ids else {}), folder / name.format(number)
        )


def test_ranks_share_the_reading_of_a_folder_whose_rows_are_numbered_through_its_files(client, tmp_path):
    write_parts(tmp_path, range(12), ids=False)
    (tmp_path / "._part-0.safetensors").write_bytes(b"what macOS leaves")
    parts = "part-{0..11}.safetensors"
    with client.begin_import([info()]) as importing:
        with pytest.raises(ValueError, match="ids=False"):
            importing.add("ads", tmp_path, parts=parts)
        ranks = [client.join_import(importing.ticket) for _ in range(5)]
        for number, rank in enumerate(ranks):
            rank.add("ads", tmp_path, parts=parts, ids=False, part=(number, 5))
        assert [rank.flush().rows["ads"] for rank in ranks] == [6, 6, 4, 4, 4]
        importing.finish(rank.flush() for rank in ranks)
    weights, state = client.read_rows("ads", range(24))
    assert weights[:, 0].tolist() == state["sum"].tolist() == [row // 2 for row in range(24)]


def test_the_state_of_another_optimizer_is_left_out_only_on_request(client, tmp_path):
    train(client.table("ads", DIM, optimizer=embank.Adam(0.1)), 0)
    client.export_parts("ads", tmp_path)
    with pytest.raises(ValueError, match="state=False"):
        client.import_table("copy", tmp_path, optimizer=ADAGRAD)
    client.import_table("copy", tmp_path, optimizer=ADAGRAD, state=False)
    assert bits(client, "copy")[0] == bits(client, "ads")[0]
    assert not client.read_rows("copy", IDS)[1]["sum"].any()


@pytest.mark.parametrize("harm", ["a rank died", "a changed state", "another table", "an export died"])
def test_parts_that_do_not_make_up_the_table_are_refused(client, tmp_path, harm):
    for name in ("ads", "users"):
        train(client.table(name, DIM), 0)
    if harm == "an export died":
        client.export("ads", tmp_path)
    else:
        client.export_parts("ads", tmp_path, part=(0, 2))
        client.export_parts("users" if harm == "another table" else "ads", tmp_path, part=(1, 2))
    if harm.endswith("died"):
        max(tmp_path.glob("*.json")).unlink()
    elif harm == "a changed state":
        tensors = load_file(file := max(tmp_path.glob("*.safetensors")))
        save_file(tensors | {"state.sum": tensors["state.sum"] * 2}, file)
    with pytest.raises(embank.FileMissing if harm.endswith("died") else embank.FileDamaged):
        client.import_table("copy", tmp_path, optimizer=client.table("ads").optimizer)


def test_another_eps_and_weight_decay_apply_from_the_next_update_on(cluster, client):
    old, new = embank.Adagrad(0.1, weight_decay=0), embank.Adagrad(0.1, eps=0.5, weight_decay=0.25)
    with embank.connect(cluster) as trainer:
        table = trainer.table("ads", DIM, optimizer=old)
        table.lookup(IDS)
        train(table, 0)
        bystander, (weights, state) = client.table("ads"), client.read_rows("ads", IDS)
        bystander.lookup(IDS)
        client.import_table("twin", weights, ids=IDS, state=state, optimizer=new, init=table.init)
        assert trainer.table("ads", optimizer=new).optimizer == new
        train(table, 1, 2)
        np.testing.assert_array_equal(table.lookup(IDS), table.read(IDS)[0])
    train(client.table("twin"), 1, 2)
    assert bits(client, "ads") == bits(client, "twin")
    with pytest.raises(embank.StalenessChanged):
        bystander.lookup(IDS)
    with pytest.raises(ValueError, match="dim"):
        client.table("ads", DIM + 1, optimizer=old)
    with client.job("job", [client.table("ads")]), pytest.raises(ValueError, match="Close that job"):
        client.table("ads", optimizer=old)
    assert client.table("ads").optimizer == new


def test_many_large_ids_of_a_narrow_table_are_read():
    ids = np.random.default_rng(0).integers(-(2**63), 2**63, 60_000)
    with embank.local(shards=1, timeout=20) as client:
        client.table("linear", 1, optimizer=embank.Sgd(1.0)).overwrite(
            ids, values := np.float32(ids % 7)[:, None]
        )
        assert (client.read_rows("linear", ids)[0] == values).all()
