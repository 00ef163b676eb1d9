# An announcement that was repeated after a timeout counted twice

**Found by** a review of 0.5.

**How it showed.** An agent was paused beyond the timeout, and the trainer repeated its `prefetch`. A job in windows then elected other hot rows, and ended with other bits.

**Cause.** The agent carried out the abandoned request when it woke.

**Fix.** An announcement goes by the same offer as a step: either the agent or the trainer takes its token. Dropping equal announcements in the cache would also have dropped those of a model that looks the same ids up twice.

**Cost.** Two system calls for each announcement to an agent.

**Test.** `test_an_announcement_that_is_repeated_after_a_timeout_counts_once` in `tests/jobs/test_windows.py`.
