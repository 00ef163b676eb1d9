# A drain and a close succeeded after an accepted loss

**Found by** the simulator, and then by a model that tested the known issues.

**How it showed.** Five seconds after `accept-loss`, two hosts drained, closed and exited with 0. 39 of 100 rows were untrained.

**Cause.** Both calls only waited until nothing was unacknowledged, which also holds when the history is over.

**Fix.** A drain asks a coordinator for the history, and fails if the job's is over. A close fails too, unless the trainer has been told, has reopened the table, or has made the restore itself. A host that reaches no coordinator and has nothing to send still cannot know.

**Cost.** One call to a coordinator for each drain, and half a second if none answers.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_a_job_whose_history_is_over_does_not_end_well`, and the simulator's `accepted_loss.rs`, which pins seed 1700000913 of `half-broken`.
