"""Saves and state dicts that earlier releases wrote load whole, and train on as they did there."""

import zipfile
from contextlib import nullcontext
from copy import deepcopy
from pathlib import Path

import pytest
import torch
import torch.distributed.checkpoint as dcp
from counters import counts, program
from earlier_saves import NO_TABLES, RULE, Job
from folders_of_0_4 import state_of, train_and_save
from torch.distributed.checkpoint.state_dict import set_state_dict
from torch.testing import assert_close

import embank
from embank.serving import Reader
from embank.torch import RowsMismatch, accept_current_rows, restore_tables, resume, save

pytestmark = pytest.mark.filterwarnings("ignore:.*single process")

ALL_FORMATS = pytest.mark.parametrize("format", [4, 5, 7])
SINCE_FORMAT_5 = pytest.mark.parametrize("format", [5, 7])
BOTH_KINDS = pytest.mark.parametrize("kind", ["one-optimizer", "two-optimizers"])


@pytest.fixture
def format():
    return 5


@pytest.fixture
def kind():
    return "two-optimizers"


@pytest.fixture
def folder(tmp_path, monkeypatch, format, kind):
    with zipfile.ZipFile(Path(__file__).with_name(f"saves-format-{format}.zip")) as archive:
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)  # The tables' URL is relative.
    return tmp_path / kind


@pytest.fixture
def its_cluster(folder):
    """The one that the job trained on, at the saved step."""
    (folder / "cluster/address").write_text("")  # Any port will do.
    with embank.local(folder / "cluster") as client:
        yield client


def new_job(client, folder):
    return Job(client, has_one_optimizer=folder.name == "one-optimizer", seed=1)


def assert_goes_on_as_it_did(job, folder):
    expected = torch.load(folder / "outputs.pt")
    assert_close(job.outputs(), expected["saved"])
    assert_close(job.train(), expected["trained on"])


def load_states(job, folder, keys=None):
    states = torch.load(folder / "states.pt")
    for key in keys or job.state:
        job.state[key].load_state_dict(states[key])


@ALL_FORMATS
@BOTH_KINDS
def test_a_save_rolls_back_on_a_new_cluster_and_can_be_saved_over(client, folder):
    job = new_job(client, folder)
    for _ in range(2):
        assert resume(folder / "save", job.state, tables="roll back") == {"step": 3}
        save(folder / "save", job.state | {"step": 3})
        assert_goes_on_as_it_did(job, folder)


@ALL_FORMATS
def test_a_save_is_listed_and_can_be_read_and_gone_back_to_from_a_later_one(client, folder):
    [old] = embank.saves(folder / "save")
    assert (old.id, old.values) == (0, {"step": 3})
    resume(old, (job := new_job(client, folder)).state, tables="roll back")
    ids = torch.arange(12) * 2**40
    assert (Reader(old, table="hashed").lookup(ids) == job.model.hashed.table.read(ids)[0]).all()
    job.train()
    later = save(folder / "save", job.state | {"step": 6}, keep=2)
    assert embank.saves(folder / "save") == [old, later]
    assert resume(old, job.state, tables="roll back") == {"step": 3}
    assert_goes_on_as_it_did(job, folder)
    (folder / "save/dense.pt").write_bytes(b"PK")
    with pytest.raises(embank.FileDamaged, match=r"dense\.pt"):
        embank.saves(folder / "save")


@ALL_FORMATS
def test_a_save_rolls_its_own_cluster_back_after_a_crash(its_cluster, folder):
    with embank.connect(its_cluster.address) as crashed:
        new_job(crashed, folder).train()
    resume(folder / "save", (job := new_job(its_cluster, folder)).state, tables="roll back")
    assert_goes_on_as_it_did(job, folder)


@SINCE_FORMAT_5
@BOTH_KINDS
def test_a_save_keeps_going_on_its_own_cluster_and_on_no_other(its_cluster, client, folder):
    job = new_job(its_cluster, folder)
    resume(folder / "save", job.state, tables="keep going")
    assert_goes_on_as_it_did(job, folder)
    resume(folder / "save", job.state, tables="keep going")
    job.model.hashed.table.overwrite([0], torch.ones(1, 4))
    for other in job, new_job(client, folder):
        with pytest.raises(RowsMismatch, match="roll back"):
            resume(folder / "save", other.state, tables="keep going")


