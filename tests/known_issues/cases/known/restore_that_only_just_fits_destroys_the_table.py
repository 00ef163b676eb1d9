"""With no fault, a restore whose rows nearly fill a server passes the check of room, then fails with the live rows gone.

Symptom: a server with `--min-in-memory 1` has a small live table. Checkpoints of growing sizes are restored over it. One
that fits is restored and one that is far too large is refused, but one in between ends with `Full` and a closed table.
Repeating it, as the error advises, fails again. `--control` uses only sizes that are far from the limit.

Cause: `check_room` (crates/admin/src/room.rs) is an estimate in the caller that leaves out the chunks which a growing
table takes ahead. Nothing is reserved on the servers before `Restore::run` removes the live rows.

Right: each restore either succeeds, or leaves the live table as it was.
"""

from _rig import *


def check(folder):
    flags = ["--memory", "60MB", "--min-in-memory", 1]
    with (
        Cluster(folder / "large", 1, 3) as large,
        Cluster(folder / "small", 1, 3, server_flags=flags) as small,
    ):
        budget = wait_until(lambda: small.status()["servers"][0]["usage"], "a report")["memory_budget_bytes"]
        done_rows, seen = 0, []
        for share in (0.5, 1.5) if CONTROL else (0.85, 0.9, 0.93, 0.96, 0.98, 1.0, 1.5):
            rows, url = int(share * budget / 316), folder / "checkpoints"
            with embank.connect(large.address, cache=NO_CACHE) as client:
                add(counters(client, dim=64), range(done_rows, rows))
                done_rows = rows
            large.run("checkpoint", url)
            with embank.connect(small.address, cache=NO_CACHE) as client:
                for _ in range(2):
                    add(counters(client, dim=64), range(1000))
            done = run_embank("restore", small.address, url, "--overwrite")
            found = values_of(small.address, "ads", 1000, patience_s=30)
            if found != ([2.0] if done.returncode else [1.0]):
                again = run_embank("restore", small.address, url, "--overwrite").returncode
                return False, (
                    f"after {seen}, the restore of {rows} rows said {last_line(done.stderr)[-110:]!r}, a repeat "
                    f"had status {again}, and the live table gave {found}"
                )
            seen.append(f"{rows} {'refused' if done.returncode else 'restored'}")
            with embank.connect(small.address) as client:
                client.drop_table("ads")
            time.sleep(2)
        return True, f"{seen}"


run(check)
