"""If a host dies and the shards that the survivor waits for fail over, `HostMissing` never comes.

That is what the loss of a machine with both a trainer and a server does to a small cluster. The survivor waits out its
whole `timeout`, each time, and gets a plain `Unavailable`. One awaited shard that has kept its primary is enough to hide it.

Cause: `Absences::gone` in crates/replica/src/rounds/absences.rs knows only the hosts that have sent this very primary a
part, so to a new primary a dead host looks like one that has not started.

Right: `HostMissing` comes, well before the timeout of 30 s.
"""

from _rig import CONTROL, cluster, judge, outlive_a_host


def check() -> tuple[bool, str]:
    with cluster(shards=1) as running:
        return outlive_a_host(
            running, forks=False, then=(lambda: None) if CONTROL else running.holders(0)[0].kill
        )


if __name__ == "__main__":
    judge(check)
