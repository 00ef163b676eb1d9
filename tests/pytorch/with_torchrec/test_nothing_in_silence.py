"""What the tables on the cluster miss is reported."""

from itertools import permutations

import pytest
import torch
import torchrec
from pair import CPU, META, Job, assert_close, batches, new_rows, on_ranks, one_table
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.model_tracker.types import DeltaTrackerConfig
from torchrec.optim import RowWiseAdagrad

import embank
from embank.torch import RowsMismatch
from embank.torchrec import Rows


def track_deltas(client, _folder):
    model = Job(new_rows(client)).model
    moved = ["users", "ads", "history", "tags"]
    for skipped in [], moved[:-1]:
        with pytest.raises(ValueError, match="fqns_to_skip"):
            model.init_torchrec_delta_tracker(DeltaTrackerConfig(fqns_to_skip=skipped))
    model.init_torchrec_delta_tracker(DeltaTrackerConfig(fqns_to_skip=moved))


def test_a_delta_tracker_does_not_leave_them_out_unasked(cluster, tmp_path):
    on_ranks(1, track_deltas, cluster, tmp_path)


def end_after_a_refused_pass(first, folder, end):
    with embank.connect(first.address) as client:
        job = Job(new_rows(client))
        (job.model(next(batches(1, 1)))[0] * torch.inf).backward()
        with pytest.raises(ValueError, match="must be finite"):
            client.close() if end == "close" else embank.torch.save(folder / "run", {"model": job.model})


@pytest.mark.parametrize("end", ["close", "save"])
def test_the_last_pass_of_a_script_that_never_steps_its_fused_optimizer(cluster, tmp_path, end):
    on_ranks(1, end_after_a_refused_pass, cluster, tmp_path, end)


def keep_the_best_on_the_host(client, _folder):
    (job := Job(new_rows(client))).train(1)
    with pytest.MonkeyPatch.context() as patch:  # Like a GPU, this is not where `cpu()` puts a tensor.
        patch.setattr("embank.torchrec._sharded.Remote.device", torch.device("meta"))
        state = job.model.state_dict()
    best = {key: state[key].cpu() for key in job.rows._by_key()}
    job.train(2)
    job.model.load_state_dict(state | best)
    with pytest.raises(RowsMismatch, match="belongs with"):
        job.train(3)


def test_a_state_dict_that_was_moved_to_the_host_is_a_copy(cluster, tmp_path):
    on_ranks(1, keep_the_best_on_the_host, cluster, tmp_path)


def move_to_the_other_adagrad(client, _folder):
    for ours, theirs in permutations([torch.optim.Adagrad, RowWiseAdagrad]):
        job, plain = Job(new_rows(client), rule=ours), Job(rule=theirs)
        before = plain.weights()
        for move in job.rows.export_to, job.rows.import_from:
            with pytest.raises(RowsMismatch, match="optimizer_state=False"):
                move(plain.model)
        assert_close(plain.weights(), before)


def test_the_other_kind_of_adagrad_is_refused_before_any_weight_changes(cluster, tmp_path):
    on_ranks(1, move_to_the_other_adagrad, cluster, tmp_path)


def edit_a_large_batch_that_was_read_ahead(client, _folder):
    def batch():
        ids = torch.zeros(100_000, dtype=torch.int64)
        return torchrec.KeyedJaggedTensor(["ad"], ids, lengths=torch.tensor([len(ids)])).to(CPU)

    config = torchrec.EmbeddingBagConfig(9, 4, "ads", feature_names=["ad"], init_fn=torch.nn.init.zeros_)
    rows = Rows(client)
    bags = torchrec.EmbeddingBagCollection([config], device=META)
    model = DistributedModelParallel(bags, sharders=rows.sharders())
    rows.tables[0].overwrite([1], torch.ones(1, 4))
    for at, it in enumerate([batch() for _ in range(8)]):
        it.values()[12_345 + at] = 1
        assert model(it).values().tolist() == [[1] * 4]


def test_one_id_that_is_changed_in_a_large_batch_counts(cluster, tmp_path):
    on_ranks(1, edit_a_large_batch_that_was_read_ahead, cluster, tmp_path)


def test_a_pass_that_was_skipped_before_a_restore_that_fails_is_reported(alone, client, tmp_path):
    look_up, rows = one_table(client)
    (look_up([1]) * torch.nan).sum().backward()
    with pytest.raises(ValueError, match="skipped the last backward pass") as raised:
        rows.warm_start(tmp_path / "none")
    assert isinstance(raised.value.__cause__, embank.CheckpointNotFound)


def test_a_restore_does_not_pass_over_a_checkpoint_that_it_cannot_read(alone, client, tmp_path):
    _, rows = one_table(client)
    rows.save(tmp_path)
    (tmp_path / ".metadata").symlink_to(".metadata")
    with pytest.raises(OSError, match="symbolic links"):
        rows.restore(tmp_path)
