# A cut-off host holds up its only peer

A host that cannot reach the servers asks for no quorum, but its manager goes on sending heartbeats. The lighthouse wants more than half of the hosts that send those,
so with half of them cut off, nobody trains. [The case](../../tests/known_issues/cases/torchft/cut_off_host_holds_up_its_only_peer.py) is open. None of these was built.

| Option | Why not |
|---|---|
| Stop the heartbeats while a call is stuck | A host cannot tell its own cut from an outage of the cluster. After that, the first host back would train alone, perhaps from an older step, and two replicas could reach one step with different weights. torchft also does not keep its server's settings |
| Raise after `host_timeout`, so that the host exits | A failover of that length would end every host of a job that survives it today |
| Join each quorum as a witness, whom the others leave out | All hosts would have to rewrite torchft's seats and its plan for healing alike, and a quorum does not say who is a witness |
| Stop the heartbeats once a peer at the same step or later has said that it is sound | Safe, and the one to try. It needs a channel between replica groups, and a way to pause the manager |

## What a probe showed

It ran two bare `ManagerServer`s of torchft 0.2.0, with a heartbeat timeout of 1 s. After `shutdown()` of the idle one, the other had a quorum in 1.0 s.
A new server with the same id and port then rejoined, through the old `ManagerClient`. So a manager can be paused.

Two parts are still missing. A new server needs the lighthouse's address, which neither `Manager` nor its server gives back, and without that a pause would end a host that survives a short cut today.
And the cut-off host is inside a native call, so a thread would have to hear the peer's word, perhaps through the last quorum's store.
