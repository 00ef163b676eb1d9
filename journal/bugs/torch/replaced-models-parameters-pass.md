# The `parameters()` of a model whose table was replaced passed for the new model's

**How it showed.** A model was converted with `if_exists="replace"`, or after a drop, and the earlier model's `parameters()` were copied into it. If both had taken as many steps, or none,
it got the old dense weights and kept its own rows, with no error. Suspected by an independent tester of converted weights.

**The cause.** [An anchor's tag](writes-to-parameters-go-unseen.md) came from the table's name, which both had.

**The fix.** `convert` counts the tables of that name that this process has converted to, and the tag depends on that count. The ranks take the highest, so that their anchors stay equal.

**What it cost.** One more meeting of the ranks in `convert`. The copy raises even if both models began with the same rows.

**Still open.** Values that another process has saved pass, if its table had the same name and as many steps. The ids of the table and the cluster would tell, but they differ between runs,
and an anchor's value reaches a dense optimizer that takes a norm over all parameters. Two runs would then no longer give the same bits. A hash of the first rows would differ between workers
that have no process group, and their averages would raise. So neither was built.

**The tests.** `test_nor_can_those_of_a_model_whose_table_was_replaced` and the two after it in `tests/pytorch/test_anchor.py`, of which the last is expected to fail,
and `replace_a_table_that_one_rank_has_converted_alone` in `test_under_ddp.py`.
