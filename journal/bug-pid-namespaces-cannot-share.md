# Trainers in different PID namespaces could not share a cache

**How it showed.** In two containers of one pod, the second trainer got `CannotShare: Success (os error 0)`.

**The cause.** The kernel gives the id of a peer in another namespace as 0, which the library that we asked could not return.

**The fix.** We ask with libc, and still check the user. Each trainer also sends a file that tells of its own end, so the agent notices its death even if a forked child keeps its socket open.

**The test.** `test_a_trainer_in_another_pid_namespace_joins_its_hosts_agent_and_is_missed` in `tests/jobs/test_declaring.py`.

**A fault of that fix.** The kernel ends an agent with the PID namespace of the trainer that started it. When that trainer's container finished first, the others got `UpdatesLost`, even after a drain, although nothing was lost.
`embank.torch` now lets only the ranks of one PID namespace share a cache. For a job that you declare, a drain now tells each trainer that none of its updates is in doubt, so it closes without an error.
The tests are `test_ranks_in_different_containers_...` in `tests/jobs/test_sharing.py` and `test_no_update_is_in_doubt_...` in `tests/jobs/test_silent_agent.py`.

**What stays open.** In a job that you declare and do not drain, the other trainers still lose their agent with that container, and are told so. No process can leave its PID namespace, so the others would have to start
a new agent and hand it what the old one held. That was not tried. The last test in `tests/jobs/test_declaring.py` is expected to fail.
