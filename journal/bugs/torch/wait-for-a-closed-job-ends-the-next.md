# A save's wait for a closed job can end the next one

**Found by** a model that tested the latest fixes of saves.

**How it shows.** A host closes undrained and saves while its regrouped peer waits for it, or beside a frozen host or an idle job. The save takes the whole timeout, and the peer gets `HostMissing`. 0.3 did not wait.

**Cause.** [The wait](save-after-an-undrained-close.md) is for the holders of any job, since shards do not say whose they are.

**Tried.** The wait was [narrowed once](wait-for-a-closed-job-held-up-others.md). It was kept, because without it such a save silently lacks gradients in plain use. An exact wait needs a change of protocol.

**Test.** `save_before_rejoining_ends_the_new_term.py` and `save_waits_for_a_frozen_host_of_an_earlier_job.py` in `tests/known_issues/cases`, expected to fail.

Since replaced by [one gate for saves and copies](../../design/one-gate-for-saves.md), which closes what was open here. Its tests replace those above.
