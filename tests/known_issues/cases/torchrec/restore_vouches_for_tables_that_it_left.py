"""After `rows.restore(folder, strict=False)`, a checkpoint loads over rows that were not restored at all.

A new experiment has a `prefix` of its own, as the guide advises, and starts from an earlier one's checkpoint.
`rows.restore` raises, and names `strict=False`. With that it restores nothing, since no table has its name in
the save. `dcp.load` then gives the model entries that name the saved, trained rows. The tables are fresh, yet
no lookup raises, and trained dense weights go on with untrained rows.

Cause: `go_on_from` (python/embank/torch/_table_checkpoint.py) gives every table of the model the moments of
all tables of the save, so `has_resumed` in `Entries.check` (python/embank/torchrec/_entries.py) passes.
Right: the saved rows, or `RowsMismatch`.
"""

from _rig import CONTROL, Job, Rows, brief, dcp, distance, embank, is_large, load, main, on_ranks


def first(client, folder):
    (job := Job(Rows(client, is_large, prefix="first-"))).train(1)
    job.rows.save(folder / "save")
    dcp.save({"model": job.model}, checkpoint_id=folder / "save")
    return job.weights()


def second(client, folder):
    job = Job(Rows(client, is_large, prefix="second-"))
    try:
        if not CONTROL:
            job.rows.restore(folder / "save", strict=False)
        load({"model": job.model}, folder / "save")
        loaded = job.weights()
        job.train(2)
    except embank.torch.RowsMismatch as error:
        return brief(error)
    return loaded


def check(cluster, folder):
    [saved], [loaded] = on_ranks(1, first, cluster, folder), on_ranks(1, second, cluster, folder)
    if isinstance(loaded, str):
        return False, f"it raises {loaded}"
    return (
        apart := distance(saved, loaded)
    ) > 0, f"it trains on from rows that are {apart:.2f} from the checkpoint's"


main(check)
