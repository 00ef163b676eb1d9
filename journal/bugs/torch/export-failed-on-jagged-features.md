# `export` failed on TorchRec's features

**Found by** a model that tested the fixes of scorers.

**How it showed.** With a `KeyedJaggedTensor` in the example it raised `AttributeError`.

**Cause.** It described the sizes by a copy of the example with lists in place of tensors, which that class refuses.

**Fix.** It names the sizes tensor by tensor.

**Cost.** None. Such a program raises for a batch of one sample.

**Test.** `test_an_export_takes_torchrecs_features_with_any_lengths` in `tests/pytorch/with_torchrec/test_uses_of_moved_tables.py`.
