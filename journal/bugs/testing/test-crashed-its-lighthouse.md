# A test crashed its own lighthouse

**Who found it.** CI, in one run of `test_a_job_outlives_a_lighthouse_whose_successor_repeats_its_quorums`.

**How it showed.** The test's process died of `SIGSEGV`. The kernel's log put the fault in glibc's `getenv`, on a thread of torchft's lighthouse.

**The cause.** The test started a lighthouse in its own process, and then added `GLOO_SOCKET_IFNAME` to the environment, which may move it. The lighthouse reads
`TZ` to date its first line of log. A trace showed the two calls 57 microseconds apart. The crash itself did not repeat, in 24 runs or in a script aimed at it.

**The fix.** `tests/conftest.py` sets the variable before any thread starts. The same trace now shows no change of the environment after the lighthouse starts.
The test's calls and assertions are unchanged.
