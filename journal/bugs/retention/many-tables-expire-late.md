# With hundreds of tables, rows outlive their `ttl` many times over, and the status names nobody

## Who found it

A model that tested retention.

## How it showed

A shard sweeps one table at a time, and then sleeps until something wakes it. So it gets through about 13 tables a second when idle, and at most 50 when busy, however small they are. With 800 tables of ten rows and a `ttl` of 10 s, the last rows go after more than a minute. A `min_count` adds a hidden table to each. No host holds an update.

## The cause

`Sweeper::plan` and `Sweeper::advance` (crates/replica/src/retention/sweeper.rs) begin one table's sweep in each `CHECK_INTERVAL`, wait for a tick of its own to be committed, and ask for no wake-up while other tables are due.

## The fix

While more tables are due, the sweeper asks to be woken and goes straight on.

## What it cost

Nothing.

## The test

`one_tables_sweep_follows_anothers_without_a_rest`.
