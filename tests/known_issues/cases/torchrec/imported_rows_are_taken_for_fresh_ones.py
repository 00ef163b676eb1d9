"""A fresh run trains on rows that TorchRec had trained and an earlier program had imported, with no warning.

One program restores a checkpoint of plain TorchRec, as to evaluate it. The next one loads nothing, and is
meant to start afresh. It starts from the trained rows, and changes them. A student that is sharded beside an
imported teacher of the same class does so too, and a run whose `init_fn` has new pretrained vectors gets the
old ones.

Cause: `Rows._warn_of_trained_rows` (python/embank/torchrec/_rows.py) looks only at a moment's `updates`, which
an import leaves at 0. `convert` compares the rows instead.
Right: the warning, an error, or fresh rows.
"""

import warnings

from _rig import CONTROL, Job, Rows, dcp, distance, is_large, load, main, on_ranks


def earlier(client, folder):
    (plain := Job()).train(1, 30)
    dcp.save({"model": plain.model}, checkpoint_id=folder / "plain")
    job = Job(Rows(client, is_large))
    job.rows.restore(folder / "plain")
    load({"model": job.model}, folder / "plain")
    job.train(2, 1 if CONTROL else 0)
    return job.weights()


def later(client, _folder):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        first = (job := Job(Rows(client, is_large))).weights()
        job.train(3)
    return first, [
        str(it.message) for it in caught if it.category is RuntimeWarning and "users" in str(it.message)
    ]


def check(cluster, folder):
    [trained], [(first, told)] = on_ranks(1, earlier, cluster, folder), on_ranks(1, later, cluster, folder)
    has_them = distance({key: it for key, it in trained.items() if "users" in key}, first) == 0
    return (
        has_them and not told,
        f"it starts from {'the trained' if has_them else 'fresh'} rows, with {len(told)} warnings",
    )


main(check)
