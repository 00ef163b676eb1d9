# A new `min_count` holds up drops and changes of retention of other tables

**How it showed.** Found by the recorded check of the promises, as a regression of `844584de`. While one client set a `min_count`, another's drop or new `ttl` of an unrelated table took 2.7 s, where it had taken 0.02 s.
Beside five such changes 2 s apart it took 10.7 s. With `timeout=2` a healthy cluster answered `Unavailable`. No row was lost or wrong.

**The cause.** A shard reports one revision as in force for all its tables (`catalog_in_force` in `crates/replica/src/service.rs`). It holds that back until the latest notice of any table with a `min_count` is over,
and every call that awaits the catalog waits behind it. By the code, restores, imports and `accept-loss` do too, which was not run.

**It is open.** [The fix that brought it](bug-new-min-count-ignored-by-solo-caches.md) stays, since wrong rows were worse than a wait.
Left to try: report the applied revision and the noticed one apart, and have only a call that sets a `min_count` await the second, up to its own revision.

**The test.** `test_it_holds_up_no_change_of_another_table` in `tests/client/test_new_min_count.py` is expected to fail.
