"""A set of readers keeps a version in common, and one reader keeps what it has loaded."""

import queue
import shutil
import time

import numpy as np
import pytest
from published import DIMS, IDS, await_version, connect, look_up, readers, tensor
from tritonclient.utils import InferenceServerException

from embank.serving import Reader
from harness import wait_until

TIGHT = "--memory", "600kB"  # About 1.3 times the model's rows.


def damage(model, shard):
    [path] = model.url.glob(f"files/{model.latest:08}-*-{shard:05}-*")
    path.write_bytes(path.read_bytes()[::-1])
    return path


def test_a_lost_file_makes_a_reader_fetch_no_other_shards_old_files(model):
    model.publish(share=1)
    reader = Reader(model.url)
    damage(model, 0).unlink()
    damage(model, 1)
    model.publish()
    assert reader.refresh()
    model.check(reader)


def test_a_reader_that_takes_whole_chains_again_sets_no_row_back(model, tmp_path):
    for share in 1, 0.6, 0.01:
        model.publish(share)
    with readers(tmp_path, model.url, 1, *TIGHT) as [node]:
        for path in model.url.glob(f"files/{model[3]}-*.rows"):
            path.unlink()
        await_version(caller := connect(node), model.publish(0.01))
        assert [model.check_answer(look_up(caller, version=it)) for it in (model[3], model[4])] == [
            model[3],
            model[4],
        ]


def test_a_new_table_takes_only_its_own_memory(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 1, *TIGHT) as [node]:
        model.tables.append(model.client.table("items", 5))
        await_version(caller := connect(node), model.publish(0.01))
        assert model.check_answer(look_up(caller, version=model[1])) == model[1]
        assert (
            model.check_answer(caller.infer("rows", [tensor(it, IDS) for it in (*DIMS, "items")])) == model[2]
        )


def test_a_reader_spends_no_memory_on_versions_that_need_a_damaged_file(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 1, *TIGHT) as [node]:
        node.pause()
        model.publish(0.01)
        path = damage(model, 5)
        node.resume()
        wait_until(lambda: path.name in node.log.read_text(), "the reader names the damaged file")
        model.publish(share=1)
        time.sleep(2.5)  # It tries once a second.
        assert model.check_answer(look_up(connect(node))) == model[1]
        assert "does not fit" not in node.log.read_text()


@pytest.mark.parametrize("restarted", [[1], [0], [0, 1]])
def test_a_set_settles_on_the_last_sound_version_until_a_full_one_comes(model, tmp_path, restarted):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        nodes[1].pause()
        model.publish(0.01)
        damage(model, 5)
        nodes[1].resume()
        for _ in range(7):
            model.publish(0.01)
        for it in restarted:
            nodes[it].kill()
            nodes[it].start()
        await_version(caller := connect(nodes[0]), model[1])
        assert model.check_answer(look_up(caller)) == model[1]
        await_version(caller, model.publish(full=True))
        assert model.check_answer(look_up(caller)) == model.latest


def test_a_version_stays_until_all_parts_hold_a_later_one_in_common(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), model[1])
        nodes[1].pause()
        wait_until(lambda: not caller.is_model_ready("rows", str(model[1])), "the peer is taken for silent")
        for _ in range(4):
            model.publish()
        wait_until(lambda: str(model[5]) in caller.get_model_metadata("rows").versions, "the other goes on")
        nodes[0].pause()
        model.publish(keep=1)
        damage(model, 0)
        for node in nodes:
            node.resume()
        time.sleep(1)  # Part 1 skips to version 6, which part 0 cannot load.
        await_version(caller, model[1])
        assert model.check_answer(look_up(caller)) == model[1]


def test_a_part_that_is_far_behind_is_unavailable(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        nodes[0].kill()
        nodes[1].pause()
        model.publish(0.01)
        damage(model, 5)
        nodes[1].resume()
        for _ in range(10):
            model.publish(0.01)
        nodes[0].start()
        with pytest.raises(InferenceServerException, match="UNAVAILABLE"):
            look_up(connect(nodes[0]), version=model.latest)


def test_a_set_follows_numbers_that_fall(model, tmp_path):
    with readers(tmp_path, model.url, 2, "--versions", 8) as nodes:
        first, second = map(connect, nodes)
        old, model.url = model.url, model.url.with_name("anew")
        model.publish()
        anew, model.url = model.url, old
        for _ in range(8):
            await_version(first, model.publish())
        # Part 0 sees the lower number well before part 1.
        model.url = anew
        nodes[0].kill()
        nodes[0].args[1] = str(model.url)
        nodes[0].start()
        wait_until(lambda: not second.is_model_ready("rows", str(model[9])), "the other notices")
        time.sleep(1)
        shutil.rmtree(old)
        old.symlink_to(model.url)
        wait_until(lambda: second.is_model_ready("rows", str(model[1])), "both hold the new version")
        assert model.check_answer(look_up(second)) == model[1]


def test_expired_calls_do_not_fail_a_patient_callers(model, tmp_path):
    model.publish()
    with readers(tmp_path, model.url, 2) as nodes:
        await_version(caller := connect(nodes[0]), model[1])
        errors, inputs = queue.Queue(), [tensor("ads", np.arange(100))]
        began = time.monotonic()
        nodes[1].pause()
        caller.async_infer("rows", inputs, lambda result, error: errors.put(error))
        for _ in range(100):
            caller.async_infer("rows", inputs, lambda result, error: None, client_timeout=0.05)
        time.sleep(0.3)
        nodes[1].resume()
        was_brief = time.monotonic() - began < 1  # A peer that is silent for 2 s is rightly taken for dead.
        assert errors.get(timeout=60) is None or not was_brief


def test_nor_do_calls_that_were_given_up_while_the_reader_itself_stood_still(model, tmp_path):
    model.publish()
    with readers(tmp_path, model.url, 1) as [node]:
        await_version(caller := connect(node), model[1])
        patient, hasty, inputs = queue.Queue(), queue.Queue(), [tensor("ads", np.arange(4))]
        node.pause()
        caller.async_infer("rows", inputs, lambda result, error: patient.put(error))
        for _ in range(500):
            caller.async_infer("rows", inputs, lambda result, error: hasty.put(error), client_timeout=0.2)
        assert all(hasty.get(timeout=60) for _ in range(500))
        node.resume()
        assert patient.get(timeout=60) is None
