"""Under torchft's `FIXED_WITH_SPARES`, a host that joins ends one that was training, or itself, and committed updates are refused.

host1 and host2 train with `min_replica_size=2`. host0 starts (as a restarted first host would), heals, and takes seat 0,
so host1 moves to seat 1 and host2 becomes the spare. host1 or host0 dies of `UpdatesLost` ("two hosts of one job have the number
0"), and a step that torchft committed and `step()` accepted is not in the rows. No fault is needed.

Cause (read): python/embank/torch/_members.py, `_join_term`. The term is the quorum's id and the number of participants.
With spares that number is the same before and after the healing, though the seats change, so host1 does not regroup.

Right: all go on, and each committed update is in the rows once. `--control` names the new host host3, so no seat moves.
"""

import time

from _rig import CONTROL, happens, judge, wait_for


def check(stage):
    options = dict(manager=dict(min_replica_size=2, world_size_mode="FIXED_WITH_SPARES"))
    for host in 1, 2:
        stage.start(host, **options)
    wait_for(
        lambda: all(len(stage.commits(it, hosts=2)) > 30 for it in (1, 2)) or stage.errors(),
        "two hosts train",
    )
    assert not stage.errors(), stage.errors()
    stage.start(new := 3 if CONTROL else 0, **options)
    wait_for(lambda: stage.told(new, "step") or stage.errors(), "the new host comes")
    came = time.time()
    goes_on = happens(lambda: len(stage.commits(1, came)) > 60, 30)
    stage.set("stop")
    happens(lambda: all(stage.last(it, "ended") for it in stage.hosts), 20)
    audit, errors = stage.audit(), stage.errors()
    is_right = goes_on and not errors and not any(any(it[1:]) for it in audit.values())
    return is_right, f"trains on: {goes_on}; errors: {errors}; committed, missing and extra updates: {audit}"


if __name__ == "__main__":
    judge(check)
