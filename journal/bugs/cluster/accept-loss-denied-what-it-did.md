# `accept-loss` emptied a shard and then said "not lost"

## How it showed

With a slow disk or a lost reply, the command exited with 1 and said that a server held all of the shard, which had just started empty.

## The cause

The call was repeated, and the repeat found the shard forming.

## The fix

The call has a random token. The map keeps the last 64 with their answers, so any coordinator answers a repeat as the first, and a late one
accepts no later loss. Repeating `drain --undo` for a server that has stopped no longer fails either. A repeated
`rewrite-map` no longer says that nothing was written.

At first the token was looked for in one copy of the map, and the shard's state in another that is updated sooner. A repeat could fall between the two. Both now
come from one map, under one lock. That race was found by reading, and never seen in a cluster.

## What it cost

New fields in the call and in the map.

## The test

`test_an_accepted_loss_whose_answer_is_lost_is_still_reported` in `tests/cluster/test_control_calls.py`, and those of a repeated acceptance and of undoing a drain in
`crates/placement/tests/decisions.rs`.
