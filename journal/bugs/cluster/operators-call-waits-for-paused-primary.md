# An operator's call waited 10 s for a paused primary

## How it showed

Workers went on a second after a server froze, but a checkpoint or `table_stats` waited 10 s. If it timed out, it blamed the coordinators.

## The cause

The paused server's kernel took the connection, and the caller looked at the routes only between attempts. An attempt that never ended left no cause.

## The fix

A call that waits for a primary asks for the routes twice a second, and starts again once they lead elsewhere. A timeout names the silent primary.

## What it cost

A client whose calls take over half a second makes up to four small calls a second on a coordinator.

## The test

`test_a_checkpoint_follows_the_failover_of_a_paused_primary` and the next two in `tests/cluster/test_control_calls.py`.
