# An optimizer that was rolled back without its model stepped from a later state

**How it showed.** `state` had an `Optimizer`, but not all the models whose tables it trains. After `resume(tables="roll back")` those tables kept their later Adagrad sums, with no error. In PyTorch the sums go back.
Suspected by the author of [an earlier fix](resume-beside-other-rows.md).

**The cause.** `resume` took every optimizer's state unchecked, as if all its tables were about to be restored.

**The fix.** For a table that `resume` leaves out, the state is checked like one that `load_state_dict` was given: the next step on that table raises `RowsMismatch` on every rank, unless the rows are the saved ones.
So a frozen model may be left out, and a model may have a save of its own that is resumed before or after. Keeping going asks only that the table was trained.
Refusing in `save` would come sooner, but would refuse those uses too.

**What it cost.** Nothing beyond [the fingerprints in the save](optimizer-loaded-after-resume-is-refused.md). A save of an earlier build has none, and is not checked.

**The tests.** `test_an_optimizer_that_was_rolled_back_without_a_model_does_not_step_its_rows` and the three after it in `tests/pytorch/test_resuming.py`.
