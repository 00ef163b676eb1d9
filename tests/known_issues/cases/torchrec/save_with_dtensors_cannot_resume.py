"""With `ShardingEnv(output_dtensor=True)`, `embank.torch.save` confirms saves that `resume` cannot load.

TorchRec keeps two tables, sharded by rows, under SGD. The save succeeds. Its resume raises `AttributeError:
'Tensor' object has no attribute 'local_shards'`. Under row-wise Adagrad the save itself raises `IndexError`,
and with table-wise shards it raises `UnpicklingError` or hangs. `rows.save` with `dcp.save` works.

Cause: `_shards_in` and `_shard_like` (python/embank/torch/_sharded.py) know TorchRec's `ShardedTensor` only.
They take its `DTensor`, whose parts are in a `LocalShardsWrapper` with offsets of their own, for FSDP2's.
Right: the resume gives the saved weights, or the save is refused with a clear error.
"""

from _rig import CONTROL, Job, brief, dist, distance, embank, main, new_rows, on_ranks, placing
from torchrec.distributed import ShardingEnv
from torchrec.distributed.sharding_plan import row_wise


def work(client, folder):
    env = ShardingEnv(2, dist.get_rank(), dist.group.WORLD, output_dtensor=not CONTROL)
    job = Job(new_rows(client), env=env, replan=placing(hours=row_wise(), days=row_wise()))
    job.train(1)
    saved = job.weights()
    try:
        embank.torch.save(folder / "save", job.state)
    except (TypeError, ValueError, embank.torch.WeightError) as error:
        assert not CONTROL
        return False, f"the save is refused: {brief(error)}"
    job.train(2)
    try:
        embank.torch.resume(folder / "save", job.state, tables="roll back")
    except Exception as error:
        return True, f"the save succeeded, and its resume raises {brief(error)}"
    return (
        apart := distance(saved, job.weights())
    ) > 0, f"the resumed weights are {apart} from the saved ones"


main(lambda cluster, folder: on_ranks(2, work, cluster, folder)[0])
