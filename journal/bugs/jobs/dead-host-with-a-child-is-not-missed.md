# A dead host was not missed while its forked child lived

**Found by** a model that tested the cache.

**How it showed.** Survivors waited out the timeout, and got a plain `Unavailable`.

**Cause.** The child had copies of the host's sockets, so its connections did not end.

**Fix.** A handler of forks replaces every dialled socket in the child by `/dev/null` (`link/src/forks.rs`).

**Cost.** One `fstat` for each descriptor in a fork. A socket that is still connecting at the fork is inherited as before.

**Test.** `test_a_child_keeps_none_of_its_parents_connections_open_but_all_other_sockets` in `tests/client/test_forks.py`.
