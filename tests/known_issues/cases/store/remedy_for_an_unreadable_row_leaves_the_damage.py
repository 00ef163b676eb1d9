"""After the runbook's remedy for an unreadable row, all looks healthy, and the next restart loses the whole shard.

Symptom: one server, as under `embank.local(path)`, has two tables and more rows than `--memory`. Four bytes of a cold row
go bad. The operator does as told: does not restart, drops that table, and restores it from a checkpoint. Every row then
reads correctly, and the status has no warning. After a clean stop and start the shard is `lost`, with the other table,
which was never damaged. The window lasts until the scrub comes by, a day or more. `--control` lets it come by first.

Cause: a failed read of a cold row only sets a flag (`Shard::take_fetched`, crates/shard/src/tier/fetching.rs, and
`RowStore::walk_disk`). Only the scrub calls `Saver::repair`. So the extent that is known to be damaged stays in the
manifest for as long as it has any live row of another table, and a restart rejects it for the dropped table's bytes.

Right: once no row needs the damaged bytes, their file is written anew, or a restart does not mind them.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from _rig import CONTROL, NO_CACHE, Cluster, counting_table, embank, fill, np, run, time, within

ROWS, BATCH = 300_000, 10_000


def check(folder):
    flags = ["--memory", "32MiB", *(["--scrub-period", 3] if CONTROL else [])]
    with Cluster(folder, servers=1, shards=1, server_flags=flags) as cluster:
        server, url = cluster.servers[0], str(folder / "checkpoints")
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            ads, users = counting_table(client, "ads", 64), counting_table(client, "users", 64)
            for first in range(0, ROWS, BATCH):
                fill(ads, BATCH, first)
                users.update(np.arange(first, first + BATCH), np.full((BATCH, 64), -2, np.float32))
                users.flush()
            client.checkpoint(url, progress=False)

        extent = sorted(server.data.glob("shard-0/extent-*"))[1]
        contents, (ones, twos) = extent.read_bytes(), (np.full(64, it, np.float32).tobytes() for it in (1, 2))
        assert twos in contents, "the extent has rows of only one table"
        place = next(
            at for at in range(8192, len(contents), 4096) if contents.count(ones, at - 8192, at + 8192) >= 55
        )
        with extent.open("r+b") as file:
            file.seek(place)
            file.write(b"????")
        with (
            embank.connect(cluster.address, cache=NO_CACHE, timeout=10) as client,
            contextlib.suppress(embank.Unavailable),
        ):
            client.table("ads").read(np.arange(ROWS // 3))
        assert "a row cannot be read" in server.log.read_text(), "the damage hit no cold row"

        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            client.drop_table("ads")
            client.restore(url, tables=["ads"], progress=False)
            assert (client.table("ads").read(np.arange(ROWS))[0] == 1).all()
            assert (client.table("users").read(np.arange(ROWS))[0] == 2).all()
        within(20, lambda: not extent.exists())
        cluster.wait_until_redundant()

        server.stop()
        server.start()
        time.sleep(1)
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=25) as client:
            try:
                is_right = (client.table("users").read(np.arange(ROWS))[0] == 2).all()
            except embank.Unavailable:
                return (
                    False,
                    f"after the drop, the restore and a clean restart the shard is {cluster.status()['shards'][0]['state']}",
                )
    return (
        is_right,
        f"after the restart the shard serves, and the other table's rows are {'right' if is_right else 'wrong'}",
    )


run(check)
