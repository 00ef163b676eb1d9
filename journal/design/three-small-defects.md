# Three small defects, and a test that was wrong

The rewrite for rounds left these known and unmended. Each now has a test that fails on the code before.

## Drains of unequal length

A drain takes as many empty steps as the longest row lease has. Each trainer worked that number out from the bounds that its host had open at
that moment, and hosts hear of new bounds in different steps. So after a change one host could take 16 steps and another 4. From then on their
steps no longer matched, and the job hung until its timeout. The simulator had shown this (`table-changes` 52), but had no check for it. With
one, 4 of 400 seeds failed.

The trainers need a number on which they agree. These options were only reasoned about:

| Option | Why not |
|---|---|
| Drain until a round says that no host holds anything | A new primary must repeat that answer, so it would have to be logged with each writer |
| Push everything in one step | That round can be 62 times the usual size, and a round that does not fit is not repeatable |
| Always take the same number of steps | Exact jobs, which take none, would pay for it, and a large write bound would still make large rounds |
| End the job when its bounds change | Tightening the bounds of a running job works, and is worth keeping |
| **Fix the number when the job is declared, and let none of its leases be longer** | Chosen. Its price is that looser bounds apply in full only from the next job |

Hosts can still declare a job on either side of a change, or with other tables. That used to be silent until a drain hung. Now each part names its host's
number, and a shard refuses one that differs, as it does a learning rate. In the simulator, which changes bounds every few seconds, that ended a job in 3 of 300 seeds.

## A timeout that blamed the shards

The audit once saw a call with a timeout of 1.5 s blame all eight shards, when a host was paused. A primary says whom a round waits for once that is
a second old, which seemed soon enough. But a call can first wait for a trainer of its own host, and only then for the round. If the first wait takes 0.6 s, the round is
0.9 s old at the timeout. A test that does just that gets the audit's message, and so does any timeout under a second.

Earlier notices for everybody would add a reply for each host and shard to every step that is a little slow. A host could tell the primary its timeout, but
each of its trainers has its own. So the caller, who knows that time is short, asks. Once a call has used half of its timeout, its host repeats the open round's first part,
which a primary already answered with a notice. That needs no new message, and costs a healthy job nothing. The shards are now blamed wrongly only if the round opened
within one round trip of the timeout.

## Reads that piled up

A lookup whose news is older than `max_read_delay` asks for the table's clock with an empty read. If it timed out, that read stayed, and the next try added another.
So did every prefetch. After 100 tries the shard was sent 101 reads. Now a table has one such read at a time, and a lookup that finds its answer too old asks again.

Cancelling the read with its lookup would be as short. But two trainers that share one read would then cancel it for each other.
[Reads of rows](restored-checks.md#the-old-caches-scripted-tests) piled up too.

## "Busy" is not "full"

`many_small_tables…` creates tables until a server is full, and had failed once on an overloaded machine. On one starved core it passed six times of six, since
everything slowed down alike. At the lowest priority on 18 busy cores it failed in 77 of 120 runs.

The refusal was `Busy`, which the test took for `Full`. A writer's id is its place in the log, and those ids showed that the writer had been opened *before* the entry
with its new table: the coordinator had answered the test sooner than the primary had heard of the table. That is allowed, and real clients send again.
The test's cluster now waits until the shard knows a table, and the test accepts only `Full`. Under the same load it then passed 168 times of 168.

Its neighbour `a_waiting_push…` then failed at a load of 80. It paused a backup, sent 500 MB, and wanted a read answered. But a primary without its backup rightly
answers none once its lease is over, which there takes 1.5 s. With a pause of 3 s before the read the test failed on demand. It now makes that pause, and wakes the backup before it reads.
The limit on memory is the same and covers the whole run. Without the code that copies waiting pushes out of their frames, it still fails.
