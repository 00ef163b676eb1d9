# `--copy-rate 0` never rebuilt a shard

## How it showed

After a server was lost, a shard of 1,000 rows stayed at one copy.

## The cause

The flag had no lower bound, and 0 meant one byte a second.

## The fix

A rate under 1 kB is refused at the start, with advice. It has lost its unit, or was meant as no limit.

## The test

`test_a_copy_rate_at_which_no_shard_would_be_rebuilt_is_refused` in `tests/cluster/test_commands.py`.
