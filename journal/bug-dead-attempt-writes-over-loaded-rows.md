# A dead attempt's gradients landed on rows that the restart had loaded

## How it showed

A job of two hosts crashed, and the restart called `load_state_dict()`. Half a timeout later the surviving host's agent gave up on
the other, and delivered what it held on top of the loaded rows.

## The cause

The load drained only its own job. An overwrite shuts no writer out.

## The fix

A primary remembers, for each connection, the tables for which a synchronous job's host has had gradients and has not drained.
A load asks every shard, and waits until no other job has such a host. At the client's timeout it raises `Conflict`, having written nothing.

## What it cost

A call to every shard for each table that is loaded, and a new call in the protocol. A restart waits for the survivors. If a host's whole
machine has gone, loads are refused until TCP notices, which takes from one to about fifteen minutes. A roll-back need not wait.

## What is still open

A host is unknown to a new primary until it sends another part, and to any primary once its connection has broken. Free-running hosts are
not tracked, since they deliver at once when their trainers die. Closing that gap takes a fence in the log that outlives a host's writers:
a host whose writer is closed opens another and sends the same rows again, as plain pushes that name no job.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_load_waits_for_the_gradients_of_an_earlier_attempt` and the one after it. The third is expected to fail.
