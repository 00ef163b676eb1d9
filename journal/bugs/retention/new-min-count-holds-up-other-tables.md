# A new `min_count` holds up drops and changes of retention of other tables

**How it showed.** Found by the recorded check of the promises, as a regression of `844584de`. While one client set a `min_count`, another's drop or new `ttl` of an unrelated table took 2.7 s, where it had taken 0.02 s.
Beside five such changes 2 s apart it took 10.7 s. With `timeout=2` a healthy cluster answered `Unavailable`. No row was lost or wrong.

**The cause.** A shard reported one revision as in force for all its tables (`catalog_in_force` in `crates/replica/src/service.rs`). It held that back until the latest notice of any table with a `min_count` was over,
and every call that awaits the catalog waited behind it. By the code, restores, imports and `accept-loss` did too, which was not run.

**The fix.** A primary reports the revision as soon as it has applied it, and apart from that the tables whose notice still runs. Only a call that gives a table a `min_count` awaits those, and only its own table's.
The same goes for the wait after a primary has died.

**What it cost.** A report has one more field. It is a set of 64 bits, so two tables with a `min_count` whose ids are a multiple of 64 apart still wait for each other.

**The test.** `test_it_holds_up_no_change_of_another_table` in `tests/client/test_new_min_count.py`.
