# A server is ready only once it has been dialled

## The problem

A server joins by dialling out. So one with a wrong `--advertise`, a blocked TCP port or a bad certificate
[looked healthy](../bugs/cluster/server-that-nobody-can-dial.md), passed `/readyz`, and was the best choice for a new backup
because it was empty. If its pings got through, each try stalled a shard for 30 failure timeouts.

## The options

| Option | Verdict |
|---|---|
| Stop excusing a silent backup whose pings pass | Congestion would cause failovers again |
| Each server dials itself | Loopback passes most firewalls |
| Every server dials every other | Finds a firewall between two, but takes 14,280 handshakes a turn among 120 servers |
| **Coordinators dial each server** | Chosen: 12 handshakes a second for 120 servers, on each coordinator |

## The rule

A coordinator dials with the peers' handshake and names the server, so another process at that address does not pass.
It does so at the first report and every 10 s, or every second after a failure, since a new pod's name may resolve late.
Standbys dial too: their status is then true, and they know the answer when they take over. `/readyz` goes by the leader.

A failure only ranks a server, and never removes it. A holder keeps its shards, so a congested link to the coordinator moves
nothing, and a cluster whose coordinators can dial nobody still fails over and drains. It does not rebalance or become ready.

There are three states, not two. A holder that restarts reports a few milliseconds before it is dialled. If "not yet
dialled" ranked with "failed", a decision in that gap would give its place to an empty server, and copy the whole shard.
So a failed dial outweighs having the rows, and an untried one only breaks ties.

Ranking alone was not enough. If the bad server was the only choice, its pair stayed forming after a good one had joined.
So a new backup that cannot be dialled now counts as a reason to choose again.

A firewall between just two servers still costs one stall of 30 failure timeouts.

The tests are `tests/cluster/test_dialling.py`, the last one of `test_security.py`, and three in `placement/tests/decisions.rs`.
