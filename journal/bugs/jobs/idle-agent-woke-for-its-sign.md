# An idle agent woke five times a second to look at its sign

**Found by** CI, in which `test_an_idle_agent_sleeps` counted 48 context switches in 3 s against a limit of 45.

**How it showed.** With four lanes, as on a host of 16 cores, the count was usually 40 or 41, where 0.3 had 19 to 22. A few preemptions did the rest.
On fewer cores an agent has fewer lanes, so the test had more room there.

| Thread | Switches in 3 s in 0.3 | Before the fix | After it |
|---|---|---|---|
| `embank-sign` | | 15 | 2 |
| `embank-router` | 6 | 9 or 10 | 10 or 11 |
| Each lane | 3 or 4 | 4 | 3 or 4 |

**Cause.** The thread that lowers the [sign](../torch/skip-ahead-overtakes-the-old-agent.md) looked at it every 200 ms, even when it was down.

**Fix.** The thread sleeps until the sign is raised. The count is now 24 to 27.

**Cost.** After a lone step the sign stays up for 400 ms, and not for 200 to 400.

**Test.** `tests/jobs/test_sharing.py`: `test_an_agent_watches_its_sign_only_while_that_is_up`. The first test is unchanged.