@pytest.mark.parametrize("format", [4])
def test_a_save_of_format_4_resumes_only_by_a_roll_back(its_cluster, folder):
    job = new_job(its_cluster, folder)
    before = job.outputs()
    with pytest.raises(RowsMismatch, match=r"format 4.*roll back"):
        resume(folder / "save", job.state, tables="keep going")
    load_states(job, folder, ["sparse"])
    with pytest.raises(RowsMismatch, match="Adagrad state"):
        job.train()
    assert torch.equal(job.outputs(), before)
    resume(folder / "save", job.state, tables="roll back")
    assert_goes_on_as_it_did(job, folder)


@SINCE_FORMAT_5
def test_a_save_keeps_going_after_it_was_rolled_back_to(client, folder):
    resume(folder / "save", (job := new_job(client, folder)).state, tables="roll back")
    job.train()
    assert resume(folder / "save", job.state, tables="keep going") == {"step": 3}


@ALL_FORMATS
@BOTH_KINDS
def test_state_dicts_load_beside_their_restored_tables(client, folder):
    job = new_job(client, folder)
    restore_tables(job.model, torch.load(folder / "states.pt")["tables"])
    load_states(job, folder)
    assert_goes_on_as_it_did(job, folder)


@SINCE_FORMAT_5
@BOTH_KINDS
@pytest.mark.parametrize("cluster", ["its_cluster", "client"])
def test_state_dicts_load_while_a_cluster_has_their_rows_and_no_longer(request, folder, cluster):
    client = request.getfixturevalue(cluster)
    if not client.tables():
        client.restore(folder / "tables")
    load_states(job := new_job(client, folder), folder)
    assert_goes_on_as_it_did(job, folder)
    before = job.outputs()
    with pytest.raises(RowsMismatch):
        load_states(job, folder, ["model"])
    load_states(job, folder, ["sparse"])
    with pytest.raises(RowsMismatch, match="Adagrad state"):
        job.train()
    assert torch.equal(job.outputs(), before)


@ALL_FORMATS
def test_a_distributed_checkpoint_loads_by_the_guides_recipe(client, folder):
    job = new_job(client, folder)
    saved = job.distributed_state(dict(NO_TABLES))
    # PyTorch 2.6 wrote the files, and later versions ask for more keys of their own.
    saved["dense"]["param_groups"][0].pop("decoupled_weight_decay", None)
    saved.pop("schedule").load_state_dict(torch.load(folder / "states.pt")["schedule"])
    dcp.load(saved, checkpoint_id=folder / "distributed")
    with pytest.raises(RowsMismatch, match="restore_tables"):
        job.outputs()
    restore_tables(job.model, saved["tables"])
    set_state_dict(job.model, job.dense, model_state_dict=saved["model"], optim_state_dict=saved["dense"])
    assert_goes_on_as_it_did(job, folder)


def test_other_tensors_of_a_distributed_checkpoint_must_still_fit(client, folder):
    new_job(client, folder).distributed_state(dict(NO_TABLES))
    dcp.save({"weight": torch.ones(1, 1)}, checkpoint_id=folder / "other")
    for key, message in ("weight", "Size mismatch"), ("absent.weight", "Missing key"):
        with pytest.raises(dcp.CheckpointException, match=message):
            dcp.load({key: torch.ones(2, 5)}, checkpoint_id=folder / "other")


@pytest.mark.parametrize("format", [4, 5])  # A later save knows that this is not its own cluster.
def test_a_frozen_table_with_other_rows_is_rolled_back_only_if_it_is_named(client, folder):
    client.import_table("frozen", torch.ones(12, 4), optimizer=RULE, init=embank.Zeros())
    job = new_job(client, folder)
    with pytest.raises(RowsMismatch, match="'frozen'"):
        resume(folder / "save", job.state, tables="roll back")
    resume(folder / "save", job.state, tables="roll back", trains=[it.name for it in client.tables()])
    assert_goes_on_as_it_did(job, folder)


