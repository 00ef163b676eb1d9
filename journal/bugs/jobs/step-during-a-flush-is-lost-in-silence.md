# A step beside another thread's flush was lost in silence when the agent died

**How it showed.** One thread flushed while another took a step. The agent was then killed, and `close()` returned without an error, though the step was never applied.

**The cause.** A trainer keeps its own count of the updates in doubt, for the case that its agent dies. A flush that returned set that count to zero, with the steps that came after it had begun.

**The fix.** The trainer keeps two totals that only rise: accepted, and settled. An answer settles at most what had been accepted before its call was sent.
A step that is under way while another thread finds the agent gone now reports its own updates as of unknown outcome too.

**The test.** `test_a_step_that_is_taken_during_a_flush_is_reported_if_the_agent_dies` in `tests/jobs/test_silent_agent.py`.
