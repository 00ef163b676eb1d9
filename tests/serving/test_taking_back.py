"""Pins, the metrics of `embank serve`, and scans."""

import re
import threading
from urllib.request import urlopen

import numpy as np
import pytest
from published import DIMS, IDS, Model, await_version, connect, look_up, readers
from tritonclient.utils import InferenceServerException

import embank
from embank.serving import Reader
from harness import NO_CACHE, free_port, run_embank, wait_until
from harness.faulty_s3 import FaultyS3


def newest(model, node):
    """The version of a lookup that names none, whose rows are checked. Readers may be between two."""
    try:
        return model.check_answer(look_up(connect(node)))
    except InferenceServerException as error:
        assert error.status() in ("StatusCode.UNAVAILABLE", "StatusCode.NOT_FOUND")


def test_readers_go_back_to_a_pin_stay_there_and_then_pass_over_the_bad_versions(model, tmp_path):
    good = model.publish(share=1)
    for _ in range(3):
        model.publish(share=0.5)
    local = Reader(model.url)
    with readers(tmp_path, model.url, 2, "--versions", 8) as nodes:
        assert re.search(rf"{good} .* 10 +yes", run_embank("pin", model.url, good).stdout)
        assert local.refresh() == 1 and local.versions == [good]
        for node in nodes:
            wait_until(lambda: newest(model, node) == good, "the pin is served")  # noqa: B023

        for _ in range(3):
            model.publish(share=0.5, keep=2, full=True)
        assert len([*model.url.glob("version-*")]) == 3
        nodes[1].kill()
        nodes[1].spawn().wait_until_ready()
        await_version(connect(nodes[0]), good)
        assert [newest(model, it) for it in nodes] == [good, good]
        assert local.refresh() == 0 and Reader(model.url).versions == [good]
        model.check(local)

        run_embank("pin", model.url, "--clear")
        for node in nodes:
            wait_until(lambda: newest(model, node) == model.latest, "the latest is served")  # noqa: B023
            assert connect(node).get_model_metadata("rows").versions == [str(good), str(model.latest)]
        model.publish(keep=1)
        await_version(connect(nodes[0]), model.latest)
        assert len([*model.url.glob("version-*")]) == 1


def test_a_version_that_is_gone_or_not_whole_cannot_be_pinned(model):
    first, second = model.publish(), model.publish(full=True)
    run_embank("pin", model.url, second)
    next(model.url.glob(f"files/{first}-*.rows")).unlink()
    for number, complaint in (first, "missing or cut short"), (7, "has no version 7"):
        assert complaint in run_embank("pin", model.url, number).stderr
    model.publish()
    assert Reader(model.url).versions == [second]
    with pytest.raises(ValueError, match="has no version 7"):
        Reader(model.url, version=7)


@pytest.fixture
def on_s3(monkeypatch):
    with FaultyS3() as store, embank.local(cache=NO_CACHE) as client:
        for name, value in store.env.items():
            monkeypatch.setenv(name, value)
        yield store, Model(client, "s3://models/served")
        store.shutdown()


def before_request(store, is_it, action):
    """Runs `action` once, before the first such request has any effect. Its result goes into the list."""
    results, once = [], threading.Lock()

    def answer(method, key, query, body):
        if is_it("DELETE" if "delete" in query else method, key + body.decode("latin-1")) and once.acquire(
            False
        ):
            results.append(action())

    store.answer = answer
    return results


@pytest.mark.parametrize(
    ("method", "name", "holds"),
    [("PUT", "pruning-", True), ("DELETE", "version-", False), ("DELETE", "pruning-", False)],
)
def test_a_pin_amid_a_prune_is_refused_or_its_version_stays(on_s3, method, name, holds):
    store, model = on_s3
    first = model.publish()
    pins = before_request(
        store,
        lambda its_method, text: its_method == method and f"served/{name}" in text,
        lambda: run_embank("pin", model.url, first, env=store.env),
    )
    latest = model.publish(keep=1, full=True)
    [pin] = pins
    assert pin.returncode == 0 if holds else f"has begun to remove version {first}" in pin.stderr
    reader = Reader(model.url)
    assert reader.versions == [first if holds else latest]
    model.check(reader)
    assert not [it for it in store.objects if "pruning" in it]


def test_a_pin_that_a_prune_overtakes_leaves_the_earlier_pin(on_s3):
    store, model = on_s3
    first, second = model.publish(), model.publish(full=True)
    run_embank("pin", model.url, first, env=store.env)
    before_request(
        store, lambda method, text: method == "PUT" and "/pin-" in text, lambda: model.publish(keep=1)
    )
    assert f"has no version {second}" in run_embank("pin", model.url, second, env=store.env).stderr
    reader = Reader(model.url)
    assert reader.versions == [first]
    model.check(reader)