def test_a_deep_copy_in_a_save_gets_the_rows_that_it_shared(client, folder):
    saved = torch.load(folder / "save/dense.pt")
    keys = "anchor_weight", "_extra_state"
    saved["stateful"]["twin"] = {it: saved["stateful"]["model"][f"small.{it}"] for it in keys}
    torch.save(saved, folder / "save/dense.pt")
    job = new_job(client, folder)
    resume(folder / "save", job.state | {"twin": (twin := deepcopy(job.model.small))}, tables="roll back")
    assert torch.equal(twin.weight, job.model.small.weight)
    assert_goes_on_as_it_did(job, folder)


def test_a_save_of_0_3_resumes_and_can_be_saved_over(client, tmp_path):
    with zipfile.ZipFile(Path(__file__).with_name("save-of-0.3.zip")) as archive:
        archive.extractall(folder := tmp_path / "one-optimizer")
    job = new_job(client, folder)
    for _ in range(2):
        assert resume(folder / "save", job.state, tables="roll back") == {"step": 3}
        assert_goes_on_as_it_did(job, folder)
    assert resume(folder / "save", job.state, tables="keep going").steps_ahead == 3
    later = save(folder / "save", job.state)
    assert embank.saves(folder / "save") == [later]


@pytest.fixture
def folders_of_0_4(tmp_path):
    with zipfile.ZipFile(Path(__file__).with_name("folders-of-0.4.zip")) as archive:
        archive.extractall(tmp_path)
    return tmp_path


def counts_in(folder):
    return [it.values["count"] for it in embank.saves(folder)]


def count_resumed(client, source, tables="roll back"):
    with program(client, "a") as job, accept_current_rows() if tables != "roll back" else nullcontext():
        count = resume(source, state := state_of(job), tables=tables)["count"]
    assert state["head"].weight.item() == count
    assert tables != "roll back" or counts(client, "a") == [count]
    return count


@pytest.mark.parametrize(
    ("name", "listed", "latest", "with_rows"),
    [
        ("rolled-back", [1, 2, 3], 2, 2),
        ("saved-since", [1, 2, 3, 7, 8], 8, 7),
        ("rolled-back-elsewhere", [1, 2, 3, 4], 4, 3),
    ],
)
def test_a_folder_of_0_4_opens_whole_in_its_old_order(
    client, folders_of_0_4, name, listed, latest, with_rows
):
    folder = folders_of_0_4 / name
    assert counts_in(folder) == listed
    assert Reader(folder).lookup([7]).item() == with_rows
    assert count_resumed(client, folder, "keep going") == latest
    assert count_resumed(client, folder) == with_rows
    for it in (it for it in embank.saves(folder) if it.checkpoint):
        assert count_resumed(client, it) == it.values["count"]


def test_a_roll_back_of_0_4_on_another_cluster_still_counts_there(client, folders_of_0_4):
    for mark in list((folder := folders_of_0_4 / "rolled-back-elsewhere").glob("abandoned-*")):
        mark.rename(mark.with_name(f"{mark.name.rpartition('-')[0]}-{client.status()['cluster']}"))
    assert count_resumed(client, folder) == count_resumed(client, folder, "keep going") == 2


@pytest.mark.parametrize(("keep", "left"), [(1, [9]), (3, [2, 7, 9])])
def test_the_saves_that_0_4_has_abandoned_are_the_first_to_go(client, folders_of_0_4, keep, left):
    with program(client, "a") as job:
        resume(folder := folders_of_0_4 / "saved-since", state_of(job), tables="roll back")
        train_and_save(job, folder, 9, steps=2, keep=keep)
    assert counts_in(folder) == left and not list(folder.glob("abandoned-*"))
    assert {1, 3}.isdisjoint(it.id for it in embank.list_checkpoints(folder / "tables"))
    assert [count_resumed(client, it) for it in embank.saves(folder)] == left
