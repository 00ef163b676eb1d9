# `resume` paired the dense weights with rows that were not theirs

**How it showed.** Found by an independent tester of the clients, in two ways and without an error.

1. `save`, then `load_state_dict()` of the best model so far, then `resume(tables="keep going")`. The saved dense weights stood beside the loaded rows.
2. A model was inside an object that has a `state_dict` and is no module, such as a trainer. `"roll back"` brought back its dense weights and not its rows.

**The causes.** A table with at least as many updates as the save passed for trained on, and a load counts as updates.
And only the modules in `state` had their tables restored, while every state dict was taken and loaded as if its tables would be.

**The fix.** A fingerprint holds how many updates have set a row, which the shards already counted. Keeping going raises `RowsMismatch` if that has risen, whichever process did it.
A load that changes no row does not count. `save` and `resume` note which modules a state dict asks for their fingerprints, and treat those like the others.

**What it cost.** `TableStats` has a new field in the protocol. Each object but the optimizers is asked for its state dict once more, and the ranks meet once more.
A job that sets rows between its saves and then keeps going needs `accept_current_rows`.
A save of a build with protocol 4 has no such count, and that build kept none. Any load by this build counts as later than such a save. Loads by that build, and a bare `overwrite`, go unnoticed until it is rolled back to.
That stays open, with an expected failure. Nothing says whether a row was set before such a save or after it, so a check would also refuse a job that began with pretrained rows.

**The tests.** Those of `resume` in `tests/pytorch/test_resuming.py`.