def test_a_prune_whose_notice_is_refused_removes_only_what_no_version_needs(on_s3):
    store, model = on_s3
    first, second, _ = (model.publish(full=True) for _ in range(3))
    store.objects[litter := f"served/files/{model.latest + 1}-0badc0de-00000-0000.rows"] = b"of a killed one"
    store.fault = lambda method, key, _: 403 if method == "PUT" and "/pin-" not in key else None
    pins = before_request(
        store,
        lambda method, text: method == "DELETE" and ("served/version-" in text or litter in text),
        lambda: run_embank("pin", model.url, first, env=store.env),
    )
    with pytest.raises(embank.FileError):
        model.publish(keep=1)
    assert [it.returncode for it in pins] == [0] and litter not in store.objects
    assert Reader(model.url).versions == [first]
    model.check(Reader(model.url, version=second))

    del store.objects[f"served/version-{second}.json"]  # As the warning says.
    with pytest.raises(embank.FileError):
        model.publish(keep=1)
    assert not [it for it in store.objects if f"files/{second}-" in it]
    model.check(Reader(model.url))


def test_the_notice_of_a_prune_that_was_killed_goes_with_its_versions(model):
    first, second = model.publish(), model.publish()
    (notice := model.url / f"pruning-{first}-{first}-00000000").touch()
    model.publish(keep=3)
    assert "has begun to remove" in run_embank("pin", model.url, first).stderr
    assert run_embank("pin", model.url, second).returncode == 0
    model.publish(keep=1)
    assert not notice.exists() and Reader(model.url).versions == [second]


def test_one_reader_can_be_pinned_and_its_metrics_say_so(model, tmp_path):
    first, second, page = model.publish(share=1), model.publish(), f"127.0.0.1:{free_port()}"
    with readers(tmp_path, model.url, 1, "--pin", first, "--metrics-listen", page) as [node]:
        assert newest(model, node) == first
        with pytest.raises(InferenceServerException, match="not held"):
            look_up(connect(node), version=second)
        with urlopen(f"http://{page}/metrics") as answer, urlopen(f"http://{page}/readyz") as ready:
            found = dict(re.findall(r"(?m)^embank_reader_(\S+) (\S+)", answer.read().decode()))
            assert ready.status == 200
    expected = {"version": first, "version_step": 10, "pinned": 1, "stale": 0, "ids_total": 2 * len(IDS)}
    expected |= {'calls_total{status="Ok"}': 1, 'calls_total{status="NotFound"}': 1, "call_seconds_count": 2}
    expected["rows"] = Reader(model.url, version=first).rows
    assert {name: float(found[name]) for name in expected} == expected


@pytest.mark.parametrize("batch", [1, 100, 65_536])
def test_a_scan_gives_each_row_of_one_version_once_while_the_reader_goes_on(model, batch):
    first = model.publish(share=0.5)
    reader = Reader(model.url)
    stored = reader.contains(IDS, table="ads")
    scan, late = reader.scan(table="ads", batch=batch), reader.scan(table="ads")
    batches = [next(scan)]
    model.publish(share=0.5)
    assert reader.refresh() == 1
    batches += scan
    assert all(0 < len(ids) <= batch and rows.shape == (len(ids), DIMS["ads"]) for ids, rows in batches)
    ids, rows = map(np.concatenate, zip(*batches, strict=True))
    order = ids.view(np.int64).argsort()
    assert ids.view(np.int64)[order].tolist() == IDS[stored].tolist()
    assert rows[order].tobytes() == model.rows[first]["ads"][stored].tobytes()

    parts = (Reader(model.url, part=(it, 4)).scan(table="users") for it in range(4))
    ids = np.concatenate([ids for part in parts for ids, _ in part]).view(np.int64)
    assert sorted(ids) == IDS[reader.contains(IDS, table="users")].tolist()

    model.publish()
    reader.refresh()
    with pytest.raises(ValueError, match="is not held"):
        next(late)
    with pytest.raises(ValueError, match="name a table"):
        reader.scan()


def test_an_export_is_scanned_too(model, tmp_path):
    model.train(share=0.5)
    model.client.export("ads", tmp_path / "export", dtype="f32")
    [(ids, rows)] = (reader := Reader(tmp_path / "export")).scan()
    assert len(set(ids)) == reader.rows > 0 and (rows == model.tables[0].read(ids)[0]).all()
