# In an outage `close` waited for `timeout` once for each job

**How it showed.** A client with two jobs and a table of its own took three timeouts to close.

**The cause.** Its caches were closed in turn, each with the whole timeout.

**The fix.** They close side by side, each on a thread, so none uses up the time in which another would have delivered. The caller's thread listens for signals and passes them on.
`Client.flush`, which loses nothing by giving up, gives its caches one timeout between them.

**The cost.** A signal now ends the wait of all caches, where it ended that of one. All of their losses are counted.

**The test.** `test_close_waits_for_one_timeout_in_all_and_counts_every_caches_loss` and the test after it, in `tests/jobs/test_accounting.py`.
