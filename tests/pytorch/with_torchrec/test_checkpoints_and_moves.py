"""Rows are saved beside TorchRec's checkpoints, and travel to and from TorchRec with their state."""

import copy
from itertools import islice

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from pair import CPU, TABLES, Job, Model, assert_alike, assert_close, batches, is_large, new_rows, on_ranks
from torchrec.distributed import DistributedModelParallel, ShardingEnv, TrainPipelineSparseDist
from torchrec.optim import RowWiseAdagrad

import embank
import embank.serving
from embank.torch import RowsMismatch
from embank.torchrec import Rows, _moving

pytestmark = pytest.mark.filterwarnings("ignore", "error::RuntimeWarning")

ROWWISE = {"rule": RowWiseAdagrad, "settings": {"lr": 0.05, "eps": 1e-3}}
BY_COLUMNS = ROWWISE | {"rule": torch.optim.Adagrad, "sharding": "column_wise"}


def check_saves_and_loads_in_any_order(client, folder):
    job = Job(new_rows(client), **ROWWISE)
    kept = {key: it.state_dict() for key, it in job.state.items()}  # It follows training, as TorchRec's does.
    for number, (state, order) in enumerate([(job.state, 1), (job.state, -1), (kept, 1), (kept, -1)]):
        place = folder / str(number)
        job.train(1)
        for call in ["rows", "others"][::order]:
            job.rows.save(place) if call == "rows" else dcp.save(state, checkpoint_id=place)
        expected = job.train(2), job.weights()
        dcp.load(state, checkpoint_id=place)
        with pytest.raises(RowsMismatch, match=r"rows\.restore"):
            job.rows.save(folder / "other")
        for call in ["rows", "others"][::order]:
            job.rows.restore(place, optimizer_state=state is kept or None) if call == "rows" else dcp.load(
                state, checkpoint_id=place
            )
        assert_close((job.train(2), job.weights()), expected)


def check_a_save_that_does_not_wait(client, folder):
    (job := Job(new_rows(client), **ROWWISE)).train(1)
    with pytest.raises(ValueError, match="must drain"):
        job.rows.save(folder, wait=False, drain=False)
    saving = job.rows.save(folder, wait=False)
    dcp.save(job.state, checkpoint_id=folder)
    expected = job.train(2), job.weights()
    saving.result()
    job.rows.restore(folder)
    dcp.load(job.state, checkpoint_id=folder)
    assert_close((job.train(2), job.weights()), expected)


def check_a_save_without_the_rows(client, folder):
    (job := Job(new_rows(client, staleness=None), **ROWWISE)).train(1)
    job.rows.save(folder, tables=False)
    dcp.save(job.state, checkpoint_id=folder)
    job.train(2)
    later = job.weights()[key := "tags.embedding_bags.tags.weight"]
    job.rows.restore(folder, tables="skip ahead")
    dcp.load(job.state, checkpoint_id=folder)
    assert_close(job.weights()[key], later)
    job.train(3)


def check_a_warm_start_of_the_model_alone(client, folder):
    for number, first in enumerate([Job(**ROWWISE), Job(rows := new_rows(client), **ROWWISE)]):
        first.train(1)
        dcp.save(first.state, checkpoint_id=(place := folder / str(number)))
        if first.rows:
            rows.save(place)
        plain, ours = (
            Job(**ROWWISE).set_weights(first.weights()),
            first if number else Job(new_rows(client), **ROWWISE),
        )
        ours.rows.restore(place)
        with pytest.raises(RowsMismatch, match="optimizer_state=False"):
            ours.model.module.tags(next(batches(1, 1)).weighted)
        ours.rows.restore(place, optimizer_state=False)
        dcp.load({"model": ours.model}, checkpoint_id=place)
        for state in ours.model.fused_optimizer.state.values():
            for shard in (it for sums in state.values() for it in sums.local_shards()):
                shard.tensor.zero_()
        assert_alike(plain, ours, lambda it: it.train(2))


def check_moves_between_models(client, _folder):
    _moving._PIECE_BYTES = 2000
    for options in {}, ROWWISE, BY_COLUMNS:
        plain, ours, back = Job(**options), Job(new_rows(client), **options), Job(**options)
        moved = {it.removesuffix(".weight").rpartition(".")[2] for it in ours.rows._by_key()}
        for job in plain, ours, back:  # The small tables get the same state, and the others then lose theirs.
            job.set_weights(plain.weights())
        for job in plain, ours, back:
            job.train(1)
        ours.rows.import_from(Job(**options).model)
        ours.rows.export_to(back.model)
        assert not torch.equal(*(it.weights()["tags.embedding_bags.tags.weight"] for it in (plain, back)))
        ours.rows.import_from(plain.model, tables=moved)
        ours.model.load_state_dict(plain.model.state_dict())
        ours.rows.export_to(back.model)
        assert_alike(plain, ours, lambda it: it.train(2))
        back.train(2)
        assert_close(back.weights(), plain.weights())


