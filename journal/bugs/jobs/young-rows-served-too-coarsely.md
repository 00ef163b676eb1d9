# Under `compact`, a lookup gave some young rows three times the promised error

**How it showed.** Found by an independent tester of the cache: under Adam some young rows were served 18 to 21% off, where [the guarantees](../../../docs/reference/guarantees.md) say about 9%.
After one step of Adam or Adagrad on rows of 64 floats, the worst of 2,000 was up to 28% off. A table whose rows shared bags was 12% off as a whole.

**The cause.** Answers were encoded as gradients are, with two savings that keep the mean right but not each row. A small residual was sent only now and then, scaled up to half a step of the grid, which is 16% of the row.
And a row that resembled an earlier one was sent as their difference, and so got both errors. A young row is sent as its change since its first values, which is small, and alike within a bag.

**The fix.** In an answer no row follows another, and a residual is scaled up only to an eighth of a step, which adds at most a tenth to the error of rounding. Rows are still unbiased.
In the same cases the root mean square is now at most 9.1%, and the worst row has 13%. That spread is the one that all rows have, since the grid's step is rounded to half an octave and 64 errors are a small sample.

**What it cost.** With four workers, bytes out of the servers rose by 0.5% on `shop` and by 4.4% on a new `longtail` table. Held-out log loss moved by under 0.001%.
Only the encoder of answers has changed, so pushes, logs and the format are as they were. A job on `compact` is as repeatable as before, but gives other bits than earlier builds did.

**The test.** `test_every_young_row_of_a_compact_lookup_is_within_about_nine_percent` in `tests/cache/test_cache.py`.
