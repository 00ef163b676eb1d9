# Under `int8` a row with one dominant column erred by several percent

**How it showed.** A row of one 1 and 63 times 0.004 was looked up with an error of 3% of its length, where about 1% is promised. Wider rows erred more.

**The cause.** A row has one scale, a 127th of its largest float. Every other column errs by about 0.4 of that, however small it is.

**The fix.** If a row's root mean square is under 36 steps, the shard follows it with a second `int8` row that holds what the first got wrong (`correct_int8`). A negative scale marks it.
The choice depends on the row and not on its rounding, so the sum is unbiased. A row without one errs by about 1.1% at most, and by 1.4% if all its floats lie halfway between steps.
That also covers `compact` rows of over 1,024 floats, which travel as `int8`.

Only answers to reads have changed. Gradients, and so logs, are as they were.

**What it cost.** Such a row takes twice the bytes. Of normally distributed rows of 64 floats that is about 2%, and more of wider or trained ones: on `shop`, 8 hosts moved 10% more bytes with 16 floats, and 23% more with 64. A read of `int8` rows is cut into pieces of half as many rows.
Training under `int8` gives other bits than before. So does a synchronous job under `compact` whose hosts have several trainers, since their unannounced lookups travel as `int8`. For its quality, see [the record](../../design/quality-after-the-fixes.md#corrected-int8-rows).

**The tests.** `a_row_arrives_within_about_a_hundredth_of_its_length_however_far_one_column_stands_out` and the next in `crates/wire/src/pulled.rs`, and
`test_a_lookup_is_within_about_a_hundredth_of_a_row_with_one_dominant_column` in `tests/cache/test_cache.py`.