def check_moves_through_checkpoints(client, folder):
    _moving._PIECE_BYTES = 2000
    for number, options in enumerate([{}, ROWWISE, BY_COLUMNS]):
        plain, ours, back = Job(**options), Job(new_rows(client), **options), Job(**options)
        for job in () if options else (plain, ours, back):
            del job.state["optimizer"]  # Beside TorchRec's shards, `dcp` loads no state that has no tensor.
        plain.train(1)
        dcp.save(plain.state, checkpoint_id=(there := folder / f"in{number}"))
        ours.rows.restore(there)
        dcp.load(ours.state, checkpoint_id=there)
        assert_alike(plain, ours, lambda it: it.train(2))
        with ours.rows.exporting():
            dcp.save(ours.state, checkpoint_id=(out := folder / f"out{number}"))
        dcp.load(back.state, checkpoint_id=out)
        assert_alike(plain, back, lambda it: it.train(3))


def check_moves_under_the_default_plan(client, folder):
    """It replicates the small tables."""
    tables, [batch] = TABLES | {"users": (300_000, 8, ["user"])}, batches(1, 1)
    for has_dtensors in False, True:
        env = ShardingEnv(2, dist.get_rank(), dist.group.WORLD, output_dtensor=has_dtensors)
        rows, place = new_rows(client), folder / str(has_dtensors)
        plain, ours = (
            DistributedModelParallel(Model(tables), env, sharders=it) for it in (None, rows.sharders())
        )
        dcp.save({"model": plain}, checkpoint_id=place)
        for source in plain, place:
            rows.import_from(source)
            dcp.load({"model": ours}, checkpoint_id=place)
            with torch.no_grad():
                assert_close(ours(batch)[0], plain(batch)[0])
            ours(batch)[0].backward()


def check_a_converted_collection_beside_sharded_ones(client, _folder):
    plain = Job()
    (model := Model(device=CPU)).load_state_dict(first := plain.weights())
    for it in model.bags, model.lists:
        embank.torch.convert(
            it,
            client,
            optimizer=embank.Sgd(0.5),
            prefix=new_rows(client)._maker.prefix,
            staleness=embank.Staleness(slack=0),
        )
    model = DistributedModelParallel(
        model,
        plan=type(plain.model.plan)({"tags": plain.model.plan.plan["tags"]}),
        sharders=new_rows(client, lambda _: False).sharders(fused_params={"learning_rate": 0.5}),
    )
    model.module.tags.load_state_dict(
        {"embedding_bags.tags.weight": first["tags.embedding_bags.tags.weight"]}
    )
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.module.top.parameters(), 0.05))
    for batch, expected in zip(batches(1, 6), plain.train(1), strict=True):
        optimizer.zero_grad()
        (loss := model(batch)[0]).backward()
        optimizer.step()
        assert_close(loss, expected)


def check_a_version_with_tables_on_both_sides(client, folder):
    job = Job(new_rows(client))
    for batch in batches(1, 3):  # Many scripts never step the fused optimizer.
        job.model(batch)[0].backward()
        embank.torch.publish(folder / "served", job.model, dtype="f32")
        weights, reader = job.weights(), embank.serving.Reader(folder / "served")
        served = dict(reader.dense())
        for key, it in job.rows._by_key().items():
            served[key] = reader.lookup(range(len(weights[key])), table=it.table.name)
        assert_close({key: torch.tensor(it) for key, it in served.items()}, weights)


def check_a_resume_repeats_the_bits_of_a_pipeline_that_went_on(client, folder):
    job, results = Job(new_rows(client, staleness=None), **ROWWISE), []
    for first in 0, 4:
        pipeline = TrainPipelineSparseDist(job.model, job.optimizer, CPU)
        source = islice(batches(1, 10), first, None)
        for step in range(first, 10):
            pipeline.progress(source)
            if step == 3:
                embank.torch.save(folder / "save", job.state)
        pipeline.detach()
        results.append(job.weights())
        embank.torch.resume(folder / "save", job.state, tables="roll back")
    torch.testing.assert_close(*results, rtol=0, atol=0)


@pytest.mark.parametrize(
    "check",
    [
        check_saves_and_loads_in_any_order,
        check_a_save_that_does_not_wait,
        check_a_warm_start_of_the_model_alone,
        check_a_save_without_the_rows,
        check_moves_between_models,
        check_moves_through_checkpoints,
        check_moves_under_the_default_plan,
        check_a_converted_collection_beside_sharded_ones,
        check_a_version_with_tables_on_both_sides,
        check_a_resume_repeats_the_bits_of_a_pipeline_that_went_on,
    ],
)
def test_on_two_ranks(cluster, tmp_path, check):
    on_ranks(2, check, cluster, tmp_path)


