# A planted bug of leases was caught only by luck

**Found by** a run of all tests.

**How it showed.** `a_new_primary_that_does_not_wait_out_its_grant_is_caught` failed once quiet shards got more heartbeats: none of its 2,000 seeds showed a lost step under the planted bug.

**Cause.** Random faults show that bug in under one seed of a thousand, and any change of the messages draws the seeds anew. The search had been moved once before.

**Fix.** The test stages the fault: a worker stays with a primary that is replaced while its lease runs. Four of ten seeds show a lost step, and each must pass without the planted bug.

**What the old search also showed.** `undeclared` seed 2015 fails without the planted bug, as "the cluster does not come to rest". It copies at 1 kB a second, and its drain ends 0.3 s too late for the limit of 120 s, while training goes on. The move began 32 s after the last fault and took 85 s. The move had waited for a rebuild to the drained server, and both were copies at that rate. [The limit now follows the bytes](../../design/final-campaigns.md#false-alarms-that-were-mended).
