# `client.job` raised a `KeyboardInterrupt` that nobody had sent

**How it showed.** With the coordinators away, the first trainer of a host got `Unavailable`, and the second `KeyboardInterrupt`.

**The cause.** The agent held a lock while it asked the cluster for the first trainer. The second waited for that lock beyond its own timeout, and cancelled its hello.
To the agent a cancellation is an interruption, and the trainer passed that answer on as it came.

**The fix.** Only the trainer knows why it cancelled, so it turns every such answer into `Unavailable` unless a signal was the cause. The agent holds no lock while it asks
the cluster, so each trainer waits for its own timeout. A trainer that has given up is not registered, and can try again.

**The cost.** Trainers that come at the same moment each ask a coordinator for the routes.

**The test.** `test_trainers_whose_agent_cannot_reach_the_cluster_time_out_and_can_try_again` in `tests/jobs/test_silent_agent.py`.
