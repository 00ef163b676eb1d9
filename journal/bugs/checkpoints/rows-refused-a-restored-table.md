# `Rows` refused a table whose restore they had waited for

**Found by** a model that tested [the fix of `convert` beside a restore](convert-beside-a-restore.md). It was a regression: 0.3 passed.

**How it showed.** TorchRec's `Rows` sharded a meta model while its absent table was being restored with another `init` than the module's. They waited, and raised `TableMismatch`, even under `if_exists="keep"`. A moment later the same call only warned.

**Cause.** After `TableExists`, `_create_alone` opened the table with the `init` that was traced from the module, before anything had asked whether the table was a loaded one.

**Fix.** A mismatch with a table that a restore or a plain import has made is left to the checks of a listed table. Those still refuse another width, optimizer or storage, and an `init` that the caller gave.

**Cost.** None.

**Test.** `tests/pytorch/with_torchrec/test_beside_a_restore.py`.
