# What a row costs a server

**The problem.** A server spent about 1,200 ns of processor time for each row that was pulled or pushed, and a prototype without any of
our promises spent a quarter of that. The aim was 0.55 times version 0.1's figure. **It was not reached:** after
[a second attempt](#the-second-attempt) it is about 0.9. The measure is `server_cpu_s`
over `rows_pulled + rows_pushed` in:

    embank bench --workload standin --rows 10000000 --servers 2 --workers 4 --shards 4 --wire int8 \
        --steps 2000 --warmup 50% --data /dev/shm --no-labels --json

That figure hides some work. For 35 M rows moved, the servers apply 37 M rows, since the backup applies each push too, and look up 26 M
for reads, since a copy that is still good is checked but not sent.

## Where the time went

We had planned aligned rows, reused buffers and a single checksum. The profile said otherwise: all checksums together took 2% of the
servers' time, and the allocator 1%. **Over 40% was spent on prefetch instructions,** which are supposed to cost nothing.

A prefetch does not wait for its data, but it does wait for its address to be translated. Nearly every row misses the TLB, and in a virtual
machine a page walk is long. The processor can run several walks at once, but only for instructions within about 500 of each other, and a
row's work is longer than that. So with one prefetch in each iteration, the walks ran one at a time, however far ahead we asked.

A loop that does 65 ns of arithmetic on random rows of 296 bytes, in 1.8 GB, shows it. These are nanoseconds a row, from two runs on a busy Xeon:

| Prefetch | Small pages | Huge pages |
|---|--:|--:|
| One whole row in each iteration, 16 ahead (version 0.1) | 390-414 | 187-218 |
| 16 whole rows in every 16th iteration | 169-171 | 119-124 |
| 64 whole rows in every 64th | 139-148 | 108 |
| **Both ends of 64 rows in every 64th, and one whole row in each, 8 ahead** | 137-142 | 99-101 |
| The same, with 256 | 142-144 | 98-100 |

The store now asks for pages in such bursts: of the index, of the rows, of the windows, and in the walk that saves rows to disk.
No arithmetic changed, so replicas agree as before, and a row takes the same memory.

## The whole server

No quiet machine was free, so all of this is rough. The 32 cores had over 100 busy threads for the first two columns, and 30 to 40 for the
last. The runs in each of the first two were made at the same time; those in the last, two at a time. Every run verified its rows and versions.

| Nanoseconds for a row moved | One run | One run | Two runs |
|---|--:|--:|--:|
| Version 0.1 | 1,560 | 1,370 | 1,433-1,487 |
| Now, but with no bursts for rows and windows | | 1,440 | 1,574-1,715 |
| **Now** | 1,436 | 1,240 | 1,460-1,464 |
| With huge pages for the index, the windows and the first 32 MiB of rows | 1,407 | | |
| With huge pages for everything | 1,354 | | |
| With `--threads 2`, not 16 | | 1,110 | 1,326-1,381 |

So the servers take 0.9 to 1.0 times what version 0.1 took. The bursts save 7% to 15%, which about pays for what this version has added, such as
saving rows as they change. It also moves 36 M rows where version 0.1 moved 22 M, because its staleness budgets start tighter and this run gives
no loss to steer them by. So in the last column it trained on 141,000 to 146,000 samples a second, against 203,000 to 253,000.
Forcing huge pages gained too little to risk the stalls that they cause when they are scarce.

## What is left

After the change, and with rows saved to disk as they change, the servers' time divides like this:

| | Share |
|---|--:|
| Waiting for memory, in the bursts and in the index | 33% |
| The rest of the push loop: versions, budgets and marks | 15% |
| Arithmetic on floats: the optimizer, windows and `int8` | 12% |
| The rest of the read loop | 5% |
| The kernel clearing new pages | 4% |
| Checksums | 3% |

The remainder is the kernel's sockets and files, saving rows, and many small things. These were considered and not built:

- **Rows aligned to cache lines.** A row would touch 5 lines instead of 5.5, but take 320 bytes before its index entry, which is over the limit.
- **Reused buffers and one checksum** could save at most 4% between them.
- **Smaller windows.** Row-wise Adagrad could work out a window's opening values from the row, instead of copying them. That changes the
  rounding of a rule on which model quality rests, for an estimated 4%.
- **A thread of its own for each shard.** Any of a server's threads may run a shard now, so its hot rows and page tables are seldom in
  that core's caches. The runs with `--threads 2` show what this could give, and it is the next thing to try.
- **Huge pages for rows that began on small ones.** On these machines a huge page is costly to get ([storage](storage.md)), so nine tenths
  of a server's memory was in small ones. The kernel could merge them later, which would pay in a long run and not in this one.

## Wrong guesses

- A random row had been measured at 80 ns, whatever the prefetch's hint, so we took the stalls for a floor. In the server they cost 300 ns.
- The first bursts found each address just before its prefetch, and gained much less than the small loop had promised. Finding all 64
  addresses first made the prefetches' loop tighter, but the waits are still about twice that loop's.
- The optimizer's step was believed to use AVX2. It was called through a shim that was not inlined, and used SSE.

## The second attempt

`python benchmarks/host_cache.py cpu`, its first line, alternating with version 0.1 on eight cores that nothing else used. The machine's other
cores were busy, and share its memory and last cache. Every run verified its rows and versions. These runs push noise, and so have no loss.

| Nanoseconds for a row moved | Version 0.1 | This version | Ratio |
|---|--:|--:|--:|
| Before, one pair, on a busier machine | 1,186 | 1,153 | 0.97 |
| After, three pairs | 896, 792, 724 | 710, 698, 726 | 0.79, 0.88, 1.00 |

The machine's other load moves these figures by more than our changes do, so each change was judged by its share of a profile.

| Cause | Share before | What changed |
|---|--:|---|
| Page faults on buffers of a megabyte, which glibc gave back to the kernel each time | 7% | A server tells the allocator to keep them. Now 0.2% |
| A table's first 16 MiB stayed on small pages: all of its index, and its hottest rows | Within the 15% that bursts wait | A full chunk is moved to huge pages. A random read takes 17 ns on them, and 35 on small ones |
| Normal first values came from a table, in a loop that was never vectorised | 160 ns for a new row | A polynomial, within 0.002 standard deviations. About 60 ns |
| Digests re-read a whole push, with three checksums for each row | 3% | A weighted sum, of 256 rows at most |
| Mispredicted branches, on whether a row exists or has a window and on how many lines it spans; a division for each address | | Selects, and a multiplication |
| Only AVX2 was used | | AVX-512 too. With the line above, an `int8` read fell from 175 to 140 ns, and a push by less than the noise |
| Prefetches into the first-level cache | | Into the second, for about 10% less on a read in `cargo bench -p embank-shard --bench hot_path` |

**Where the rest goes,** now:

| | Share |
|---|--:|
| Waiting for memory: the index, rows and windows. A dependent load takes 260 ns on this machine | 18% |
| The rest of applying a push, twice: decoding, the optimizer, windows, versions and marks | 27% |
| Saving rows to extents: finding, copying and summing them, and the kernel's new pages | about 17% |
| The rest of answering a read | 8% |
| Sockets | 6% |
| Waking threads | 6% |
| Writing the log | 4% |
| New pages for rows | 3% |

The prototype takes 215 ns on the same cores. It has no extents, versions' marks, feed or growth, its memory is touched before it is timed, and its
windows are a ring of 32,768. No part above is large enough to reach the aim by itself: all of them would have to halve.

**Tried, with no gain that we could measure:**

- **Fewer threads,** which bounds what a thread for each shard could give: 810, 782 and 774 ns with one, two and four. The gain that we saw the first time was the overload.
- **No windows at all,** which bounds what smaller ones could give: 712 against 774 ns, in a run whose workers were 7% quicker too.
- Bursts of 16 rows, not 64; one bucket prefetched, not two; rows prefetched 4 ahead, not 8; a gradient's scratch space aligned to cache lines.

**Not tried:** writing extents over old files, as the log does, which might save 6% but takes disk; and saving less often, which lengthens a restart.

## Small pushes

In a large job a push has some 60 rows, and the profile is another: commits take a quarter of the time, in syncs, messages and wake-ups. The primary
[gathered pushes](server.md#small-frames-commit-less-often) to share them, but stopped whenever a read waited. Since late reads, one nearly always does.

Once 32 caches push, it now gathers a quarter of them, for 1 ms if a read waits and for 4 ms at most. These runs were made at the same time, once, on busy cores:

    embank bench --workload standin --rows 3000000 --servers 2 --shards 8 --threads 2 --workers 64 --batch 32 \
        --step-ms 60 --wire compact --steps 160 --warmup 50% --cache-bytes 32MiB --no-labels

| Nanoseconds for a row moved, and a step's mean wait in ms | Free-running | With `--barrier` |
|---|--:|--:|
| A waiting read ends the gathering | 2,141 and 20 | 1,851 and 39 |
| It waits only for the commit that is under way | 1,899 and 18 | 1,783 and 45 |
| **It waits for 1 ms too, or for a quarter of the caches** | 1,792 and 18 | 1,579 and 44 |

With 48 workers at a barrier, on overloaded cores, two more pairs gave 1,701 and 1,720 ns against 1,836 and 1,817. With 80 workers at a barrier
on eight saturated cores it gained nothing, at 1,585 against 1,483 ns, and the wait rose from 26 to 34 ms: a saturated server gathers by itself.
So this trades some latency for processor time. Syncs are still a seventh of that time, since each replica has its own log. One log for a whole server is the next thing to try.
