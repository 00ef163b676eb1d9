# Ending a job without losing anything in silence

The first tests of jobs on real processes found the training itself right: exact with no slack, and the same bits through failovers. The faults
were at the end of a job, and in the memory limit. `tests/jobs` has a test for each of the former.

## Who decides how long a leaving trainer waits

A trainer that closes first waits for its last step to be complete. We had given that wait one limit for the whole host: half the `timeout` of the
trainer that started the cache. That was wrong in three ways.

| Case | What happened |
|---|---|
| Another trainer of the host is paused, or never comes | The limit covered only other *hosts*. `close()` ran into its timeout and reported 200 of 200 updates in doubt |
| The closing trainer has less time, as after Ctrl-C, which allows 2 s | Its time would run out long before the limit, with all the gradients that the host held |
| All trainers die, and one had never come | The agent would wait its whole 15 minutes for a step that nobody could complete |

The caller is the one who knows its timeout. So a closing trainer now stops waiting after half of its *own*, and an agent whose trainers have all gone
counts the missing ones as gone too.

## Gradients that were never stepped

In a job, `update` only adds to the open step. If the job is closed with such gradients, we could take one more step, drop them, or raise. One more step
would put this trainer out of step with the others. So `close()` raises `UpdatesLost`. If an exception is already ending the `with` block, it only warns,
since that exception is the cause and is what the caller wants to catch.

## The cache's memory

300 tables in a cache of 48 MiB grew the process by 65 MiB. The old cache passed this test with 45, but its rows filled only 17 MiB of the 48.
These are single runs, and repeats differed by 1 or 2 MiB.

| Change | Peak, MiB | Rows kept |
|---|--:|--:|
| None | 65 | 94,000 |
| No huge pages for arrays that will stay under 16 MiB | 56 | 95,000 |
| Also count the push in which a flush sends each row | 47 | 72,000 |
| Also count the 10 MiB that this client takes with its cache off, up to an eighth of `bytes` | 42 | Not recorded |

The second change costs a quarter of the rows. A flush that sent its rows in bounded pieces would win those back. We have not built it.
