"""`load_version` and `export` give what the trained model gave."""

import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
import torch
from deployed import Serving, in_onnx_runtime
from torch import nn
from tritonclient.grpc import InferenceServerClient

import embank
from embank.torch import RowsMismatch, ServedTable, WeightError, convert, export, load_version, publish
from embank.torch.scoring import _sources
from harness import run_embank, wait_until


@pytest.fixture(autouse=True)
def no_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")


class Plain(nn.Module):
    """PyTorch's modules in each of their ways, two of them tied and one left dense."""

    def __init__(self, device="cpu"):
        super().__init__()

        def bag(mode, **options):
            return nn.EmbeddingBag(50, 4, mode=mode, device=device, **options)

        self.one, self.tied = (nn.Embedding(50, 4, padding_idx=3, device=device) for _ in range(2))
        self.filled = nn.Embedding(50, 4, padding_idx=3, device=device)
        nn.init.normal_(self.filled.weight)  # PyTorch then gives the padding's row.
        self.tied.weight, self.hours = self.one.weight, nn.Embedding(24, 4)
        self.bags = nn.ModuleList(bag(it, padding_idx=3) for it in ("sum", "mean", "max"))
        self.weighted = bag("sum", include_last_offset=True)
        self.top = nn.Sequential(nn.BatchNorm1d(44), nn.Dropout(), nn.Linear(44, 1))

    def forward(self, ids, offsets, weights):
        flat = ids.flatten()
        parts = [
            self.one(ids[:, 0]),
            self.tied(ids * 3).sum(1),
            self.filled(ids).sum(1),
            self.hours(ids[:, 1] % 24),
        ]
        parts += [it(ids) for it in self.bags] + [it(flat, offsets[:-1]) for it in self.bags]
        parts += [self.weighted(flat, offsets, weights.flatten())]
        return self.top(torch.cat(parts, 1))


class Native(nn.Module):
    """embank's own modules, which share tables."""

    def __init__(self, table):
        super().__init__()
        ads, users = table("ads", 4), table("users", 2)
        self.one = embank.torch.Embedding(ads, padding_idx=3)
        self.bag = embank.torch.EmbeddingBag(table=ads, padding_idx=-7)
        features = {"ad": ads, "user": users, "seen": ads}
        self.bags = embank.torch.EmbeddingBagCollection(
            features, mode={"ad": "sum", "user": "sum", "seen": "mean"}
        )
        self.weighted = embank.torch.EmbeddingBagCollection({"seen": users}, is_weighted=True)
        self.top = nn.Linear(20, 1)

    def forward(self, ids, offsets, weights):
        seen = ids.flatten(), offsets[:-1]
        pooled = self.bags({"ad": ids, "user": ids[:, 0], "seen": seen})
        weighted = self.weighted({"seen": (*seen, weights.flatten())})
        return self.top(
            torch.cat([self.one(ids).sum(1), self.bag(ids), pooled.values(), weighted["seen"]], 1)
        )


def batch(samples, width=3, ids=range(-10, 40)):
    """It has padding, a bag of nothing else, an empty bag, and negative ids."""
    ids = torch.randint(ids.start, ids.stop, (samples, width))
    ids[0], ids[1, 1] = 3, -7
    offsets = torch.cat(
        [torch.tensor([0, width, width]), torch.randint(width, ids.numel(), (samples - 3,)).sort()[0]]
    )
    return ids, torch.cat([offsets, torch.tensor([ids.numel()])]), torch.rand(samples, width)


def train(model):
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), lr=0.1))
    for _ in range(5):
        optimizer.zero_grad()
        (model(*batch(32)) - 1).square().mean().backward()
        optimizer.step()
    return model.eval()


@pytest.fixture(params=["converted", "converted on meta", "native"])
def trained(request, client, tmp_path):
    """The trained model, and a way to load its version into a new one."""
    if request.param == "native":
        init = embank.Normal(0, 0.5)
        model, new = Native(lambda name, dim: client.table(name, dim, init=init)), lambda: Native(ServedTable)
    else:
        model, new = Plain("meta" if "meta" in request.param else "cpu"), lambda: Plain("meta")
        convert(model, client, include=lambda name, _: name != "hours", prefix="run.")
    publish(tmp_path / "served", train(model), dtype="f32")

    def load(url):
        loaded = load_version(url, scorer := new(), prefix="run.")
        assert loaded.step == 5
        return scorer

    return model, load


