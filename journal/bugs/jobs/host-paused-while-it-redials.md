# A host that is paused while it redials passes for gone

0.3 has it too.

**Found by** a model that traced one failure of `test_a_killed_host_is_given_up_long_before_the_timeout_and_a_paused_one_is_not`.

**How it showed.** The cluster stalls for 8 s while it owes a host an answer, and the host is paused before the stall ends. Its peer then gets `HostMissing`, though a frozen host is to be waited for.
If the host is paused in the stall's first seconds, the peer times out, as it should. No update is lost either way.

**Cause.** A host hangs up on a server that has been silent for 4 s, and only then dials again. The server sees the old connection end, and hears nothing on the new one, which is just what a dead host looks like.

**It may not be what failed that test.** The test's steps did not fail in 339 runs, 30 at a time on four cores, nor in 303 more with servers and the coordinator paused at random for up to 6 s. There the pause would have to fall within the milliseconds of a redial.
Reading the code showed no other way for a paused host's connections to end on a sound network, with frames that small.

**Fixes that were weighed and not built.**

- The host keeps its old socket until the new one has brought a reply. But a server at its bound of connections would refuse the new one because of the old, and replies to the old one would take room in its pool and on a slow link.
- A coordinator's word that the host still has its seat overrules the primary's. That needs a new message, and a coordinator that is cut off would hide a dead host.

**Fix.** A narrower form of the first. The host keeps the old socket only until it has written to the new one, or until the server has refused that. So the two never compete for room, and at a server's bound the second try gets through.

**Cost.** A host whose path is cut only from the server to it no longer hangs up, so it counts as paused until the server's side of the connection times out.

**Test.** `tests/jobs/test_paused_while_redialling.py`.
