# Eviction counts training, and is always announced

[Keeping a table bounded](../../docs/guide/retention.md#eviction) has the rules. They replace those of [an earlier entry](a-lookup-dates-its-gradient.md#eviction).

## The problem

Two losses were left, and in both the shard guessed from its clock.

- It ranked rows by idle seconds, less the breaks that it had noticed. A break showed only after a whole tick of a second. With twenty stalls of 0.6 s, a table that
  turned over in 25 steps lost 200 of 200 recurring rows. In simulated time, stalls of 50 ms already changed which rows went.
- It announced an eviction only if some host that it knew had made no call for two seconds. That missed a pause's first two seconds, and every host without a writer.

## Rows are ranked by training

A row's idleness is the number of rows that pushes have brought its table since its last change. A bounded table keeps about a hundred marks of that count, thinned out with age.
The count follows from the log, so it survives a failover and a restart. The second clock with its breaks is gone, and so is the guard for popular rows.
The same job now loses none of the 200. In the shard's test, stalls from 50 ms to 30 s leave exactly the same rows as no stall.

The other options were turned down on paper.

| Option | Against |
|---|---|
| Finer ticks, or a cap on what one gap adds | It is a smaller threshold, and any threshold fails for a job whose steps are shorter. Ticks of 100 ms could not see the stalls of 50 ms above, so whether they would blur ordinary ages stays untried |
| Entries of the log | Another table's traffic would count, and one large step would weigh as little as a small one |
| The table's count of updates, which exists already | A held row counts for all its steps, so one drain could look like 64 turnovers |
| A row's rank in the sweep's sample, which needs no state | It cannot exceed one turnover, so a popular row would never go |

Overwrites count too. Otherwise a large load would look newer than every trained row, and displace the popular ones.

**What stayed in seconds,** until [a later rule](only-what-has-happened-ages-a-row.md). A checkpoint stamps rows with a time, and a table without a limit keeps no marks. So for a row from before the restore, the limit or the upgrade, the count is extended
backwards at the pace since then. A stall from before that point still counts for it. The first version started counting at the first push, on paper. A wait between a restore and that push would then have
aged all restored rows. The second interpolated the starting time between two ticks, and a test lost its recurring rows at step 38, where they should last for over 60.

Two copies that replay a log of an earlier release from different points start counting at different entries. Only a primary's choice of victims reads the count, and that choice is logged.

**A test had pinned the bug.** `rare_rows_go_by_their_idle_time_though_training_has_sped_up` let 25 s pass without any update, and demanded that they count. To a shard that is a stall.
Its successor trains in that time, with two large steps, which a ranking by entries would still fail.

## Every eviction is announced

An eviction logs its own position. Every reply names the evictions beyond the position that its request had seen, with or without a writer. The primary has no notion of a paused host any more.

A host knows its own pauses. It blames on a pause all evictions that it hears of from its last call before it until a later push is acknowledged. That acknowledgement replaces a guess too:
the host used to wait two seconds for late news, which both missed slow replies and blamed evictions that came after the pause.

Two seconds remain, as the definition of a pause. An update that crosses an eviction outside one is the ordinary race, and is not reported. These were considered instead.

- **Report every update that an eviction crosses.** Every job with leases would be warned at its first eviction, so the warning would say nothing.
- **Report only updates whose own row went.** The shard would need an index of evicted ids. And at thousands of ids a step, some row in flight is among the victims of most evictions, so all jobs would again be warned.
- **Excuse an eviction that the host's own last push made due.** A long sweep would then take rows well into a pause without a word, which was reported before.

**What it costs.** A job whose every step takes two seconds or more pauses in each, and is now warned once for each bounded table. So is one that holds updates through a pause which begins just as an eviction is due.
Speed was not measured. A shard with no retention pays one comparison for an entry, and a bounded table one mark.

## The attack

A model that had not written it ran the job with 200 recurring rows on real servers, with a fault ten steps into their rest. None was lost to a restart of both servers, a kill of each in turn, a pause of both,
a restore between two waits, a tighter limit, admission, or 3,000 pushes to another table. The warnings were judged by reading only.
Both changed tests follow from the new rules, and assert as much as before.
