# `accept-loss` started a shard empty beside a server's older rows

## How it showed

Suspected by an independent tester who read the code. A stale backup kept its rows as `former-N` while it was given a copy, and then the primary was lost.
`accept-loss` said "EMPTY: no running server has any of its rows", though it promises the best remaining copy. The rows became an `orphan-N`.

## The cause

No report mentioned a former copy, and nothing could make it a replica again.

## The fix

A replica reports where the log of its former rows ends. If no running server has newer rows, `accept-loss` makes it the primary and sets `from_former` in the map.
Its server then sets the unfinished copy aside, puts the former one back, and opens that (`node/src/server/former_copy.rs`).

A former copy whose `former-tip` a crash has lost is still not used. It is kept as an orphan.

## What it cost

The report and the map each have a new field. The simulator keeps no former copies, so only real processes test this.

## The test

`test_a_stale_backup_keeps_its_old_rows_until_the_new_ones_are_whole` in `tests/cluster/test_control_calls.py`. Two of its cases used to expect the empty shard.
