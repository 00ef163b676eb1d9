# A pair that was cut off went on acknowledging after `accept-loss`

## How it showed

Both holders and a trainer were on one side of a partition. `accept-loss` and a restore succeeded on the other, and the trainer's later
updates were acknowledged and then lost.

## The cause

A pair serves without the coordinators, so that training outlives them. Silence was taken for proof that it had stopped. The command also
did not wait for the other shards to switch.

## The fix

The command is refused while any holder does not report, unless the operator names it with `--without` or has forgotten it, or another server runs in its
place. It then waits until every shard that runs has the new history.

At first a refused connection counted as proof too. But a firewall that rejects connections gives the same, and so the pair served on behind one, and a change
of retention did not wait for it. One stopped holder was also enough, so a loss was accepted while the other was starting unheard, with a whole copy.
Nothing that comes over a network tells these cases from a dead process. Only a coordinator that shares a kernel, process ids and files with the server can
know: it looks whether the process has ended, and whether the folder is locked (`node/src/coordinator/neighbours.rs`).

`--without` is not `forget`, which would vouch for the other holder's disk and so keep the history, even if the operator knows that disk to be old.

Other shards had the same gap. One whose pair was cut off counted as not running, so `accept-loss` and a drop returned while it went on serving and acknowledging
for the old history, or the dropped table. Now `accept-loss` is refused until one holder of each such pair reports or is known to have stopped, and a drop waits for it.

With several shards down, that left two traps. A silent primary whose backup reported but could not take over was not asked about, so the loss was stored and the command then failed, before
its other shards. And the advice left out the ids already given, so following it went round in a circle. Both are mended, and a drop that waits names the server.

## What it cost

A drop raises `Unavailable`, though it is stored, while a shard is down whose holders may only be cut off.
Across machines, the operator has to name the holders that are off, also if only their processes were killed. A change of retention raises `Unavailable`
while such a primary is neither replaced, back nor forgotten. The map has a new field for each server.

## The test

In `tests/cluster/test_control_calls.py`: `test_no_loss_is_accepted_while_its_holders_may_be_serving_unheard`,
`test_no_update_is_acknowledged_behind_a_rejecting_firewall_after_an_accepted_loss`, and for a holder that starts unheard,
`test_a_copy_that_turns_up_after_an_accepted_loss_is_set_aside`. `a_primary_that_refuses_connections_is_not_taken_for_stopped` in `crates/placement/tests/decisions.rs`.
For other shards, `test_no_pair_that_is_cut_off_serves_on_after_a_call_has_ended_its_table` and `a_drop_waits_for_a_pair_that_is_only_unheard`.
`a_silent_primary_that_cannot_be_replaced_is_named_before_a_loss_is_accepted`, `test_accept_loss_asks_for_all_that_it_was_given_and_more` and
`test_a_drop_in_an_outage_is_stored_and_names_the_server_that_it_waits_for`.
