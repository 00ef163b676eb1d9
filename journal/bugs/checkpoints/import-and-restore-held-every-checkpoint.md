# Imports and restores in turn held every checkpoint

**Found by** a model that tested the fixes for regressions.

**How it showed.** `keep=1` pruned nothing if an import and then a restore came between any two checkpoints.

**Cause.** A regression of `3cc6aebe`: a restore forgot `imported_over`, so the line seemed broken by a drop.

**Fix.** Every table that takes a live one's place carries its line on.

**Cost.** None.

**Test.** `tests/checkpoints/test_holds.py`: `test_imports_and_restores_in_turn_share_one_hold`.
