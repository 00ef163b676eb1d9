# The test of a slow disk in `top` counted any number of quick steps

**Found by** a run of CI on an overloaded machine.

**How it showed.** `top` named the right server, with 172 ms where the test wants over 200.

**Cause.** The test. A screen shows means, from figures that were last reported before it began. The job ran freely until the disk was slowed, so the mean could include dozens of quick steps, and was right to. With a wait of 0 to 1.9 s before the fault, 6 of 16 runs gave under 200 ms.

**Fix.** The hosts wait after their third step until the disk is slow. The first screen still begins with the fault, and the limits are the same. With the same waits, 16 runs gave 436 to 714 ms.

**Test.** `test_a_server_with_a_slow_disk_is_named_and_not_its_partners` in `tests/operations/test_whom_a_job_waits_for.py`.
