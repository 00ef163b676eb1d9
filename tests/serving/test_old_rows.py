"""A caller never gets another version than the one that it means, and hears when the rows grow old."""

import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from published import DIMS, IDS, Model, await_version, connect, look_up, readers, tensor
from tritonclient.grpc import InferenceServerException

import embank
from embank.serving import Reader
from harness import NO_CACHE, Cluster, wait_until
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S


def parameter(answer, name):
    return answer.get_response().parameters[name].int64_param


def backdate(paths, *hours):
    for path, ago in zip(sorted(paths), hours, strict=True):
        os.utime(path, (then := time.time() - 3600 * ago, then))


def test_a_scorer_does_not_get_the_rows_of_an_emptied_urls_next_version(model, tmp_path):
    model.publish()
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), model[1])
        old, reader = caller.infer("dense", []).get_response().model_version, Reader(model.url)
        shutil.rmtree(model.url)
        await_version(caller, model.publish(share=1))

        assert reader.refresh() and reader.versions == [model[1], model[2]]
        model.check(reader)
        assert model.check_answer(look_up(caller, version=old)) == model[1]
        assert model.check_answer(look_up(caller)) == model[2]

    with readers(tmp_path, model.url, 1) as [node]:  # It has never seen the other.
        answer = look_up(connect(node), version=model[2])
        assert model.check_answer(answer) == model[2] == parameter(answer, "created_ms")
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            look_up(connect(node), version=old)


def test_answers_say_that_the_publisher_is_silent_or_a_part_is_stuck(model, tmp_path):
    model.publish()
    model.publish()
    backdate(model.url.glob("version-*"), 5, 4)
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), model[2])
        assert parameter(look_up(caller), "is_stale") and Reader(model.url).is_stale
        await_version(caller, model.publish())
        assert not parameter(look_up(caller), "is_stale") and not Reader(model.url).is_stale

        nodes[1].pause()
        model.publish(share=1)
        max(model.url.glob(f"files/{model[4]}-*.rows")).write_bytes(b"damaged")
        nodes[1].resume()
        wait_until(lambda: parameter(caller.infer("dense", []), "is_stale"), "the other part hears of it")
        assert model.check_answer(look_up(caller)) == model[3]


def test_a_reader_says_that_the_exporter_is_silent_or_a_delta_is_bad(model):
    def add_delta():
        model.train()
        model.client.export("ads", model.url, since=model.url)

    model.client.export("ads", model.url)
    add_delta()
    backdate(model.url.glob("*.json"), 4, 5)
    reader = Reader(model.url)
    assert reader.is_stale
    add_delta()
    assert reader.refresh() and not reader.is_stale
    add_delta()
    (model.url / "delta-000003.json").write_text("damaged")
    with pytest.raises(embank.FileDamaged):
        reader.refresh()
    assert reader.is_stale


def test_a_time_after_the_newest_versions_is_waited_for(model, tmp_path):
    model.publish()
    with (
        readers(tmp_path, model.url, 1) as [node],
        pytest.raises(InferenceServerException, match="UNAVAILABLE"),
    ):
        look_up(connect(node), version=model.latest + 1)