def test_every_way_of_scoring_gives_the_trained_models_result(trained, tmp_path):
    model, load = trained
    with Serving(tmp_path, tmp_path / "served") as reader:
        local, remote = load(tmp_path / "served"), load(f"grpc://{reader.address}")
        exported = export(remote, batch(5, 4))

        def by_programs(*inputs):
            files = embank.serving.Reader(tmp_path / "served")
            wanted = zip(exported.tables, exported.ids.module()(inputs), strict=True)
            return exported.program.module()(
                inputs, [torch.tensor(files.lookup(it, table=name)) for name, it in wanted]
            )

        in_onnx = in_onnx_runtime(exported, tmp_path, reader.address)
        for inputs in batch(64), batch(64), batch(9, 7, range(-(2**60), 2**60)):
            for score in local, remote, by_programs, in_onnx:
                torch.testing.assert_close(score(*inputs), model(*inputs), atol=1e-4, rtol=1e-4)


class Sum(nn.Module):
    """Its rows and its bias cancel out if they are of one version."""

    def __init__(self):
        super().__init__()
        self.rows, self.bias = nn.Embedding(1, 1, device="meta"), nn.Parameter(torch.empty(1, device="meta"))
        self.meanwhile = lambda: None

    def forward(self, ids):
        first = self.rows(ids)
        self.meanwhile()
        return first, first + self.rows(ids) - 2 * self.bias


SEVEN = torch.tensor([7])


@pytest.fixture
def add_version(client, tmp_path):
    table = client.table("rows", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())

    def add(**more):
        table.update([7], [[-1.0]])
        table.flush()
        dense = {"bias": table.read([7])[0][0], **more}
        return embank.serving.publish(tmp_path / "served", [table], dense, dtype="f32")

    add()
    return add


@pytest.fixture(params=["files", "serve"])
def url(request, add_version, tmp_path):
    if request.param == "files":
        yield tmp_path / "served"
    else:
        with Serving(tmp_path, tmp_path / "served") as reader:
            yield f"grpc://{reader.address}"


def test_a_model_follows_versions_and_pins_and_no_call_mixes_two(add_version, url, tmp_path):
    loaded, done = load_version(url, model := Sum(), follow=0.001), threading.Event()
    first = loaded.number

    def call():
        while not done.wait(0.0005):
            assert model(SEVEN)[1] == 0

    with ThreadPoolExecutor(3) as pool:
        calls = [pool.submit(call) for _ in range(3)]
        try:
            for _ in range(8):
                last = add_version()
            wait_until(lambda: loaded.number == last, "the model has followed")
            assert model(SEVEN)[0] == 9 and export(model, torch.tensor([7, 8])).version == last
            run_embank("pin", tmp_path / "served", first)
            wait_until(lambda: model(SEVEN)[0] == 1, "the model has gone back")
        finally:
            done.set()
    assert [it.result() for it in calls] and not loaded.is_stale


def test_a_call_that_comes_amid_an_export_waits_outside_its_trace(add_version, tmp_path):
    loaded, untraced, calls = load_version(tmp_path / "served", model := Sum()), nn.Module.__call__, []

    def call_from_another_thread():
        if nn.Module.__call__ is not untraced:  # PyTorch has replaced it for the whole process.
            calls.append(pool.submit(model, SEVEN))
            wait_until(lambda: len(loaded._lock._waiters) == len(calls), "the call waits")

    model.meanwhile = call_from_another_thread
    with ThreadPoolExecutor(8) as pool:
        exported = export(model, torch.tensor([7, 8]))
    assert calls and all(it.result() == (1, 0) for it in calls) and type(model) is Sum
    assert exported.program.module()((SEVEN,), [torch.ones(2, 1)]) == (1, 0)


def test_a_change_of_version_waits_for_the_call_that_is_under_way(add_version, tmp_path):
    loaded, pool = load_version(tmp_path / "served", model := Sum()), ThreadPoolExecutor(1)

    def begin_a_change():
        add_version()
        change = pool.submit(loaded.refresh)
        wait_until(lambda: loaded._is_changing or change.done(), "the next version has been read")

    model.meanwhile = begin_a_change
    assert model(SEVEN) == (1, 0)
    model.meanwhile = pool.shutdown
    assert model(SEVEN) == (2, 0)


def test_a_call_whose_version_is_given_up_is_repeated_or_raises(add_version, tmp_path):
    with Serving(tmp_path, tmp_path / "served") as reader:
        url, follower, stayer = f"grpc://{reader.address}", Sum(), Sum()
        load_version(url, follower, follow=3600), load_version(url, stayer)

        def move_on():
            follower.meanwhile = lambda: None
            add_version(), add_version()
            wait_until(is_given_up, "the reader has gone on")

        def is_given_up():
            try:
                stayer(SEVEN)
            except embank.Unavailable as error:
                return "is not held" in str(error)

        follower.meanwhile = move_on
        assert follower(SEVEN) == (3, 0)


