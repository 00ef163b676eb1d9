"""`Moment.follows` is true backwards across a deletion or a reset, and for two imports it names other rows alike.

`before.follows(after)` is true if only `delete` or `reset_state` came between them, although the table was never at
`after` when `before` was taken. And the same matrix imported as `f32` and as `int16` gives equal moments, although
the rows differ.

Cause: `Moment.follows` (python/embank/_moment.py) orders a branch by its count of updates, which deletions and resets
leave alone (`TableMoment::new`, crates/checkpoint/src/moment.rs). An import's moment is the checksum of the rows
before they are rounded (crates/admin/src/import/mod.rs).
Right: no moment follows a later one, and tables with other rows have other moments.
"""

from _rig import CONTROL, cluster, judge


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    wrong, ids, gradients = [], np.arange(100), np.ones((100, 4), np.float32)
    with cluster() as running, embank.connect(running.address) as client:
        table = client.table("ads", 4)

        def train() -> None:
            table.update(ids, gradients)
            table.flush()

        for name, change in {"delete": lambda: table.delete(ids), "reset_state": table.reset_state}.items():
            train()
            [before] = client.moments(["ads"])
            train() if CONTROL else change()
            if before.follows(client.moments(["ads"])[0]):
                wrong.append(f"the moment before a {name} follows the one after it")

        matrix = np.random.default_rng(0).standard_normal((100, 4), np.float32)
        for name, storage in ("a", "f32"), ("b", "f32" if CONTROL else "int16"):
            client.import_table(
                name, matrix, optimizer=embank.Sgd(1.0), init=embank.Zeros(), storage=storage, progress=False
            )
        (a, b), rows = client.moments(["a", "b"]), [client.table(it).read(ids)[0] for it in "ab"]
        if a == b and (rows[0] != rows[1]).any():
            wrong.append(
                f"two imports have equal moments, and rows that differ by {abs(rows[0] - rows[1]).max():.1e}"
            )
    return not wrong, "; ".join(wrong) or "moments are in order, and name their rows"


judge(check)
