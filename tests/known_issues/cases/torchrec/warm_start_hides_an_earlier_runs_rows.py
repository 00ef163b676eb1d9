"""A run that loads only its dense weights trains on an earlier experiment's rows, without the warning.

It uses the usual way to load part of a model: `model.load_state_dict(model.state_dict() | pretrained)`. No
rows are loaded, and under TorchRec its tables would be fresh. `if_exists="warn"` says nothing.

Cause: `Entries.load` (python/embank/torchrec/_entries.py) sets `was_loaded` even for the model's own live
entry, which names no saved rows.
Right: the warning, an error, or fresh rows.
"""

import warnings

from _rig import CONTROL, TABLES, Head, Job, Rows, distance, is_large, main, on_ranks


def earlier(client, _folder):
    (job := Job(Rows(client, is_large))).train(1, 30)
    return job.weights()


def later(client, _folder):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        job = Job(Rows(client, is_large))
        if not CONTROL:
            job.model.load_state_dict(job.model.state_dict() | Head(TABLES).state_dict(prefix="head."))
        first = job.weights()
        job.train(2)
    return first, [
        str(it.message) for it in caught if it.category is RuntimeWarning and "users" in str(it.message)
    ]


def check(cluster, folder):
    [trained], [(first, told)] = on_ranks(1, earlier, cluster, folder), on_ranks(1, later, cluster, folder)
    has_them = distance({key: it for key, it in trained.items() if "users" in key}, first) == 0
    return (
        has_them and not told,
        f"it starts from {'the earlier' if has_them else 'fresh'} rows, with {len(told)} warnings",
    )


main(check)
