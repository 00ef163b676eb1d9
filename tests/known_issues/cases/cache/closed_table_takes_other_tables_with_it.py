"""One update of a closed table stops all other tables of that client, and their accepted updates are then lost.

A restore of the table `old` is killed, which leaves it closed. A client opens it, and makes one update, which is
accepted at once. From then on no update of the sound table `live` is acknowledged: `live.flush()` raises `Unavailable`
each time, and `close` gives those updates up. A lookup of the closed table that has timed out does the same to all later
lookups of `live`.

Cause: a cache has one stream to each shard for all tables. `Pushes::handle_refusal` in crates/cache/src/stream/pushes.rs
retries a push that gets `Refusal::Closed` for ever, and every later push waits behind it. For reads, `Lookup::serve` in
crates/cache/src/lane/lookups.rs waits for all earlier reads of the shard, and the one that is refused is never cancelled.

Right: calls on `live` work as if `old` did not exist. Those on `old` may wait or raise.
"""

from contextlib import suppress

import numpy as np
from _rig import CONTROL, close_table, cluster, judge

import embank

IDS = np.arange(30)


def check() -> tuple[bool, str]:
    with cluster() as running:
        close_table(running, "old", finish=CONTROL)
        client = embank.connect(running.address, timeout=8)
        live = client.table("live", 4, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        with suppress(embank.Error):
            client.table("old").update(IDS, np.ones((len(IDS), 64), np.float32))
        accepted, errors = 0, []
        try:
            for _ in range(5):
                live.update(IDS, np.full((len(IDS), 4), -1, np.float32))
                accepted += 1
            live.flush()
        except embank.Error as error:
            errors.append(repr(error))
        with suppress(embank.Error):
            client.close()
        with embank.connect(running.address) as other:
            applied = int(other.table("live").read(IDS)[0].min())
    return (
        applied == 5 and not errors,
        f"the sound table has {applied} of {accepted} accepted updates; errors on it: {errors}",
    )


judge(check)
