# A straggler of one job stops expiry and eviction in a table that this job has never opened

## Who found it

A model that tested retention.

## How it showed

One host of a synchronous job on the table `other` waits for its peer, which is late. Meanwhile the table `ads`, which has `adaptive=False` and a `ttl`, is given a `max_rows`. From then on `ads` loses no row, by either rule, for as long as the unrelated round stays open. The status names nobody.

## The cause

`Sweeper::await_open_rounds` (crates/replica/src/retention/sweeper.rs) goes by `Rounds::oldest`, of any job and with no limit, and `needs_sweep` puts off expiry together with eviction.

## The fix

A first eviction waits only for rounds of hosts that have trained its table.

## What it cost

Nothing.

## The test

`tests/client/test_retention_pace.py`.