def save_or_resume(client, folder, name):
    for number, options in enumerate([{}, ROWWISE]):
        job, place = Job(new_rows(client, prefix=f"{name}{number}"), **options), folder / str(number)
        if saved := embank.torch.resume(place, job.state, tables="roll back"):
            assert_close(job.weights(), saved["weights"])
        else:
            job.train(1)
        embank.torch.save(place, job.state | {"weights": job.weights()})
        job.train(2)
        if dist.get_world_size() == 2:
            torch.save(job.weights(), place / f"{bool(saved)}-{dist.get_rank()}")


def test_embanks_own_save_carries_torchrecs_shards_to_other_numbers_of_ranks(cluster, tmp_path, name):
    for ranks in 2, 1, 2:
        on_ranks(ranks, save_or_resume, cluster, tmp_path, name)
    for number in "01":
        assert_close(*(torch.load(tmp_path / number / f"{it}-0") for it in (True, False)))


@pytest.mark.parametrize("change", ["gains", "loses", "moves"])
def test_a_model_gains_loses_or_moves_a_table_between_a_save_and_a_restore(alone, client, tmp_path, change):
    more = {"tables": TABLES | {"more": (150, 8, ["day"])}}
    fewer = {"tables": TABLES | {"less": (30, 8, ["day"])}}
    before, after = {"gains": (fewer, more), "loses": (more, fewer), "moves": (more, more)}[change]
    first = Job(
        Rows(client, lambda it: it.num_embeddings > (150 if change == "moves" else 100)), **before, **ROWWISE
    )
    first.train(1)
    first.rows.save(tmp_path)
    dcp.save(first.state, checkpoint_id=tmp_path)
    saved = first.weights()
    losses = first.train(2)
    first.rows.drain()

    second = Job(Rows(client, is_large), **after, **ROWWISE)
    fresh = second.weights()
    with pytest.raises(RowsMismatch):
        second.rows.restore(tmp_path)
    second.rows.restore(tmp_path, strict=False)
    if change == "moves":
        second.rows.import_from(tmp_path, tables=["more"])
    dcp.load(
        second.state,
        checkpoint_id=tmp_path,
        planner=dcp.DefaultLoadPlanner(allow_partial_load=change != "moves"),
    )
    assert_close(second.weights(), {key: saved.get(key, it) for key, it in fresh.items()})
    found = second.train(2)
    if change == "moves":
        assert_close(found, losses)


def test_a_load_without_its_rows_stops_the_next_lookup(alone, client):
    job = Job(new_rows(client))
    job.train(1)
    earlier = copy.deepcopy(job.model.module.tags.state_dict())
    job.model.module.tags.load_state_dict(earlier)
    job.train(2)
    job.model.module.tags.load_state_dict(earlier)
    for is_training in True, False:
        with pytest.raises(RowsMismatch, match=r"rows\.restore"):
            job.model.train(is_training).module(next(batches(1, 1)))
    with embank.torch.accept_current_rows():
        job.model.module.tags.load_state_dict(earlier)
    job.model.module(next(batches(1, 1)))


def test_torchrecs_own_state_does_not_load_without_an_import(alone, client, tmp_path):
    plain, ours = Job(), Job(new_rows(client))
    dcp.save(plain.state, checkpoint_id=tmp_path / "plain")
    ours.rows.import_from(plain.model)
    with torch.no_grad():  # An import vouches for a load only until the rows are used.
        ours.model(next(batches(1, 1)))
    with pytest.raises(RowsMismatch, match="import_from"):
        ours.model.load_state_dict(plain.model.state_dict())
    with pytest.raises(dcp.CheckpointException, match="import_from"):
        dcp.load(ours.state, checkpoint_id=tmp_path / "plain")
    with pytest.raises(RuntimeError, match=r"Missing key.*tags\.weight"):
        ours.model.module.tags.load_state_dict({})
    dcp.save(ours.state, checkpoint_id=tmp_path / "ours")
    with pytest.raises(dcp.CheckpointException, match="does not hold them"):
        dcp.load(plain.state, checkpoint_id=tmp_path / "ours")
    with pytest.raises(RowsMismatch, match=r"rows\.save"):
        ours.rows.restore(tmp_path / "ours")


def test_an_import_that_fails_changes_nothing(alone, client, tmp_path):
    plain, ours = Job(), Job(new_rows(client), **ROWWISE)
    ours.train(1)
    before = ours.weights()
    dcp.save(plain.state, checkpoint_id=tmp_path / "plain")
    for source in plain.model, tmp_path / "plain":
        with pytest.raises(RowsMismatch, match="optimizer_state=False"):
            ours.rows.import_from(source)
    with pytest.raises(RowsMismatch, match=r"shape \(501, 8\)"):
        ours.rows.import_from(Job(tables=TABLES | {"tags": (501, 8, ["tag"])}, **ROWWISE).model)
    (broken := Model(device=CPU)).tags.embedding_bags["tags"].weight.data[7] = torch.nan
    with pytest.raises(ValueError, match="finite"):
        ours.rows.import_from(broken, optimizer_state=False)
    assert_close(ours.weights(), before)
    ours.train(2)
