# The operator's repeat of a retention was confirmed and not recorded

**Found by** a model that followed a tester's lead.

**How it showed.** The operator named the limits that a worker had set, which makes them the operator's. The call returned, and a worker could still end them. This happened while etcd was down, and always with `table_many`.

**The cause.** Two short cuts confirm a table as it stands: the coordinator's without its store, and the listing. Neither asked whose token it was.

**The fix.** The first plans the call with the caller's own rights. An operator's listing leaves out tables with workers' limits, so that those take the ordinary call.

**What it cost.** The operator's first such call is unavailable while etcd is down. An operator's `table_many` or resume opens each such table by calls of its own.

**The tests.** `test_the_operators_repeat_is_not_confirmed_while_it_cannot_be_stored` and `test_nor_if_the_operator_has_repeated_it_for_many_tables` in `tests/cluster/test_who_removes_rows.py`, both seen failing without the fix.