def test_a_repeated_call_gets_the_inputs_as_they_were(add_version, tmp_path):
    class Shifting(Sum):
        def forward(self, ids):
            return super().forward(ids.add_(1))

    def take_back():
        model.meanwhile = lambda: None
        run_embank("pin", tmp_path / "served", min((tmp_path / "served").glob("version-*")).stem[8:])
        wait_until(lambda: loaded._source.other_than(loaded.number), "the reader has gone back")

    add_version()
    with Serving(tmp_path, tmp_path / "served") as reader:
        loaded = load_version(f"grpc://{reader.address}", model := Shifting(), follow=3600)
        model.meanwhile = take_back
        assert model(torch.tensor([6])) == (1, 0)


def test_a_pinned_version_that_does_not_fit_leaves_the_scorer_its_own(add_version, tmp_path):
    served, unfit, own = tmp_path / "served", add_version(feature=[1.0]), add_version()
    loaded = load_version(served, model := Sum())
    run_embank("pin", served, unfit)
    for _ in range(2):
        with pytest.raises(RowsMismatch, match="'feature' is missing"):
            loaded.refresh()
        assert loaded.is_stale and model(SEVEN) == (3, 0)
    run_embank("pin", served, own)
    assert not loaded.refresh() and not loaded.is_stale and model(SEVEN) == (3, 0)
    run_embank("pin", served, add_version())
    assert loaded.refresh() and model(SEVEN) == (4, 0)


