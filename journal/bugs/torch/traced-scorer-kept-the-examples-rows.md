# A traced scorer kept the example's rows

**Found by** a review of 0.5.

**How it showed.** `torch.onnx.export(dynamo=False)` wrote a file that scored every request with the example's rows.

**Cause.** The scorer's lookups did not ask whether they were being traced, as training's do.

**Fix.** They raise `WeightError`, which names `embank.torch.export`.

**Cost.** None.

**Test.** `test_a_scorer_cannot_be_traced` in `tests/pytorch/test_uses.py`.
