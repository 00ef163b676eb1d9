"""Two models of one class, each with new `Rows` on one client, train the same rows with no error or warning.

They are the members of an ensemble, or two towers, or a student and its teacher. Under TorchRec each has its
own tables. `Rows` itself says "Make new ones for each that you shard", and the script does that, without a
`prefix`. Neither table is trained when the first batch comes, so `if_exists="warn"` is silent.

Cause: `Maker.make` (python/embank/torchrec/_creating.py) opens a table that another live model of this client
has. It has nothing like `_earlier_users` (python/embank/torch/_convert.py).
Right: tables of their own, an error, or a warning.
"""

import warnings

from _rig import CONTROL, Job, Rows, batches, brief, embank, is_large, main, on_ranks, torch


def work(client, _folder):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        try:
            jobs = [Job(Rows(client, is_large, prefix=it if CONTROL else "")) for it in ("one-", "other-")]
            for step in range(10):
                for number, job in enumerate(jobs):
                    job.optimizer.zero_grad()
                    job.loss = job.model(next(batches(2 * step + number, 1)))[0]
                sum(it.loss for it in jobs).backward()
                for job in jobs:
                    job.optimizer.step()
        except (ValueError, embank.torch.WeightError, embank.torch.RowsMismatch) as error:
            assert not CONTROL
            return False, f"it raises {brief(error)}"
    told = [it for it in caught if it.category is RuntimeWarning and "users" in str(it.message)]
    for job in jobs:
        job.rows.drain()
    are_one = torch.equal(*(it.weights()["bags.embedding_bags.users.weight"] for it in jobs))
    return (
        are_one and not told,
        f"the models end with {'the same' if are_one else 'different'} rows, and {len(told)} warnings",
    )


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
