# `embank.local` stopped while an agent still had steps to deliver

**Found by** a model that tested 0.5.

**How it showed.** `torchrun` got SIGTERM. Both ranks had handed over 151 steps, and most rows in the folder had 96.

**Cause.** The cluster stopped with its last client, just as the agent began to deliver.

**Fix.** A client tells the supervisor of its agents. If it dies without saying goodbye, the supervisor waits up to a minute for those to end.

**Test.** `test_a_local_cluster_waits_for_the_agent_of_trainers_that_have_died` in `tests/client/test_lifetime.py`.

**What its tester found.** The first fix used `os.pidfd_open`, which conda's Python lacks, so the supervisor died in plain use. It now looks at `/proc`.
