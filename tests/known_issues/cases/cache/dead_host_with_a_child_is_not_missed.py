"""A host that is killed brings no `HostMissing` while a child that it has forked lives on, such as a loader's worker.

The survivor waits out its whole `timeout`, and gets a plain `Unavailable` whose advice is to repeat the call. A loop
that regroups on `HostMissing`, as in losing-hosts.md, never does. It concerns hosts of one trainer, with no `host_timeout`.

Cause: the child inherits the cache's sockets, which `embank_link::connect` has opened for `Task::run` in
crates/client/src/host/connection.rs, and nothing closes them there. `Absences::gone` in
crates/replica/src/rounds/absences.rs goes only by the end of a connection.

Right: `HostMissing` comes, well before the timeout of 30 s.
"""

from _rig import CONTROL, cluster, judge, outlive_a_host


def check() -> tuple[bool, str]:
    with cluster() as running:
        return outlive_a_host(running, forks=not CONTROL)


if __name__ == "__main__":
    judge(check)
