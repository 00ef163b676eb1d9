# What a row costs a server

**The problem.** A server spent about 1,200 ns of processor time for each row that was pulled or pushed, and a prototype without any of
our promises spent a quarter of that. The aim was 0.55 times version 0.1's figure. **It was not reached.** The measure is `server_cpu_s`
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
