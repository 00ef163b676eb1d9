# A failing trainer gave its peer `HostMissing`

**Found by** a model that tested the cache and jobs.

**How it showed.** In a job of one host, an exception in one trainer's `with` block made 27 of 30 waiting lookups of its peer raise `HostMissing`.

**Cause.** Leaving the rounds was a call before the close. In between, the host seemed to be between two terms.

**Fix.** `Group::depart_at_once` leaves the rounds and ends the job under one lock.

**Cost.** Nothing.

**Test.** `tests/jobs/test_kept_losses.py`: `test_a_trainer_that_fails_lets_its_peers_waiting_lookup_return`.
