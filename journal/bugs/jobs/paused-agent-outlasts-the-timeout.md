# A paused agent made calls outlive their timeout, and was misreported

**How it showed.** With the agent paused, a lookup took 11 s more than `timeout`, and ended the job for good. `stats()`, which every 64th `update` calls, put its trainer out of the job
without a word. And the gradients of a step that the agent never answered were reported twice: as of unknown outcome, and by `close` as refused.

**The cause.** Every call waited for the answer to its cancellation, and then dropped its connection, which the agent takes for the trainer's death.
The buffer of the open step did not know that the error had counted its gradients.

**The fix.** A call now gives up 1.5 s after its timeout, and keeps its connection. No later call is sent until the late answer has come, so calls keep their order, and
a loss that such an answer tells of is reported by the next step, flush or close. A step that has reported its gradients counts as having taken them.

A step that raises must not have been accepted, and only the agent could say. So the two now share a token in an `eventfd`. The agent takes it at the moment
at which it accepts the step, and a trainer that gives up takes it back. Whoever gets it has decided. A close that gets no answer reports the updates in doubt.

**The cost.** Two more system calls in each step on a shared cache, and one more open file at each end of a connection. An agent that never wakes up now looks
like a server that never does: calls raise `Unavailable` until the job is closed.

**The test.** `tests/jobs/test_silent_agent.py`. One of its tests shows that a lookup or prefetch which was served too late, and is made again, changes no bit of a synchronous job.
`a_step_that_is_given_up_knows_whether_it_was_accepted` in `crates/client/src/agent/connection.rs` pauses the agent on either side of its decision.
