"""Adam's `step` comes out one too high for many rows, so a table that is exported and imported trains on differently.

One client trains an Adam table that has a retention (here a `ttl` of a week, under which nothing expires). `read_rows`
and `export_parts` then give a `step` that is one more than the row has taken. An import turns that number into the
row's bias corrections, so its next steps differ from the original's by a percent or so.

Cause: `StateLayout::split` in crates/admin/src/state.rs takes the first count whose corrections are not below the
row's. Merged updates (`add_held_moments` in crates/rows/src/local_steps.rs) work the corrections out by a power, which is
often one last place above what single steps give. So the search lands on the next count, and not on the nearest.
Right: `step` is the number of steps that the row has taken. `--control` leaves the retention out.
"""

import numpy as np
from _rig import CONTROL, run
from harness import Cluster

import embank


def trial(folder, cache=None, retention=None if CONTROL else embank.Retention(ttl=7 * 86400)):
    draw, ids, taken = np.random.default_rng(1), np.arange(2000), np.zeros(2000)
    with (
        Cluster(folder, servers=2, shards=2) as cluster,
        embank.connect(cluster.address, cache=cache) as client,
    ):
        table = client.table("ads", 8, optimizer=embank.Adam(lr=0.01), retention=retention)
        for _ in range(200):
            batch = np.unique((2000 * draw.random(100) ** 3).astype(np.int64))
            table.lookup(batch)
            table.update(batch, draw.normal(1, 0.3, (len(batch), 8)).astype(np.float32))
            taken[batch] += 1
        table.flush()
        assert (table.read(ids)[1] == taken).all(), "the versions count the steps"
        weights, state = client.read_rows("ads", ids)
        client.export_parts("ads", str(folder / "parts"))
        client.import_table("copy", str(folder / "parts"))
        moves = []
        with embank.connect(cluster.address, cache=embank.CacheConfig(bytes=0, wire="f32")) as other:
            for each in map(other.table, ["ads", "copy"]):
                each.update(ids, np.ones((2000, 8), np.float32))
                each.flush()
                moves.append((each.read(ids)[0] - weights).mean(1))
    wrong, apart = np.count_nonzero(state["step"] != taken), np.abs(moves[1] / moves[0] - 1)
    return not wrong and apart.max() < 1e-3, (
        f"{wrong} of {np.count_nonzero(taken)} rows have a wrong `step`; after an export and an import, "
        f"the next step of {np.count_nonzero(apart > 1e-3)} rows differs, by up to {apart.max():.1%}"
    )


if __name__ == "__main__":
    run(trial)
