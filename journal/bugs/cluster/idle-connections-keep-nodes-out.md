# A stranger's idle connections kept a restarted server out

## How it showed

One process with no token kept 3,800 silent connections to a coordinator. A server that restarted never got in.

## The cause

A node worked off 1,024 idle connections a second, so the kernel's queue took over 3 s, after which a server dials anew and starts at the back.

## The fix

A longer dial would only have moved the limit, so the node now empties the queue. Once it has dropped more handshakes than have succeeded, it runs up to 1,024 at once and works off 8,192 a second.
The one that gives way is the oldest of the host that has the most, so one host cannot cut another's short. Honest callers who start together meet the old rule, 256 at once with 250 ms each.
The large TLS buffer is allocated after TLS's handshake, so more places take little more memory.

## What it cost

Under such an attack a node spends up to eight times as much processor time on it. A flood that refills the kernel's queue faster still needs a firewall.

## The test

`test_a_server_joins_among_a_strangers_idle_connections` in `tests/cluster/test_connections.py`, and those in `crates/link/src/pending.rs`.
