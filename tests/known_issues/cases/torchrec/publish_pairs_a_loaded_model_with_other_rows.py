"""After a `dcp.load` without `rows.restore`, `embank.torch.publish` serves old dense weights with newer rows.

A job saves a checkpoint and trains on. A second program builds the model, loads that checkpoint and publishes
it, so it makes no lookup. A lookup, `rows.save` and `rows.exporting` would all raise `RowsMismatch`. The
version is published in silence: it has the checkpoint's dense weights and small tables, and the rows of
whichever step the cluster is at.

Cause: only `Rows` calls `Entries.check`. `Entries.give` (python/embank/torchrec/_entries.py) hands the banks
to `embank.torch` without it.
Right: `publish` raises `RowsMismatch`, or the version has the checkpoint's rows.
"""

from _rig import CONTROL, Job, Rows, brief, dcp, distance, embank, is_large, load, main, on_ranks, torch


def train(client, folder):
    job = Job(Rows(client, is_large))
    job.train(1)
    job.rows.save(folder / "best")
    dcp.save({"model": job.model}, checkpoint_id=folder / "best")
    saved = job.weights()
    job.train(2, 30)
    return saved


def publish(client, folder):
    from embank.serving import Reader

    job = Job(Rows(client, is_large))
    if CONTROL:
        job.rows.restore(folder / "best")
    try:
        load({"model": job.model}, folder / "best")
        embank.torch.publish(folder / "served", job.model, dtype="f32")
    except embank.torch.RowsMismatch as error:
        return brief(error)
    reader = Reader(folder / "served")
    served = dict(reader.dense())
    for table, height in zip(job.rows.tables, (300, 200)):
        served[f"{table.name}.weight"] = reader.lookup(range(height), table=table.name)
    return {key: torch.tensor(it) for key, it in served.items()}


def check(cluster, folder):
    [saved], [served] = on_ranks(1, train, cluster, folder), on_ranks(1, publish, cluster, folder)
    if isinstance(served, str):
        assert not CONTROL
        return False, f"it raises {served}"
    others = sorted(key for key in saved if not torch.equal(saved[key], served[key]))
    return bool(
        others
    ), f"the version has the checkpoint's weights, but for {others} ({distance(saved, served):.3f} off)"


main(check)
