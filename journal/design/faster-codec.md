# A faster codec

## The problem

Without a cap on the links a synchronous job is bound by processors, and the `compact` codec had a quarter of embank's time ([shorter-rounds](shorter-rounds.md#what-is-left)).
It also lies four times on a step's one wait. The aim was to double its speed in both directions, at the same error and bytes, and then to bring down a server's CPU for a row.

I dumped blocks from synchronous jobs on three workloads, and timed the old and the new codec on them in one process, in turns. The first figures gave the cause away.
Encoding took 161 ns at 64 floats and still 119 ns at 16. **So the time was not in the floats.** A row was one chain of some 300 cycles: a sum, a root, a quotient,
another sum and root, the rounding, a sum again, and then the bits. Its noise came from its offset in the block, so the next row waited for this one's length.

## Options

| Way | Result |
|---|---|
| Keep the format, and make each row's code tighter: no copy through a scratch buffer, unary codes by vectors | Encoding 1.00 to 1.05 times as fast, and decoding 1.03 to 1.21. The chain was as long as before. Not kept, and never committed |
| Bit planes, as in an earlier prototype, which doubled the speed with AVX-512 | Not built. They need `pext` and `pdep`, which ARM lacks and AMD's processors before Zen 3 take hundreds of cycles for, so there would be two codecs to keep alike. They also leave the chain as it is |
| **Take 32 rows through one stage after another** | Kept: `4b1809f` |

Each stage is now a short loop whose rows do not depend on each other, so the processor overlaps them. The roots and quotients are taken for 16 rows at once.
It is one body of safe code with no intrinsics, compiled for each kind of processor.

That called for a new layout. A row's noise follows from its number. A group's Rice codes are two streams, one of low bits and one of unary parts, so no loop ends
where a row does. Rows then need no length and no padding, **which saves 1 to 1.4 bytes of most rows.** The price is that a block is read in order, through a reader,
and that a builder cannot show a row until it has finished. So a solo cache now amends its copies after the block, and not after each row.

**The rounding is the same.** A job's digest changes with the noise, so it could not prove that. Instead I gave the old codec the new noise, the new order of its sums,
and the new size of a direction. It then decoded to the very same bits as the new one, on all 200,000 rows of the dumps.

## The codec alone

Nanoseconds and bytes for a row, old and new, with AVX-512. Each is the least of 25 timings, on a machine whose other cores were busy.

| Blocks from | Encoding | Times as fast | Decoding | Times as fast | Bytes |
|---|--:|--:|--:|--:|--:|
| `clicks`, 64 floats, pushed | 165, 79 | 2.1 | 85, 48 | 1.8 | 16.8, 15.6 |
| `clicks`, 64 floats, pulled | 173, 79 | 2.2 | 92, 52 | 1.8 | 28.8, 27.5 |
| `clicks`, 16 floats, pushed | 119, 45 | 2.6 | 60, 26 | 2.2 | 9.7, 8.6 |
| `clicks`, 16 floats, pulled | 116, 42 | 2.8 | 57, 26 | 2.1 | 13.2, 11.9 |
| `standin`, 64 floats, pushed | 193, 109 | 1.8 | 129, 61 | 2.1 | 16.7, 15.7 |
| `standin`, 64 floats, pulled | 163, 73 | 2.2 | 86, 50 | 1.7 | 28.8, 27.6 |
| `longtail`, 64 floats, pushed | 114, 68 | 1.7 | 107, 35 | 3.1 | 10.9, 10.3 |
| `longtail`, 64 floats, pulled | 132, 59 | 2.2 | 58, 36 | 1.6 | 10.3, 8.9 |

**Encoding misses the aim where many rows follow a key,** since those choices are still made one by one. **Decoding at 64 floats misses it,** except where rows follow a key, which used to be decoded again for each of them. A quarter of it is now the dither, and a fifth is finding the ones in the unary stream.
A dither of 16 bits might save a tenth, but then the old codec could not have vouched for the new. `cargo bench -p embank-rows` times made-up rows.

