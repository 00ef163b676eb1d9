# A cluster and a copy of its folder shared agents

**How it showed.** Found by an independent tester of the core. A stopped `embank.local` folder was copied, as for a sweep, and the same job of two trainers ran on both, on one machine.
Every call returned. One cluster had the acknowledged updates of both trials, and the other none.

**The cause.** Trainers find their agent by the cluster's id, the job's name and the host's number. A copy has the same id, and the agent never compared a later trainer's address with the first's.

**The fix.** If a later trainer names none of the first one's coordinators, the agent asks its coordinators for the routes. They must share a server with those of the first's, as they were at the start or are now.
Otherwise `client.job` raises `ValueError`, and says to give the jobs different names. The servers' addresses cannot be part of the agent's name, since they change.

**What it cost.** A trainer that spells all coordinators differently from the first needs one of them to answer when it declares the job. Others pay nothing.

**The test.** `test_a_trainer_of_a_copied_cluster_does_not_join_the_originals_agent` in `tests/jobs/test_declaring.py`.
