# A moment followed a later one, and rounded rows kept theirs

**Found by** a model that tested loads and resets.

**How it showed.** `before.follows(after)` held across a deletion or reset. Imports as `f32` and as `int16` had equal moments.

**Cause.** Only updates put moments in order. An import named its rows before they were rounded.

**Fix.** A moment also has a count that deletions and resets raise. An import's rounding changes the name. A restore with another `storage` still keeps the saved moment, or the model that was saved with those rows would no longer load.

**Cost.** A field in manifests and headers, and a fifth part in the text of such a moment, which 0.3 cannot parse.

**Test.** The last two tests of `tests/checkpoints/test_moments.py`.
