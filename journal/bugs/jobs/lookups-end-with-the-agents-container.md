# Lookups ended with the container of the trainer that had started the agent

**How it showed.** The trainers of a host were in different containers of one pod. The one that had started the agent closed the job and exited. The others' lookups and reads then raised `AgentLost`,
although they are to go on working when a trainer leaves. It was a known issue, which the developers of [the fix for PID namespaces](pid-namespaces-cannot-share.md) had recorded.

**The cause.** The kernel ends every process of a PID namespace with its first one.

**The fix.** The agent is not needed by then: that close has ended the job, and has left a receipt that all of this trainer's steps are acknowledged.
A trainer that finds its agent gone and has such a receipt now looks up, reads and prefetches through its client's own cache, as it would after closing the job. A step still raises.

**What it cost.** Each such trainer fetches its rows for itself. A test that demanded `AgentLost` of that lookup now demands the right rows of it, and that error of a step.

**The test.** `test_lookups_outlive_the_container_of_the_trainer_that_started_the_agent` in `tests/jobs/test_declaring.py`.

**What stays open.** A container that is killed before its trainer has closed the job takes the agent with the updates that it holds. That is reported, as any death of an agent is.
No process can leave its PID namespace, and any of the containers may be the one that is killed. So those updates could only be saved by a second copy in another, which was not tried.
The agent's rows and sums are in its own memory. A successor would need all trainers' gradients since the oldest update that is not acknowledged, in memory that the others keep, and a record of what each numbered push held, or it would apply some twice.
Starting the agent in another container only moves the case. Serving lookups without it would hide a real loss, and not prevent it.
The last test in `tests/jobs/test_declaring.py` is expected to fail.
