# A trainer loses its updates with another container's agent (open)

**Found by** a review of 0.5, among its known issues.

**How it shows.** One host is declared across two containers of a pod. The trainer that started the agent is killed, and the agent ends with that container. The other trainer gets `UpdatesLost` for its unacknowledged updates.

**Cause.** The kernel ends every process of a PID namespace with its first one, and no process can leave that namespace.

**What was tried.** We had the agent refuse a trainer of another PID namespace when it declares the job, which is before any harm. That worked, in ten lines. But sharing across PID namespaces is something that users were given on purpose, with four tests, and it loses nothing unless that one trainer is killed. So the refusal would have broken working programs to prevent a loss that is already reported, and we took it back.

For the others to survive, each trainer would have to keep its unacknowledged gradients and replay them to a new agent. The old agent has summed those with the dead trainer's, and may have sent the sums, so the new one could not tell what to send again without a receipt for each trainer and row. The other way out is an agent in a container of its own, which would be a feature.

**Test.** `test_an_agent_outlives_the_container_of_a_killed_trainer_that_started_it` in `tests/jobs/test_declaring.py` is expected to fail.