def test_a_reader_that_went_back_for_a_peer_keeps_the_numbers(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        nodes[0].kill()
        nodes[1].pause()
        for _ in range(3):
            model.publish()
        file = max(model.url.glob(f"files/{model[2]}-*.rows"))
        file.write_bytes(bytes(len(sound := file.read_bytes())))
        nodes[1].resume()
        await_version(caller := connect(nodes[0].start()), model[1])
        file.write_bytes(sound)
        await_version(caller, model[4])
        assert model.check_answer(look_up(caller, version=model[4])) == model[4]


def publish_in_a_new_process(cluster, url):
    program = (
        "import sys, embank.serving\n"
        "print(embank.serving.publish(sys.argv[2], [embank.connect(sys.argv[1], timeout=120).table('ads')]))"
    )
    return int(subprocess.check_output([sys.executable, "-c", program, cluster.address, url]))


def test_a_restarted_reader_does_not_take_a_number_from_before_the_url_was_emptied(model, cluster, tmp_path):
    old = publish_in_a_new_process(cluster, model.url)
    shutil.rmtree(model.url)
    with Cluster(tmp_path / "another", servers=1, shards=1) as another:
        with embank.connect(another.address) as client:
            client.table("ads", 2)
        number = publish_in_a_new_process(another, model.url)
    with readers(tmp_path, model.url, 1) as [node]:
        await_version(caller := connect(node), number)
        assert caller.infer("dense", []).get_response().model_version == str(number)
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            caller.infer("rows", [tensor("ads", IDS)], str(old))


def test_no_number_returns_when_a_copy_from_before_the_url_was_emptied_is_put_back(model, cluster, tmp_path):
    numbers = [publish_in_a_new_process(cluster, model.url)]
    copy = shutil.copytree(model.url, tmp_path / "copy")
    numbers.append(publish_in_a_new_process(cluster, model.url))
    for is_put_back in False, True, False:
        shutil.rmtree(model.url)
        if is_put_back:
            shutil.copytree(copy, model.url)
        numbers.append(publish_in_a_new_process(cluster, model.url))
        assert Reader(model.url).versions == numbers[-1:]
    assert numbers == sorted(set(numbers))


def publish_a_day_ahead(model):
    """Leaves the URL as a publisher does whose clock is wrong."""
    ahead = model.publish() + 86_400_000
    (model.url / f"version-{model.latest}.json").rename(model.url / f"version-{ahead}.json")
    return ahead


def test_numbers_go_on_rising_and_end_in_the_time_if_the_clock_is_behind(model, tmp_path):
    ahead = publish_a_day_ahead(model)
    first, second = (model.publish(keep=1) for _ in range(2))
    assert model[1] < ahead < 10**13 + model[1] < first < second < 10**13 + ahead
    model.check(Reader(model.url))
    with readers(tmp_path, model.url, 1) as [node]:
        answer = look_up(caller := connect(node), version=second)
        assert model.check_answer(answer) == second == 10**13 + parameter(answer, "created_ms")
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            look_up(caller, version=first)


def test_no_number_returns_when_a_copy_is_put_back_while_the_clock_is_behind(model, tmp_path):
    publish_a_day_ahead(model)
    copy = shutil.copytree(model.url, tmp_path / "copy")
    lost = model.publish()
    reader = Reader(model.url)
    shutil.rmtree(model.url)
    copy.rename(model.url)
    assert model.publish() > lost and Reader(model.url).versions == [model.latest]
    assert reader.refresh() and reader.versions == [lost, model.latest]
    model.check(reader)


@pytest.mark.parametrize("lead_ms", [86_400_000, 10**13], ids=["a day ahead", "behind the last version"])
def test_the_files_of_a_publisher_that_was_killed_while_its_clock_was_wrong_are_pruned(model, lead_ms):
    number = model.publish() + lead_ms
    (left := model.url / f"files/{number}-0badc0de-00000-0000.rows").write_bytes(b"a killed publisher's")
    (stranger := model.url / f"files/{2**64 - 2}-notes.txt").touch()
    model.publish(keep=1)
    assert not left.exists() and stranger.exists()
    model.check(Reader(model.url))


@pytest.mark.parametrize("rivals_versions", [1, 2])
def test_of_two_publishers_with_one_predecessor_only_the_first_succeeds(
    tmp_path, monkeypatch, rivals_versions
):
    def let_the_rival_pass(method, key, _stage):
        if method == "PUT" and key.endswith(".taken") and once.acquire(blocking=False):
            for _ in range(rivals_versions):
                rival.publish(keep=1)

    with FaultyS3() as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        with embank.local(cache=NO_CACHE) as client, embank.connect(client.address, cache=NO_CACHE) as other:
            rival, once = Model(other, "s3://models/ads"), threading.Lock()
            rival.publish(share=1)
            s3.fault = let_the_rival_pass
            with pytest.raises(embank.Conflict, match="another job"):
                embank.serving.publish(rival.url, [client.table("ads")])
            reader = Reader(rival.url)
            assert reader.versions == [rival.latest]
            rival.check(reader)
        s3.shutdown()


def test_nor_do_both_succeed_if_neither_sees_the_others_manifest(monkeypatch):
    def keep_them_abreast(method, key, stage):
        if method == "PUT" and stage == "before" and (key.endswith(".taken") or "version-" in key):
            has_begun.set()
            abreast.wait()

    def publish(client):
        try:
            return embank.serving.publish(model.url, [client.table(it) for it in DIMS], dtype="f32")
        except embank.Conflict:
            abreast.wait()  # In place of its manifest.

    with FaultyS3() as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        with embank.local(cache=NO_CACHE) as client, embank.connect(client.address, cache=NO_CACHE) as other:
            model, abreast = Model(client, "s3://models/ads"), threading.Barrier(2, timeout=PATIENCE_S)
            model.publish(share=1)
            s3.fault, has_begun = keep_them_abreast, threading.Event()
            with ThreadPoolExecutor() as pool:
                first = pool.submit(publish, client)
                # Rivals that begin in one millisecond would collide on their manifest's name anyway.
                assert has_begun.wait(PATIENCE_S)
                [winner] = filter(None, [publish(other), first.result()])
            assert Reader(model.url).versions == [winner]
        s3.shutdown()


def test_a_reader_keeps_no_row_of_versions_that_a_backup_has_undone(tmp_path):
    with Cluster(live := tmp_path / "live", servers=1, shards=1) as cluster:

        def restart_after(change):
            cluster.kill_all()
            change()
            cluster.start_all()

        def publish(*shares):
            with embank.connect(cluster.address, cache=NO_CACHE) as client:
                model.tables = [client.table(name) for name in DIMS]
                for share in shares:
                    model.publish(share)

        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            (model := Model(client, live / "served")).publish(share=1)
        restart_after(lambda: shutil.copytree(live, tmp_path / "backup"))
        publish(0.05)
        reader = Reader(model.url)
        restart_after(lambda: (shutil.rmtree(live), (tmp_path / "backup").rename(live)))
        publish(0.01, 0.01, 0.01)
        assert reader.refresh()
        model.check(reader)


def test_a_first_version_is_stale_after_a_day(model):
    model.publish()
    for hours in 20, 30:
        backdate(model.url.glob("version-*"), hours)
        assert Reader(model.url).is_stale == (hours == 30)
