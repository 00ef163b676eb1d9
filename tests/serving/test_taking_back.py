"""Pins, the metrics of `embank serve`, and scans."""

import re
from urllib.request import urlopen

import numpy as np
import pytest
from published import DIMS, IDS, Model, await_version, connect, look_up, readers
from tritonclient.utils import InferenceServerException

import embank
from embank.serving import Reader
from harness import NO_CACHE, free_port, run_embank, wait_until
from harness.faulty_s3 import FaultyS3
from known_issues import expect, known_issue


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


@known_issue("A prune that is under way can delete the version that you pin")
def test_a_pin_is_refused_or_its_version_stays(monkeypatch):
    """A prune looks for pins only before it begins to delete, and a pin cannot tell that one has looked."""

    def pin_before_removal(method, key, query, body):
        is_removal = method == "DELETE" or "delete" in query
        if is_removal and f"version-{first}.json" in key + body.decode() and not pins:
            pins.append(run_embank("pin", model.url, first, env=store.env))

    with FaultyS3() as store, embank.local(cache=NO_CACHE) as client:
        for name, value in store.env.items():
            monkeypatch.setenv(name, value)
        model, pins = Model(client, "s3://models/served"), []
        first = model.publish()
        store.answer = pin_before_removal
        model.publish(keep=1, full=True)
        store.shutdown()
    [pin] = pins
    assert pin.returncode == 0 or "version" in pin.stderr, pin.stderr
    expect(pin.returncode or f"served/version-{first}.json" in store.objects, "the pinned version has gone")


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
