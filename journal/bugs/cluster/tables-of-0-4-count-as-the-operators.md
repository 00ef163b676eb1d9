# After the upgrade from 0.4, a job could not raise its own table's limits

**Found by** a review of 0.5.

**How it showed.** A job with the workers' token got `Denied`, which blamed a release before 0.4.

**Cause.** 0.4 did not store a `false`, so its workers' tables look exactly like those of 0.3, whose owner is unknown.

**Fix.** None is possible for the right: to take them for the workers' would let a worker lift the operator's limit on a table of 0.3. The message, the changelog and the security page now name 0.4 too. The operator's token changes such a limit.

**Test.** None, since only words changed.
