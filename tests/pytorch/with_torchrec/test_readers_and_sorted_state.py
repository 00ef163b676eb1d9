"""What other programs get of a moved table: readers of its rows, and the next run of a script."""

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, new_rows, one_table
from torch.distributed._shard.sharded_tensor import ShardedTensor

import embank
from embank.serving import Reader

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("alone")]

IDS = [3, 0, 49, 50, 150, 2**40]


@pytest.mark.parametrize("unbounded", [False, True])
@pytest.mark.parametrize("kind", ["version", "save", "export"])
def test_a_reader_gives_an_id_out_of_range_what_the_model_does(client, tmp_path, kind, unbounded):
    look_up, rows = one_table(client, options={"unbounded": unbounded})
    look_up(IDS).sum().backward()
    with torch.no_grad():
        expected = look_up(IDS).numpy()
    place = tmp_path / "served"
    if kind == "version":
        embank.torch.publish(place, rows, dtype="f32")
    elif kind == "save":
        place = rows.save(place)
    else:
        client.export(rows.tables[0].name, place, dtype="f32")
    np.testing.assert_array_equal(Reader(place).lookup(IDS), expected)


@pytest.mark.parametrize("then", ["nothing", "a restore", "update", "overwrite", "a plain module"])
def test_so_does_one_of_another_programs_files_until_something_else_trains_the_table(client, tmp_path, then):
    with embank.connect(client.address) as trainer:
        look_up, rows = one_table(trainer)
        look_up(IDS).sum().backward()
        rows.drain()
        with torch.no_grad():
            expected = look_up(IDS).numpy()
    name, ones = rows.tables[0].name, np.ones_like(expected[-1:])
    with embank.connect(client.address) as other:
        if then == "a restore":
            other.checkpoint(tmp_path / "saved")
            other.drop_table(name)
            other.restore(tmp_path / "saved", tables=[name])
        elif then == "a plain module":
            optimizer = embank.torch.Optimizer(module := embank.torch.Embedding(other.table(name)))
            module(torch.tensor(IDS[-1:])).sum().backward()
            optimizer.step()
        elif then != "nothing":
            getattr(other.table(name), then)(IDS[-1:], ones)
    with embank.connect(client.address) as operator:
        operator.export(name, tmp_path / "served", dtype="f32")
        if then not in ("nothing", "a restore"):
            expected = operator.table(name).read(IDS)[0]
    np.testing.assert_array_equal(Reader(tmp_path / "served").lookup(IDS), expected)


def test_a_reader_that_lacks_row_zero_refuses_an_id_out_of_range(client, tmp_path):
    _, rows = one_table(client)
    embank.torch.publish(tmp_path / "served", rows)
    with pytest.raises(ValueError, match="id 150 is beyond the num_embeddings"):
        Reader(tmp_path / "served", ids=[3, 150]).lookup([3, 150])


def test_a_script_that_saves_only_sharded_tensors_with_dcp_loads_its_tables_by_name(client, tmp_path):
    def tables_of(job):
        return {key: it for key, it in job.model.state_dict().items() if not key.startswith("top")}

    (first := Job(new_rows(client, prefix="run."))).train(1)
    first.rows.save(tmp_path / "save")
    state, expected = first.model.state_dict(), first.weights()
    sharded = {key: it for key, it in state.items() if isinstance(it, ShardedTensor)}
    dcp.save({"tables": sharded}, checkpoint_id=tmp_path / "save")
    torch.save({key: it for key, it in state.items() if key not in sharded}, tmp_path / "dense.pt")
    first.train(2)
    first.rows.drain()

    second = Job(new_rows(client, prefix="run."))
    with pytest.raises(dcp.CheckpointException, match=r"no ShardedTensor.*rows\.restore"):
        dcp.load({"tables": tables_of(second)}, checkpoint_id=tmp_path / "save")
    second.rows.restore(tmp_path / "save")
    dcp.load({"tables": (tables := tables_of(second))}, checkpoint_id=tmp_path / "save")
    second.model.load_state_dict(torch.load(tmp_path / "dense.pt") | tables)
    assert_close(second.weights(), expected)
    second.train(2)
