# A save after an undrained close lacked a slower peer's gradients

**Found by** a model that tested the fixes of saves.

**How it showed.** Every host left its `with job:` block undrained, one of them later, and the first ones saved. The save was confirmed without the gradients that the slow host held. So was that of a process group of only some hosts, whose drain had failed.

**Cause.** `close` waits for the peers' last step but not for their flush, and a save ignored a closed job. And any group with more ranks than one host's passed for the whole job.

**Fix.** The ranks count which of a job's hosts they are. If those are not all, an ended job raises `JobEnded`. After a close, the save waits until the shards know of no host that may hold gradients, as a load does.

**Open in part,** since [that wait had to be narrowed](wait-for-a-closed-job-held-up-others.md).

**Cost.** A cut that drains has two more collectives. After an undrained close, a peer that is connected but never closes costs up to two timeouts, and one `Unavailable`.

**Test.** `test_it_waits_for_a_peer_to_close_a_job_that_this_host_has_left_undrained` and `test_ranks_save_in_an_ended_job_only_if_they_are_all_its_hosts`, in `tests/pytorch/test_save.py`.

Since replaced by [one gate for saves and copies](../../design/one-gate-for-saves.md), which closes what was open here. Its tests replace those above.
