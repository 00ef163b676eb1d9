# A pair that was cut off went on acknowledging after `accept-loss`

## How it showed

Both holders and a trainer were on one side of a partition. `accept-loss` and a restore succeeded on the other, and the trainer's later
updates were acknowledged and then lost.

## The cause

A pair serves without the coordinators, so that training outlives them. Silence was taken for proof that it had stopped. The command also
did not wait for the other shards to switch.

## The fix

The command is refused while both holders are only silent. One must have restarted, refuse a connection, or have been declared gone with
`embank forget`. It then waits until every shard that runs has the new history.

A firewall that rejects connections cannot be told from a machine with no such process. That case remains, and `docs/replication.md` lists
it.

## What it cost

If both machines are off, the operator has to run `embank forget` first.

## The test

`test_no_loss_is_accepted_while_its_holders_may_be_serving_unheard` in `tests/cluster/test_control_calls.py`.
