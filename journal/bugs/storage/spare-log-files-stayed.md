# Spare log files stayed at up to 1 GiB after a rebuild

## How it showed

A shard of 53 MB took 800 MB of updates while its backup was rebuilt. Long afterwards each holder used 920 MB of disk, where about 390 are promised. Under a large `--disk-reserve` that got writes refused.
Found by the independent tester of the promises.

## The cause

Trimmed log files were kept for reuse up to 1 GiB, however few of them a short log could use.

## The fix

A copy keeps spares up to a fifth of its extents' size, or 160 MiB if that is more, and still at most 1 GiB. That is about what the log grows by between two flushes.
Spares within that bound count as used disk, as the log does, until less than 1 GiB is free.

The cost: now and then a log file is made anew where one would have been reused. That was not measured.

## The test

`a_long_log_leaves_only_the_spare_files_that_a_short_one_can_use` in `crates/store/tests/recovery.rs`.
