# The audit missed three planted bugs

**How it showed.** `make chaos-planted` at `718414bf`, on a loaded machine, caught 45 of 48. It missed `plain-push-leaves-twin:leased` and
`serves-early-rows:free`, and `no-fencing` refuted promises 5, 6, 7, 8 and R, but not 1. That run's records are gone, so what follows is from new ones.

**The cause.** In all three the scenario reached the harm only by luck. No planted line was dead, and no rule was blind.

- **`serves-early-rows`** needs a pause that falls between a step and the next lookup, of a batch that was prefetched, while its rows rise by more than R.
  In the miss that we traced, one pause fell into a lookup, and the other after a step with no prefetch. Cutting a host off does not delay its lookup's start.
- **`plain-push-leaves-twin`** harms only a peek at a row of the leaver's first part, while the leaver's writer is open. In three of four episodes that we traced,
  the leaver closed its cache within 30 ms of the paused host's waking. The hosts that had waited had timed out, and were skipping their lookups. And few rows of this
  table are peeked at once it is twenty steps old: a first attempt that only held the writer open still missed.
- **`no-fencing`** refutes promise 1 only if a trainer flushes to the deposed primary, which it does after one step in twenty. Two later changes have shortened the time for that.
  Since `4d84bfe1` a server that refuses a request sends its routes along, so the first shard move after the failover tells the workers that were to hear nothing.
  Since `63fce0d2` they then raise at the lost updates, and the audit's workers exit. In two of three traced runs both were gone about half a second after the failover.
  **We did not reproduce this miss,** so that it had this cause is an inference. Under load the trial's margin fell from hundreds of wrong rows to 23.

**The fix.** Three new scenarios, which `make chaos` plays too. So a seed now gives another order of scenarios than before. No rule, planted line, earlier scenario or product code has changed.

| Scenario | What it does | In the trial |
|---|---|---|
| `linger:free` | A trainer prefetches, steps, and waits until every hot row has risen by more than R | Twice, after the earlier three |
| `kill_beside_lingerer:leased` | On a new table, one host lingers after step 0. Another loses a trainer and leaves, while its second trainer is paused and cannot close. Then the first goes on | Twice, in place of `kill_beside_pause:leased` |
| `depose_primary_amid_flushes` | All trainers stay with a primary that is deposed in secret, and flush after every step | After the earlier three, so that their draws stay. The counts below were taken with it first |

The scenarios still take it that a timer fires, and a failover ends, within about three seconds.

**The test.** The trials themselves. Here is every run, with how often it refuted the expected promise, so 0 is a miss. Three runs shared five cores, or six where there is a star.

| Trial | Before | Drafts | After |
|---|---|---|---|
| `serves-early-rows:free` | 0, 0\*, 0\* | 11 (the new scenario alone), 35, 31; all with one batch prefetched, not two | 19\*, 19\* |
| `plain-push-leaves-twin:leased` | 0, 0 | 0 (on the old table) | 23, 23, 20\*, 23\* |
| `no-fencing` | 1,369, 283, 481, 23\*, 82\*, 188\*, 46\* | 4,408 (the new scenario alone) | 1,151, 10,034, 994\*, 430\* |

With no bug switched on, the second trial and four runs of all three scenarios (seeds 0 to 3) refuted nothing.

**Left as it is.** One of the old runs of `plain-push-leaves-twin` refuted "a lookup is at most one step ahead of its version" in a lookup that came before the kill, so not by the planted line.
It had peeked at a round of all hosts. Then one left, and its part alone made the next version, which the rule took as its witness. The rule leaves out
the lookups after a job was cut short, but not the reads. So `kill_beside_pause` can probably raise this false alarm with no planted bug too, if its pause falls between a host's two parts.

**Afterwards.** One run of all 48 trials at `e861559` caught these three, and 47 in all. `no-dedup:leased` refuted promises 2, 7 and 8, but not the 6 that it expects. The trial expects the job to end before a part is applied twice. That trial was neither changed nor run again.
