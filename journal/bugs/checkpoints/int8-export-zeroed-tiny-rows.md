# An `int8` export served a row of tiny weights as zeros

This is partly open.

**How it showed.** A row of subnormal weights came back as zeros, where the bound is 0.4% of the row's largest. Any row under 1.5e-36 could miss the bound. Seen in passing during tests of serving.

**The cause.** The scale was never less than the smallest normal float, 1.2e-38.

**The fix.** A scale may be subnormal, and is then rounded up. Readers only multiply by it, so the format is the same.
At first a process with `torch.set_flush_denormal(True)` then refused the whole export, whose checksum covers the products. So those are worked out with integers.

**What it cost.** Such rows are exported with other bytes than before. A reader of an earlier build that flushes subnormal numbers takes an export with such a row for damaged.

**What stays open.** Under 1.2e-41 the rounding of the scale itself counts, and an error can exceed the bound by the smallest float, 1.4e-45. No fix is possible in this format: a row whose largest weight is 128 of those
may have 257 different values, the bound wants each exactly, and a byte has 256 codes.

**The tests.** `int8_keeps_its_bound_in_rows_of_tiny_weights` in `crates/checkpoint/src/export/dtype.rs`. The one after it is expected to fail.
`test_tiny_weights_are_served_by_a_process_that_flushes_subnormal_numbers` in `tests/checkpoints/test_deltas.py`.
