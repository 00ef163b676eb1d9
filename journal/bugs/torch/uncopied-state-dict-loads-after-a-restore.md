# A state dict that was not copied loaded after a restore

**How it showed.** `state = model.state_dict()`, a checkpoint, more training, a restore, and `load_state_dict(state)`. It raised nothing, and the model had the latest dense weights beside the restored rows.
Suspected by an independent tester of the PyTorch layer. It held for small and large tables, and for `restore_tables` too.

**The cause.** Such a dict's dense weights follow the model. That was noticed only by its rows differing from the table's, and a restore makes them equal again.

**The fix.** A load raises `RowsMismatch` before it changes anything if the dict has the very rows or fingerprint that `state_dict()` gave out, the model has moved on since, the table was restored after that,
and the dict shares memory with a dense weight that trains (`_uncopied.py`). A dict that was filled in place, as by `torch.distributed.checkpoint`, still loads.

**What it cost.** Each step notes the id of each table, with no request.

**Still open.** A second tester found that the fix also refuses such a dict if its dense weights have `requires_grad` but never moved. Only a copy could tell: `_version` misses an optimizer that writes through `.data`, which would bring the silent bug back.
That was not built. The last test in `tests/pytorch/test_resuming_parts.py` is expected to fail.

**The tests.** `test_a_state_dict_that_was_not_copied_does_not_load_after_a_restore` and the two after it in `tests/pytorch/test_resuming.py`.
