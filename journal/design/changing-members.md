# Changing a job's members

A job that lost a trainer host waited until its `timeout`, and then had to start again from a roll-back. The aim was a job that goes on,
under a launcher that exists already. [members.md](../../docs/internals/members.md) describes the result.

## Choices

| Question | Chosen | Against |
|---|---|---|
| Who names the members | The launcher: torchft's quorum, or the user's numbers | Membership on the servers, a second authority that can disagree with the one for the dense weights |
| The step in flight | Each host flushes its part as a plain push | Agreeing on the last step across shards. Exactly-once rests on writers' sequence numbers, so none is needed |
| Regrouping | In place, keeping connections, writers and the agent | `close()` and a new job, which restarts a host's shared cache |
| The term on the wire | Hashed into the job's id, so rounds cannot mix | A field that every shard must order and compare |
| A missing host | Only on the shards' word, from a notice newer than the deadline | A timer in the host, which takes a slow server for a dead peer |
| torchft | Wrap the manager's `start_quorum` and `should_commit` | A second loop for users to write. The price is four private attributes, so the version is pinned |
| Restarting all ranks | Save the dense state alone, and skip the batches that the rows have seen | Replaying them, which shows the rows their labels twice |

Objections were modelled together with terms before they were built (three stories, 4.0 million states). The rule: a host has one verdict for all shards,
and a step whose verdict is open when the host leaves is void. Each of seven weaker rules applies a part that an objection had voided, or loses an older sum.

## Measured

[earlier-figures](earlier-figures.md#losing-hosts) has the figures and their commands.
The simulator's `members` mode passed seeds 0 to 749, with over 75,000 regroups. The audit's three `change_members` scenarios held on two seeds, one of them under TLS.

## What went wrong

- **A host that is cut off from the servers, but not from the lighthouse, rejoined every quorum** if it had nothing to flush. Each time cost the others 6.2 s.
  It now reads a few rows before it asks for a quorum. That leaves 4.2 s, since the lighthouse waits for a host whose heartbeats go on.
- **Some of those cuts still took 6.2 s,** since the survivors' lookup gave up after twice `host_timeout`. It was none of 35 cuts alone, and one of 19 among failovers.
  A log of the host's notices showed shards going back to a returned server, 0.4 and 1.8 s into the wait. Each new link began the count anew, as it must after a dead server.
  The routes name a planned handover's successor, so that no longer does. We thought of subtracting only the time since a shard's last notice, but those are a second apart.
  The same 19 cuts and 16 failovers of three hosts then stalled for 4.28 s at most, once, on a busy machine.
- **Survivors under `torchrun` took up to 4.2 s to exit,** and we suspected `host_timeout` and the close. Those took 10 ms. Each rank sat in Gloo until its neighbour had exited,
  and Python takes 1.2 s to take PyTorch down. The example now leaves by `os._exit` once its client is closed: 0.47 s at the median of six kills and 0.78 at most, on a busy machine.
  That run had only 700 steps, and its loss was 0.068% above a calm one's.
- **A regroup could hang for ever.** A read made after leaving the rounds was parked until its step of the old term, which a new term that begins lower never reaches.
  No test and no benchmark met it. The simulator's third seed did, because its launcher takes the same step numbers again in each term.
- **Skipping ahead replayed batches** in two ways. A save from before the job's first step named no table as its own, so none counted. And a table's moment
  does not count steps without gradients, as after an overflow. Counting those on the shards would have changed leases and the bits of skipped steps,
  so the first rank keeps a bound on them in a file beside the save.
- **A replaced host's `torchrun` never joined.** That is torchrun's shared store, and one variable turns it off.

A second run of `steady`, on a busy machine, lost and replaced three servers and three hosts with no crash, and stalled for 2.2 s at most. Its speed followed the other load: it was twice as high
afterwards as before. So the lasting slowdown did not come back, but that run says nothing about the aim of 95%.