- **With AVX2 alone** the gain at 64 floats on `clicks` is 1.4 to 1.5 times in encoding, and 1.7 in decoding. At 16 floats it is 2.0 to 2.4. With only SSE2 it was 1.0 to 1.4, and 1.2 to 2.6. ARM has been neither timed nor tested since this change.
- **Small blocks gain less.** One of 16 rows gains 1.4 to 1.8 times, and one of 4 rows 1.1 to 1.2 at the old bytes. A block of one row takes 1.3 to 1.8 times as *long*, and 4 or 5 bytes more.

## Whole jobs

In turns, the same build's figures varied by a quarter with the machine's other load. So the old build (`f33a013`) and the new (`faa54a7`) ran **at the same time on the same eight cores,** three times.
Their ratios then agree within 3% but for one host's job. The last three jobs are from `python benchmarks host`, and the first is:

    embank bench --workload clicks --barrier --workers 8 --hosts 2 --servers 2 --shards 8 --threads 2 --batch 1024 --step-ms 30 --steps 120

| New over old | Servers' CPU for a row | Host's CPU for an id | Bytes a sample | Held-out log loss |
|---|--:|--:|--:|--:|
| Two hosts | 0.90, 0.88, 0.91 | 0.94, 0.94, 0.94 | 409, 392 | 0.53249, 0.53246 |
| `small-pushes` | 0.96, 0.96, 0.96 | 1.02, 1.02, 1.00 | 2,344, 2,296 | No labels |
| `large-pushes` | 0.91, 0.93, 0.92 | 0.93, 0.95, 0.94 | 1,333, 1,290 | No labels |
| `clicks-512`, one host, 300 steps | 0.91, 0.98, 0.99 | 1.00, 0.99, 0.96 | 154, 150 | 0.53976, 0.53974 |

Those runs cannot show a wait, since each job waits for the other's cores. In turns, the two hosts' handover was 23.3, 12.9 and 12.9 ms before, and 17.6, 13.1 and 12.0 after, so **a shorter wait is not proven.**

The marks for a server were 0.7 and 0.8 of `9f143e4`, with small and large pushes, and we stood at 0.84 and 0.82. Multiplied by the above, that is **0.81, a miss,** and 0.75. I did not run that commit again.
With small pushes the codec was never the cost. The kernel has 24% of the data threads' time, much of it to wake threads, and the allocator 11%, for dozens of small buffers in each request. No one caller makes over a tenth of those.

Since the noise is new, six lines of the [quality gate](passing-the-gate.md) were run again, with 8 hosts and 6 to 16 pairs each: `shop`, `search`, `news`, `clicks`, `rides` and `tutor`.
Each mean is within 0.001% of what it was. The lines of real data were not repeated.

## The rest of the server

| Change | Result |
|---|---|
| A thread's next block reuses the codec's buffers | Kept. Merely growing new ones took 1% with small pushes, besides the allocator |
| Ids with short names are prefetched in one pass, and fetched in the next | Kept: from 5.9% of a server to 3.8%. Two passes without the prefetch gained nothing |
| Row-wise Adagrad's mean was compiled to vectors of two floats | Mended, with the same bits. Its instructions halved, but its share stayed at 8%, since it too is a chain |
| A sum is kept within its limit in the pass that adds to it | Kept. With the line above, a round of hot rows takes 38 ns a row, and took 43 |
| Find eight rows of a round, and then step them, so that those chains overlap (`27f05fd`) | 16.2% of a server against 15.7%. Not kept |
| Add gradients up where the decoder has them, to save a copy (`27f05fd`) | With the line above, hot rows took 33 ns, but cold `f32` rows 173 against 167. Not kept |

First values take 52 ns at 64 floats, and about 2% of a server. I left them. Nor did I add up first parts as they arrive, or use their sums again when the round is applied: with decoding at a tenth of a server, each would now save 2% or so.

## Wrong guesses

- I expected the staged code to be fast as soon as it was right. It first encoded *slower* than the old, at 175 ns. Given a loop over rows, the compiler put a row in each lane and gathered their floats one by one.
  `simd::one_by_one` forbids that, and `simd::vector` stands in for a library function that was compiled without the wide vectors. A new compiler could undo either, and only the benchmark would show it.
- Halving a quarter of the CPU should have saved an eighth. A host saved 6%. In its cache's threads, vector code did fall from 32% to 20%, but copying rose by two points, and those threads are only a part of a host.
