# `accept-loss` wiped a shard whose servers were still starting

## How it showed

Both holders were up and reading sound disks. The status said `lost`, and `accept-loss` started the shard empty. The simulator had found
this, and its operator had been made to wait until every server was back.

## The cause

A server reports only once it has read all of its logs. Until then the coordinators took it for dead.

## The fix

From before it prints `ready` until its first report, a server tells every coordinator which shards it is reading. Those are `waiting`, and
`accept-loss` and `forget` refuse. `accept-loss` also waits until the coordinator has listened for a failure timeout, and has heard from
every server that runs. The simulated operator no longer waits, and simulated servers can start slowly.

## What it cost

A new field in the message by which a server joins. A start waits up to 0.5 s for a coordinator that is silent.

## The test

`test_no_loss_is_accepted_while_a_holder_reads_its_disk` in `tests/cluster/test_control_calls.py`,
`no_loss_is_accepted_and_no_holder_forgotten_while_it_reads_its_disk` in `testing/sim/tests/operator.rs`, and the `operator` mode.
