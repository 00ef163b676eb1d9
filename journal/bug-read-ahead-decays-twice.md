# With `prefetch`, a row under a lease can decay twice for one step

**How it showed.** Found by an independent tester of the clients. Three synchronous hosts with weight decay announced their ids two steps ahead. Rows got up to 2% too many decays with `slack=0.05`, and 16% with `slack=0.5`.
No host had pushed early. Without `prefetch`, or with `slack=0`, every count was exact.

**The cause.** A shard merges the steps that hosts have used a row in only within one round, so all hosts must agree on when the row is due. A read ahead is answered before the round that sets the row's next period, and its lease
follows the old period. A host that reads a step later gets the new one. They then push gradients of the same step in different rounds.

**It is open.** These ways were considered:

- Having such a read wait for that round is exact, as without `prefetch`. But nearly every step would then wait for a commit.
- The shard could remember the steps that a row has decayed for, or let a new period begin one period later. A row's header has no room for either, so both need a new format.
- A host could ask for the lease again once the round has closed, which its next step waits for anyway.

**The test.** `tests/jobs/test_decay_under_leases.py`, whose case with `prefetch` is expected to fail.
