# With a small `write_bound`, `max_rows` evicts popular rows and keeps those that were seen once

## Who found it

A model that tested retention.

## How it showed

A hundred rows have occurred 2,000 times each. Two seconds later a thousand ids occur once, and two seconds after that the table passes its limit. By the documented order, idle time over occurrences, a popular row is a thousand times more useful than any of those. Under `write_bound=1` all the popular rows go. The default bound of 64 caps their advantage likewise, at 64.

## The cause

`uselessness` (crates/shard/src/retention/sweep.rs) divides by `min(occurrences, write_bound)`.

## The fix

The advantage is capped at 64 at the least. With no cap at all, a row that was once very popular would never go.

## What it cost

Nothing.

## The test

`tests/client/test_retention_pace.py`.