def test_lookups_whose_ids_are_among_the_inputs_share_a_round_trip(client, tmp_path):
    class Fields(nn.ModuleList):
        def forward(self, ids):
            return torch.cat([self[at % 2](it) for at, it in enumerate(ids.T)] + [self[0](ids[:, 0] // 3)], 1)

    def new():
        return Fields(nn.Embedding(99, 2) for _ in range(2))

    publish(tmp_path / "served", model := convert(new(), client).eval(), dtype="f32")
    with Serving(tmp_path, tmp_path / "served") as reader:
        caller = Mock(wraps=InferenceServerClient(reader.address))
        load_version(caller, scorer := new())
        for samples, round_trips in (8, 7), (5, 2), (1, 2):
            caller.reset_mock()
            torch.testing.assert_close(scorer(ids := torch.randint(3, 99, (samples, 6))), model(ids))
            assert caller.infer.call_count == round_trips


def test_a_scorer_asks_for_no_larger_answer_than_a_reader_gives(client, tmp_path, monkeypatch):
    def new():
        return nn.Sequential(nn.Embedding(99, 8), nn.Linear(8, 20), nn.Linear(20, 10))

    def infer(*args, **options):
        answer = real.infer(*args, **options)
        assert sum(map(len, answer.get_response().raw_output_contents)) <= 1000
        return answer

    monkeypatch.setattr(_sources, "MOST_BYTES", 1000, raising=False)
    publish(tmp_path / "served", model := convert(new(), client).eval(), dtype="f32")
    with Serving(tmp_path, tmp_path / "served") as reader:
        real = InferenceServerClient(reader.address)
        load_version(Mock(wraps=real, infer=infer), scorer := new())
        torch.testing.assert_close(scorer(torch.arange(99)), model(torch.arange(99)))


def test_a_version_of_another_model_is_passed_over(add_version, tmp_path):
    loaded = load_version(tmp_path / "served", model := Sum())
    for _ in range(3):
        add_version(feature=[1.0])
        with pytest.raises(RowsMismatch, match="'feature' is missing in the model"):
            loaded.refresh()
        assert loaded.is_stale and model(SEVEN) == (1, 0)
    load_version(tmp_path / "served", lax := Sum(), strict=False)
    assert lax(SEVEN) == (4, 0)
    add_version()
    assert loaded.refresh() and not loaded.is_stale and model(SEVEN) == (5, 0)


def test_a_named_version_stays_and_so_does_an_exported_one(add_version, url):
    loaded = load_version(url, model := Sum())
    exported = export(model, torch.tensor([7, 8]))
    second = add_version()
    wait_until(loaded.refresh, "the next version is served")
    named = load_version(url, earlier := Sum(), version=exported.version)
    assert not named.refresh() and (earlier(SEVEN)[0], model(SEVEN)[0], loaded.number) == (1, 2, second)
    assert not exported.program.module()((torch.tensor([7, 7]),), [torch.ones(4, 1)])[1].any()


def test_a_forked_scorer_goes_on_following(add_version, tmp_path):
    load_version(tmp_path / "served", model := Sum(), follow=0.001)
    child = multiprocessing.get_context("fork").Process(
        target=lambda: wait_until(lambda: model(SEVEN) == (2, 0), "the child has followed")
    )
    child.start()
    add_version()
    child.join()
    assert child.exitcode == 0


def test_mistakes_are_named(add_version, client, tmp_path):
    served, model = tmp_path / "served", Sum()
    with pytest.raises(RowsMismatch, match=r"table 'a\.rows' is \(1,\) in the model and missing there"):
        load_version(served, model, prefix="a.")
    with pytest.raises(ValueError, match="not embeddings that need a table"):
        load_version(served, model, tables={"bias": "rows"})
    with pytest.raises(ValueError, match="export a new one"):
        export(model, SEVEN)
    with pytest.raises(WeightError, match="no rows until"):
        embank.torch.Embedding(ServedTable("rows", 1))(SEVEN)

    loaded = load_version(served, model, follow=3600)  # The failures have left it as it was.
    for used in model, embank.torch.Embedding(client.table("rows")):
        with pytest.raises(ValueError, match="has rows already"):
            load_version(served, used)
    with pytest.raises(RuntimeError, match="could mix two"):
        model.rows(SEVEN)
    with loaded.held():
        assert model.rows(SEVEN) == 1 and model(SEVEN) == (1, 0)
        with pytest.raises(RuntimeError, match="for ever"):
            loaded.refresh()
    with pytest.raises(RuntimeError, match="could mix two"):
        model.rows.weight.sum()

    class Twice(Sum):
        def forward(self, ids):
            return self.rows(self.rows(ids).long().flatten())

    load_version(served, twice := Twice())
    with pytest.raises(ValueError, match="computes some ids from other rows"):
        export(twice, torch.tensor([7, 8]))


def test_a_reader_with_a_token_and_a_model_that_was_published_inside_its_wrappers(client, tmp_path):
    def new():
        return nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 1))

    model = convert(new(), client)
    publish(tmp_path / "served", nn.ModuleDict({"module": torch.compile(model)}), dtype="f32")
    with Serving(tmp_path, tmp_path / "served", env={"EMBANK_TOKEN": (token := "t" * 32)}) as reader:
        with pytest.raises(embank.Denied, match="needs a token"):
            load_version(f"grpc://{reader.address}", new())
        load_version(f"grpc://{reader.address}", scorer := new(), token=token)
        for ids in torch.arange(300_000), torch.zeros(0, 2, dtype=torch.int32), torch.tensor(4):
            torch.testing.assert_close(scorer(ids), model.eval()(ids))


class Aliased(nn.Module):
    """It uses its weights through a plain list, and changes its input."""

    def __init__(self):
        super().__init__()
        self.rows, self.bias = nn.EmbeddingBag(10, 1, mode="sum", padding_idx=6), nn.Parameter(torch.zeros(1))
        self.terms = [self.bias]

    def forward(self, ids):
        return self.rows(ids.add_(1)) * 100 + self.terms[0]


def test_a_weight_that_the_model_keeps_in_a_list_is_the_versions_too(add_version, tmp_path):
    loaded = load_version(tmp_path / "served", model := Aliased())
    assert model(torch.tensor([[6]])).item() == 101
    add_version()
    with torch.inference_mode():
        loaded.refresh()
    assert model(torch.tensor([[6]])).item() == 202


@pytest.mark.parametrize("shape", [(1, 1), (1, 3), (5, 2)])
def test_an_export_takes_a_single_sample_leaves_its_inputs_and_keeps_its_weights(
    add_version, tmp_path, shape
):
    loaded = load_version(tmp_path / "served", model := Aliased())
    exported, ids = export(model, torch.full((4, 3), 6)), torch.full(shape, 6)
    add_version(), loaded.refresh()
    [asked] = exported.ids.module()((ids,))
    scores = exported.program.module()((ids,), [(asked == 7).float().unsqueeze(1)])
    assert scores.tolist() == [[100 * shape[1] + 1]] * shape[0] and (ids == 6).all()


def test_state_that_no_version_can_hold_is_refused(add_version, tmp_path):
    class Calibrated(Aliased):
        def get_extra_state(self):
            return {"temperature": 1.0}

    with pytest.raises(RowsMismatch, match="_extra_state"):
        load_version(tmp_path / "served", Calibrated())
    load_version(tmp_path / "served", Calibrated(), strict=False)


def test_ids_that_depend_on_rows_are_refused_even_if_the_example_hides_that(add_version, tmp_path):
    class Gated(Aliased):
        def forward(self, ids):
            return self.rows((self.rows(ids) > 0.5).long())

    load_version(tmp_path / "served", model := Gated())
    with pytest.raises(ValueError, match="computes some ids from other rows"):
        export(model, torch.tensor([[1, 2], [3, 4]]))  # They are untrained.
