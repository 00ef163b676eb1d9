# Trainers in different PID namespaces could not share a cache

**How it showed.** In two containers of one pod, the second trainer got `CannotShare: Success (os error 0)`.

**The cause.** The kernel gives the id of a peer in another namespace as 0, which the library that we asked could not return.

**The fix.** We ask with libc, and still check the user. Each trainer also sends a file that tells of its own end, so the agent notices its death even if a forked child keeps its socket open.

**The test.** `test_a_trainer_in_another_pid_namespace_joins_its_hosts_agent_and_is_missed` in `tests/jobs/test_declaring.py`.
