# Many writers and many tables

**The problem.** A model with a table for each feature has a hundred of them, and each cache opens a writer for each table on each
shard. Version 0.1 had been tried with one table. With a hundred, three things went wrong.

- Two minutes after a job of 500 workers died, another job stalled for 14 s. A job of 4,000 workers was refused outright.
- Ids are often ranks by popularity, and a row's shard ignored its table. So row 0 of every table was on one shard.
- Dropping tables freed their memory under the shard's lock.

## Which shard has a row

The hash now takes a salt for each table. With Criteo's 26 fields, ids by rank and batches of 512, a model of the load gives the
busiest shard 1.21 times the mean instead of 2.31 on 120 shards, and 1.84 instead of 7.56 on 960.

| The salt is | Verdict |
|---|---|
| The table's id | No. A restore gives a table a new id. Each new shard would then have to read every file, not just those of the old shards that overlap it |
| A random number, stored with the table | It works, but every path that makes a table has to carry it, and two runs of one job would place rows differently |
| **A hash of the table's name** | Chosen. A restore keeps the name, and an import sends each row to its shard anyway |

The price is that a table cannot be renamed in place. A command for that would have to store the salt first.

## What took time in proportion to the writers or the tables

| Where | Was | Is |
|---|---|---|
| Counting a table's active writers, at each first push, each close and every 64th push | A walk over all writers of all tables | Each table keeps a count, and an ordered set of its active writers' latest pushes. Idle ones fall off its front |
| Expiry | One walk over all writers, which logged every close at once | 512 writers at a time, 2 ms apart, and only once the previous closes are applied |
| The shard's size, which every request asked for several times | A sum over the tables | Running totals (`tables.rs`) |
| Finding a table in the catalog | A linear search | A binary search |
| Reads that wait for a push or for the backup | Each request looked at all of them | They are looked at again only when what they wait for has changed |
| Dropping tables, or a whole copy | In the background only for a slab of over 64 MiB, so never for a hundred small tables | In the background from 8 MiB in all |

A shard now takes 2^20 writers, not 2^18. Open writers count against the memory budget. So do the pages that a small table only
partly fills: with 2,000 tables of 3,000 narrow rows, the count had been 91% of what the kernel reported.

`cargo bench -p embank-cli --bench bystander` runs two real servers, and times each push of a bystander. One run, on a machine
with three times as many busy threads as cores, and with the data in `/dev/shm`:

| | The bystander's longest wait |
|---|--:|
| Alone | 12 ms |
| While 4,000 workers open 100 tables each, and push | 64 ms |
| While those 400,000 writers expire | 71 ms |
| After a table of 4 GiB is dropped | 7 ms |

## What is left

- Each flush to disk, and each copy to a new backup, begins by encoding all writers under the lock. That is once for many megabytes of
  log, and is within the waits above. Sharing them in immutable chunks would remove it.
- A change to the catalog takes time in proportion to the tables, of which there are at most 4,096.
- A shard remembers only the last 65,536 closed writers, about 3 MB that the budget does not count. If a job with more writers than that
  is paused for over two minutes, its pushes that were in flight may be reported as of unknown outcome.

## Later: at full size

| | The bystander's longest wait |
|---|--:|
| After a table of 30 GB is dropped, on an idle machine and a real disk (`-- 0 0 28`) | 5 ms |
| While that table was filled, by a writer that saturated the same shard | 182 ms |
| While 400,000 writers expire, on a real disk and with six busy threads for each core | 172 ms |
