# A new optimizer kept the rows' state

Found by an independent tester of the clients. It is partly fixed.

**How it showed.** A cross-validation loaded the first weights and made a new optimizer for each fold. Four equal folds ended with a loss of 1.60 each in PyTorch, and with 1.60, 3.31, 3.42 and 3.48 here. There was no error.

**The cause.** The state of Adagrad or Adam belongs to the table. Neither a load nor a new `Optimizer` touches it.

**The fix.** A process notes that it has stepped a table and then loaded other rows into it. The first step of a new `Optimizer` on that table raises `RowsMismatch` before any weight moves, and names the ways to start afresh or to go on
(`refuse_old_state` in `python/embank/torch/_optimizer_state.py`). An optimizer is not new if it has loaded a state, which has a check of its own, or if its `dense` has stepped in an earlier one. The ranks agree on the facts when they make it.

**What it cost.** Code that loads the best model and trains on with a new optimizer must now say which state it wants. Making an `Optimizer` on several ranks takes one more collective.

**What stays open.** A new optimizer with no such load, as for a second stage of training, and one in another process than the one that trained. So does a new dense optimizer beside the same `embank.torch.Optimizer`.
Resetting the state would be wrong, and so would refusing: a restarted job, a worker that was shut out, and one that joins others all make a new optimizer and must go on with the rows' state.
Their calls are the very ones of a second stage, so only a new option could tell them apart. The servers also have no request that resets a row's state.

**The tests.** `tests/pytorch/test_new_optimizers.py`. The last is expected to fail.
