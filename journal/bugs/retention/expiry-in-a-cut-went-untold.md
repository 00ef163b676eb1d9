# A row expired while its update was cut off, and the worker was not told

## How it showed

Under a `ttl` of 200 s a worker updated a row that was nearly that old, and was cut off for 50 s. The row expired, the update began a new one, and nothing was raised.
That was a known issue, left by the developer of [the first fix](ttl-removes-leased-rows.md), who also suspected the case of a first round. A second developer found the others by reading the code.

## The causes, and their fixes

A row stays for a sixteenth of `ttl` beyond its `ttl`. So an update that was made in time can lose its row only to an expiry that is more than a sixteenth later than the update.
That is now the rule for telling (`crates/shard/src/late.rs`). It needs a date that is never too late.

| It went untold | Because | Now |
|---|---|---|
| After a cut of under a minute | The minute was meant for a `ttl` of seconds | It applies only below 64 s |
| If the worker took another step, as after a pause | A push had the date of the last step | Each held row has that of its first update (`crates/cache/src/shard/dating.rs`). What is overdue is sent before a step, so that new updates do not pass for old |
| On an idle shard | A date was rounded up to the next tick, up to a sixteenth of `ttl` away | Ticks are at most a quarter of that apart, and a date is rounded down by as much. Workers send within half of it, so this raises no alarm |
| If the worker only wrote | Only reads brought a position | So do acknowledgements, and opening a table with a `ttl` asks each shard for one |
| If the `ttl` was set or changed in the cut | Pushes had no date without one, and the present one judged | All have one. A table remembers under which `ttl` rows have expired |
| If a synchronous host left, and had not heard its first round close | It names its job only once it has had a round | Its pushes have the date of their step until that round is acknowledged |
| If a synchronous step was cut off | A shard keeps only mature rows for a job | The same |

One more lost the row without any cut: it could expire while its update was waiting in a round, for a slow host. A sweep now spares the ids of open rounds.

## What stays open

**The row cannot be kept.** Until the update comes, the shard sees a silent worker, which may be idle or on a dead machine. In that case the row must go within about an eighth of `ttl`. The two cases give the shard the same inputs.

**Under a `ttl` of less than 64 s** three promises meet, and one has to give. Take a `ttl` of 3 s and a cut of 2.5 s. The row must go, as above. If the worker is told, a hitch that it must survive has ended its job,
which the audit refutes ("updates are lost only to a full server, or with their job"). If it is not, a row went early in silence. Telling after 2 s was tried, and taken out for that reason.
At 64 s a row waits 4 s, of which 2 s are left for the way.

[A worker without news of its shard](expiry-untold-to-a-worker-without-news.md) was fixed later, and so was most of [a step that waits to be sent](expiry-untold-under-a-waiting-step.md).

## What it cost

- A cut of between a sixteenth of `ttl` and a minute can now end a job, if a row has expired in it. So can a longer one in a synchronous step.
- Under a `ttl` of 1 to 16 minutes workers send what they hold twice as often, and under one of up to an hour an idle shard logs its time more often.
- About 8 bytes for each table in a push and in the log, with or without a `ttl`. 8 bytes for each row that holds updates.
- A shard's header has up to 32 spells of expiries for each table, in a new field. A sweep looks through the open rounds before each batch.

## The tests

`crates/cache/tests/cache/expiry.rs`, which also has the expected failure for a short `ttl`. `a_lone_worker_whose_update_was_cut_off_...` and `a_row_whose_update_waits_in_a_round_...` in `crates/replica/tests/rounds/retention.rs`.
The first of those two used to send an update without a date, which no shard can tell from a new one, and now sends the date as a worker does.

On real processes, under a `ttl` of 64 s, a worker updated rows that were 62 s old and was then stopped for 16 s. It used to get no error, and now gets `UpdatesLost`.
Another that trained all the while got none, in 4,000 steps during which 41,000 of its table's rows expired.
