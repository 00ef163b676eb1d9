"""After a load or an import, the rows and their state belong with the rest of the model."""

import pytest
import torch
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, batches, new_rows
from torchrec import KeyedTensor
from torchrec.modules.regroup import KTRegroupAsDict
from torchrec.optim import RowWiseAdagrad

import embank
from embank.torch import RowsMismatch

pytestmark = [pytest.mark.filterwarnings("ignore", "error::RuntimeWarning"), pytest.mark.usefixtures("alone")]


def saved(client, folder):
    (job := Job(new_rows(client))).train(1)
    job.rows.save(folder)
    dcp.save(job.state, checkpoint_id=folder)
    return job


@pytest.mark.parametrize("write", [embank.torch.publish, lambda to, it: embank.torch.save(to, {"model": it})])
def test_a_loaded_model_is_not_written_with_other_rows(client, tmp_path, write):
    (job := saved(client, tmp_path / "run")).train(2)
    dcp.load(job.state, checkpoint_id=tmp_path / "run")
    with pytest.raises(RowsMismatch, match=r"rows\.restore"):
        write(tmp_path / "out", job.model)


def test_a_restore_does_not_vouch_for_tables_that_the_save_lacks(client, tmp_path):
    saved(client, tmp_path / "run")
    job = Job(new_rows(client))
    with pytest.raises(RowsMismatch, match="new_tables"):
        job.rows.restore(tmp_path / "run", strict=False)
    job.rows.restore(tmp_path / "run", strict=False, new_tables=[it.name for it in job.rows.tables])
    dcp.load(job.state, checkpoint_id=tmp_path / "run")
    with pytest.raises(RowsMismatch, match="belongs with"):
        job.train(2)


@pytest.mark.parametrize("is_whole", [False, True])
def test_adam_goes_on_with_its_count_of_steps(client, tmp_path, is_whole):
    def start():
        return Job(new_rows(client, None, prefix="", if_exists="keep"), torch.optim.Adam, {"lr": 0.01})

    (job := start()).train(1, 20)
    if is_whole:
        embank.torch.save(tmp_path / "run", job.state)
    else:
        job.rows.save(tmp_path / "run")
        dcp.save(job.state, checkpoint_id=tmp_path / "run")
    expected, job = (job.train(2, 20), job.weights()), start()
    if is_whole:
        embank.torch.resume(tmp_path / "run", job.state, tables="roll back")
    else:
        job.rows.restore(tmp_path / "run")
        dcp.load(job.state, checkpoint_id=tmp_path / "run")
    assert_close((job.train(2, 20), job.weights()), expected)


def test_an_import_takes_only_its_own_models_state(client, tmp_path):
    first, second, ours = (Job(it, RowWiseAdagrad, {"lr": 0.05}) for it in (None, None, new_rows(client)))
    first.train(1), second.train(2, 20)
    nested = {"model": first.model.state_dict(), "optimizer": first.optimizer.state_dict()}
    dcp.save({"a": nested, "b": second.model, "of_b": second.optimizer}, checkpoint_id=tmp_path / "run")
    with pytest.raises(RowsMismatch, match="optimizer_prefix"):
        ours.rows.import_from(tmp_path / "run", prefix="b.")
    for job, options in (
        (first, {"prefix": "a.model."}),
        (second, {"prefix": "b.", "optimizer_prefix": "of_b."}),
    ):
        ours.rows.import_from(tmp_path / "run", **options)
        sums = job.optimizer.state_dict()["state"]["bags.embedding_bags.users.weight"]["users.momentum1"]
        found = client.read_rows(ours.rows.tables[0].name, range(300))[1]["sum"]
        assert_close(torch.from_numpy(found), sums.local_shards()[0].tensor)


@pytest.mark.parametrize("is_live", [False, True])
def test_after_an_import_a_reordered_output_must_be_taken_by_name(client, tmp_path, is_live):
    plain, ours, [batch] = Job(), Job(new_rows(client)), batches(1, 1)
    dcp.save(plain.state, checkpoint_id=tmp_path / "run")
    ours.rows.import_from(plain.model if is_live else tmp_path / "run")
    ours.model.load_state_dict(plain.model.state_dict())
    theirs, pool = plain.model.module.bags(batch.features).wait(), ours.model.module.bags
    with pytest.raises(RowsMismatch, match="in the old order"):
        pool(batch.features).values()
    assert pool(batch.features).keys() != theirs.keys()
    assert_close(KeyedTensor.regroup([pool(batch.features).wait()], [theirs.keys()])[0], theirs.values())
    regroup = KTRegroupAsDict([theirs.keys()], ["all"])
    for _ in range(2):  # It asks for the keys only in its first call.
        assert_close(regroup([pool(batch.features).wait()])["all"], theirs.values())
    ours.rows.save(tmp_path / "moved")
    (later := Job(new_rows(client, prefix=ours.rows._maker.prefix))).rows.restore(tmp_path / "moved")
    with pytest.raises(RowsMismatch, match="in the old order"):
        later.model.module.bags(batch.features).values()


def test_steps_are_skipped_from_the_checkpoint_that_was_loaded(client, tmp_path):
    (job := saved(client, tmp_path / "run")).train(2, 10)
    job.rows.save(tmp_path / "run")
    (tmp_path / "apart").mkdir()
    for file in [it for it in (tmp_path / "run").iterdir() if it.is_file()]:
        file.rename(tmp_path / "apart" / file.name)
    job.rows.restore(tmp_path / "run", tables="skip ahead")
    dcp.load(job.state, checkpoint_id=tmp_path / "apart")
    with pytest.raises(RowsMismatch, match="after the load"):
        job.model(*batches(3, 1))
    assert job.rows.restore(tmp_path / "run", tables="skip ahead").steps_ahead == 10
    job.train(3)
