# Trainers in different PID namespaces could not share a cache

**How it showed.** In two containers of one pod, the second trainer got `CannotShare: Success (os error 0)`.

**The cause.** The kernel gives the id of a peer in another namespace as 0, which the library that we asked could not return.

**The fix.** We ask with libc, and still check the user. Each trainer also sends a file that tells of its own end, so the agent notices its death even if a forked child keeps its socket open.

**The test.** `test_a_trainer_in_another_pid_namespace_joins_its_hosts_agent_and_is_missed` in `tests/jobs/test_declaring.py`.

**A fault of that fix.** The kernel ends an agent with the PID namespace of the trainer that started it. When that trainer's container finished first, the others got `UpdatesLost`, even after a drain, although nothing was lost.
`embank.torch` now lets only the ranks of one PID namespace share a cache. For a job that you declare, a drain now tells each trainer that none of its updates is in doubt, so it closes without an error.
The tests are `test_ranks_in_different_containers_...` in `tests/jobs/test_sharing.py` and `test_no_update_is_in_doubt_...` in `tests/jobs/test_silent_agent.py`.

**The same without a drain.** A trainer's close delivers the whole host's updates, but the others had no way to learn that once the agent was gone, so their flush or close raised `UpdatesLost`.
Now, before it answers a close, an agent all of whose updates are acknowledged writes a receipt into each trainer's shared memory, which outlasts it. A trainer whose steps the receipt covers flushes and closes without an error.
Nobody waits for anything new. It costs 2 MiB of the 16 GiB of address space. There is no receipt if the cache has ever lost an update, and none counts after a failed `overwrite`.
The tests are `test_nothing_is_lost_with_the_container_...` in `tests/jobs/test_declaring.py`, and the two with `another_trainers_close` in their names in `tests/jobs/test_silent_agent.py`.

**The others' lookups** still raised `AgentLost`. [That has a file of its own](lookups-end-with-the-agents-container.md), with what stays open.
