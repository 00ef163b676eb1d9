# `export_to` a model with the other Adagrad failed half-way

**Found by** a model that tested TorchRec.

**How it showed.** With a sum for each row on one side and for each weight on the other, it overwrote some weights and then raised PyTorch's error about sizes.

**Cause.** Both rules give their state the same key, and only the key was checked. Each table was also written before the next was checked.

**Fix.** The state's shape is checked too, and all tables are checked before any is written.

**Cost.** None.

**Test.** `test_the_other_kind_of_adagrad_is_refused_before_any_weight_changes`, in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
