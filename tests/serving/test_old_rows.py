"""A caller never gets another version than the one that it means, and hears when the rows grow old."""

import os
import shutil
import subprocess
import sys
import time

import pytest
from published import IDS, await_version, connect, look_up, readers, tensor
from tritonclient.grpc import InferenceServerException

import embank
from embank.serving import Reader
from harness import Cluster, Etcd, wait_until


def parameter(answer, name):
    return answer.get_response().parameters[name].int64_param


def backdate(paths, *hours):
    for path, ago in zip(sorted(paths), hours, strict=True):
        os.utime(path, (then := time.time() - 3600 * ago, then))


def test_a_scorer_does_not_get_the_rows_of_another_version_1(model, tmp_path):
    model.publish()
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), 1)
        old, reader = caller.infer("dense", []), Reader(model.url)
        shutil.rmtree(model.url)
        model.restart_publisher(0)
        model.publish(share=1)

        assert reader.refresh()
        with pytest.raises(ValueError, match="not held"):
            reader.lookup(IDS, table="ads", version=1)
        [name] = reader.versions
        await_version(caller, name)
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            look_up(caller, version=old.get_response().model_version)
        assert caller.infer("dense", [], "1").get_response().model_version == str(name)
        assert (look_up(caller, version=name).as_numpy("ads") == model.rows[1]["ads"]).all()

    with readers(tmp_path, model.url, 1) as [node]:  # It has never seen the other.
        assert (look_up(connect(node), version=name).as_numpy("ads") == model.rows[1]["ads"]).all()
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            look_up(connect(node), version=parameter(old, "created_ms"))


def test_answers_say_that_the_publisher_is_silent_or_a_part_is_stuck(model, tmp_path):
    model.publish()
    model.publish()
    backdate(model.url.glob("version-*"), 5, 4)
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), 2)
        assert parameter(look_up(caller), "is_stale") and Reader(model.url).is_stale
        await_version(caller, model.publish())
        assert not parameter(look_up(caller), "is_stale") and not Reader(model.url).is_stale

        nodes[1].pause()
        model.publish(share=1)
        max(model.url.glob("files/00000004-*.rows")).write_bytes(b"damaged")
        nodes[1].resume()
        wait_until(lambda: parameter(caller.infer("dense", []), "is_stale"), "the other part hears of it")
        assert model.check_answer(look_up(caller)) == 3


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
        look_up(connect(node), version=max(model.by_time) + 1)


def test_a_reader_that_went_back_for_a_peer_keeps_the_numbers(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        nodes[0].kill()
        nodes[1].pause()
        for _ in range(3):
            model.publish()
        file = max(model.url.glob("files/00000002-*.rows"))
        file.write_bytes(bytes(len(sound := file.read_bytes())))
        nodes[1].resume()
        await_version(caller := connect(nodes[0].start()), 1)
        file.write_bytes(sound)
        await_version(caller, 4)
        assert model.check_answer(look_up(caller, version=4)) == 4


def test_a_publisher_counts_on_in_an_emptied_url(model, tmp_path):
    model.publish()
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), 1)
        shutil.rmtree(model.url)
        model.url = f"{model.url}/"
        await_version(caller, model.publish())
        assert model.check_answer(look_up(caller, version=2)) == 2
    with readers(tmp_path, model.url, 1) as [node]:
        assert model.check_answer(look_up(connect(node))) == 2
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            look_up(connect(node), version=1)


def publish_in_a_new_process(cluster, url):
    program = (
        "import sys, embank.serving\n"
        "print(embank.serving.publish(sys.argv[2], [embank.connect(sys.argv[1], timeout=120).table('ads')]))"
    )
    return int(subprocess.check_output([sys.executable, "-c", program, cluster.address, url]))


def test_a_restarted_reader_does_not_take_a_number_from_before_the_url_was_emptied(model, cluster, tmp_path):
    assert [publish_in_a_new_process(cluster, model.url) for _ in range(2)] == [1, 2]
    shutil.rmtree(model.url)
    cluster.kill_all()
    cluster.start_all()
    number = publish_in_a_new_process(cluster, model.url)
    with readers(tmp_path, model.url, 1) as [node]:
        await_version(caller := connect(node), number)
        assert caller.infer("dense", []).get_response().model_version == str(number)
        with pytest.raises(InferenceServerException, match="NOT_FOUND"):
            caller.infer("rows", [tensor("ads", IDS)], "1")
    assert publish_in_a_new_process(cluster, model.url) == number + 1
    assert publish_in_a_new_process(cluster, model.url.with_name("other")) == 1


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


def test_no_number_returns_by_another_path_to_an_emptied_folder(model, cluster):
    (run := model.url.with_name("run")).mkdir(parents=True)
    (link := run.with_name("link")).symlink_to(run.parent)
    folder, numbers = run.with_name("versions"), []
    for path in run / ".." / "versions", link / "versions", folder:
        shutil.rmtree(folder, ignore_errors=True)
        numbers += [publish_in_a_new_process(cluster, path) for _ in range(2)]
        assert numbers[-1] == numbers[-2] + 1
    link.unlink()
    link.symlink_to(run)
    moved = publish_in_a_new_process(cluster, link / "versions")
    assert numbers[0] == 1 and numbers == sorted(set(numbers)) and moved > numbers[3]


def test_a_version_is_published_while_etcd_is_full_and_the_next_reserves_its_number(tmp_path):
    etcd, url = Etcd(tmp_path / "etcd"), tmp_path / "served"
    etcd._command.append(f"--quota-backend-bytes={4 << 20}")
    with etcd, Cluster(tmp_path / "cluster", servers=1, shards=1, etcd=etcd) as cluster:
        with embank.connect(cluster.address, timeout=120) as client:
            client.table("ads", 2).overwrite([7], [[1.0, 1.0]])
        wait_until(
            lambda: b"space" in etcd.ctl("put", "other", stdin=b"x" * 500_000, check=False).stderr,
            "it is full",
        )
        assert publish_in_a_new_process(cluster, url) == 1

        etcd.kill()
        etcd._command.pop()
        etcd.start().ctl("alarm", "disarm")
        with embank.connect(cluster.address, timeout=120) as client:
            client.table("other", 2)  # The map can change again, for which a version waits only 10 s.
        assert publish_in_a_new_process(cluster, url) == 2
        shutil.rmtree(url)
        assert publish_in_a_new_process(cluster, url) > 2


def test_a_first_version_is_stale_after_a_day(model):
    model.publish()
    for hours in 20, 30:
        backdate(model.url.glob("version-*"), hours)
        assert Reader(model.url).is_stale == (hours == 30)
