# One process rolled back to other bits

**Found by** a review of 0.5.

**How it showed.** With `int16` rows, or with three lookups of a table in a step, the resumed run differed from the one that had saved and gone on.

**Cause.** Only a job of several hosts forgot its cache and its guesses at a save. A lone trainer kept copies that it had stepped itself, unrounded. It also kept gathering its tables in one autograd node, which adds up in another order than a first step's.

**Fix.** After a full save, a load or a restore, every model forgets its guesses, by a count in its modules. A lone trainer also empties its cache at a full save. The conditions on several hosts are gone.

**Cost.** A lone trainer reads its cached rows again after a full save, and takes one step in which each module asks alone.

**Test.** `test_one_process_rolls_back_to_the_same_bits` in `tests/pytorch/test_repeatable.py`.
