# A paused agent made calls outlive their timeout, and was misreported

**How it showed.** With the agent paused, a lookup took 11 s more than `timeout`, and ended the job for good. `stats()`, which every 64th `update` calls, put its trainer out of the job
without a word. And the gradients of a step that the agent never answered were reported twice: as of unknown outcome, and by `close` as refused.

**The cause.** Every call waited for the answer to its cancellation, and then dropped its connection, which the agent takes for the trainer's death.
The buffer of the open step did not know that the error had counted its gradients.

**The fix.** A call now gives up 1.5 s after its timeout, and keeps its connection. No later call is sent until the late answer has come, so calls keep their order, and
a loss that such an answer tells of is reported by the next step, flush or close. A step that has reported its gradients counts as having taken them.

A step that has been sent, and a close, still wait 11 s more and then end the job. Only the agent knows whether it accepted the step, and an error must mean that it did not.

**The test.** `tests/jobs/test_silent_agent.py`. One of its tests shows that a lookup which was served too late, and is made again, changes no bit of a synchronous job.
