"""A second trial on a table that was set back to its first values trains much worse than the first did.

A job of two hosts trains a table with the default settings. Its rows are then set back, and `reset_state` renews their
optimizer state, which is what `load_state_dict()` and a new optimizer do between trials, folds or stages. The same
200 batches now cost about 3% more log loss than on the new table, where the aim for leases is 0.05%. Nothing warns.
The rows take the large steps of young rows again, but keep the long leases that they had earned as mature ones.

Cause: a reset (`Shard::fence`, crates/shard/src/writers/generations.rs) renews the optimizer's floats, but not the
`RowUsage::past` in a row's header, from which `Calendar` (crates/shard/src/apply/lease.rs) works out how far one
occurrence moves the row.
Right: the second trial's loss is that of the first, give or take a few times the aim.
"""

from _rig import CLICK_ROWS, CONTROL, cluster, judge, train_clicks


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    with cluster(shards=1) as running, embank.connect(running.address) as client:
        table = client.table("ads", 4, init=embank.Zeros())
        first = train_clicks(running.address, "ads", "first", 200)
        train_clicks(running.address, "ads", "longer", 3000)
        if CONTROL:
            client.drop_table("ads")
            client.table("ads", 4, init=embank.Zeros())
        else:
            table.overwrite(np.arange(CLICK_ROWS), np.zeros((CLICK_ROWS, 4), np.float32))
            table.reset_state()
        second = train_clicks(running.address, "ads", "second", 200)
    return (
        second / first < 1.003,
        f"log loss {first:.4f} in the first trial, {second:.4f} in the second: {second / first - 1:+.2%}",
    )


judge(check)
