# Joining a job waited for the store of saves, on every rank

**Found by** a model that tested [the fix that added this read](logs-misdated-a-higher-terms-save.md).

**How it showed.** In a lower term than the folder's, `Client.job` blocked for 30 s on a rank that could not reach the store, and its peer got `HostMissing`.

**Cause.** Every rank that had resumed read the folder, with no limit but the store's own.

**Fix.** Only the resume's first rank reads, in a thread. It waits for 3 s or a quarter of `host_timeout`, whichever is less, and ignores a later answer.

**Cost.** With a slower store only the resume's tokens count. If a higher term saved between that and the join, this host gets `Conflict` until it resumes again.

**Test.** The last two tests of `tests/pytorch/test_order_of_savers.py`.
