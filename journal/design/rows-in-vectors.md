# Rows in vectors

## The problem

A profile of 0.4.0 put the servers at four to eight times their floor for a row, and the cost was diffuse. Two parts were long scalar code: the codec's Rice codes,
and a round, in which each row took branches that nobody can predict and then one chain of roots and divisions. Throwaway patches for one table of 64 floats had brought
the servers to 0.92 with the first part in intrinsics, and to 0.89 to 0.92 with the second in columns. This entry is about the general code. No bit was to change.

All figures are from a 32-core virtual machine with AVX-512, whose load was 30 to 200. **Trust the ratios and not the times.** Old and new code took turns in one process,
or ran as two jobs at once on the same four cores. A job's ratio is the median of three pairs, with their range.

## What each change gains by itself

The jobs have two hosts of 8 trainers, rows of 64 floats and two servers. `standin` is filled first, and has a slack of 0.75.

| Change | Hosts, `clicks` | Hosts, `standin` | Servers, `clicks` | Servers, `standin` | Bytes |
|---|--:|--:|--:|--:|--:|
| The codec's kernels | 0.97 (0.96-0.99) | 0.98 (0.95-0.99) | 0.94 (0.92-0.96) | 0.93 (0.90-0.95) | Same |
| A round in columns | | | 0.96 (0.93-0.96) | 0.94 (0.93-0.97) | Same |
| Ids to the backup in full | | | 0.96 (0.92-0.97) | 0.99 (0.96-0.99) | +4.2%, +3.2% |
| A flat list of a push's gradients | 0.97 (0.96-0.99) | 1.00 (0.98-1.00) | | | Same |

The last two were switched on in the same runs, since one changes only the servers and the other only the hosts. In windows of 4 steps, on a young `standin`, they gave 0.96 (0.92-0.98)
and 0.97 (0.96-1.01), for 0.4% more bytes. Each job kept its digest. The columns were not timed by themselves in windows.

Multiplied, the servers are at 0.87 on both jobs. **That misses the marks of 0.80.** The columns gained about half of what the patch had. They came with three small changes that were not timed apart:
counts that are parsed without a branch, rows that are prefetched 16 ahead and not 8, and buffers that a small block no longer clears.

## The codec

The patch was a second codec, with pointers throughout. Here the codec is still written once, and ten inner loops are *kernels*, of which there are two sets.
The AVX-512 set uses pointers only in one masked load and one masked store, so it need not trust its input. These are ns for a row, old and new:

| Floats | Rows in a block | Encode a push | Decode it | Encode a pull | Decode it |
|--:|--:|--:|--:|--:|--:|
| 16 | 1,024 | 43, 32 | 25, 15 | 41, 32 | 28, 16 |
| 64 | 1,024 | 82, 64 | 47, 29 | 89, 69 | 58, 33 |
| 64 | 50 | 86, 70 | 49, 30 | 90, 73 | 58, 33 |
| 64 | 4 | 173, 148 | 94, 56 | 200, 168 | 126, 75 |
| 100 | 1,024 | 155, 119 | 81, 48 | 259, 205 | 159, 97 |
| 256 | 1,024 | 455, 376 | 243, 151 | 502, 400 | 298, 185 |

The patch took 57 ns to encode and 23 to 27 to decode, on a quieter machine, so the general code is within 1.1 to 1.3 times that. The portable set was rearranged to fit the kernels, and **has not been timed since.**

Tests compare both sets at every width, on whole blocks and damaged ones. The fuzzer does too, and ran 224,000 inputs in four minutes without a find.
`make test-arm` passes. It also found an old fault: on ARM a damaged `KeptGradient` could decode to NaN.

## A round

A round now takes three passes. The first merges ids, the second decodes and adds, and neither branches on whether a row is new to the round. The third finds 32 rows, and works out their leases,
rates and sums of squares with a row in each lane. It calls the very functions that a preview calls for one row. Rows of different tables go together if their tables have the same rule.
Rows with a move, and rows stored as `int16`, still step one at a time. This is `Shard::apply` alone, new over old, with the new codec on both sides:

| Hosts | Rows from each | Tables | First version | Kept |
|--:|--:|--:|--:|--:|
| 2 | 2,000 | 1 | 1.03 | 0.88 |
| 2 | 20,000 | 1 | 0.97 | 0.89 |
| 4 | 2,000, all hot | 1 | 0.93 | 0.78 |
| 64 | 50 | 1 | 0.95 | 0.85 |
| 64 | 50 | 26 | 0.98 | 0.89 |
| 250 | 48 | 800, of four widths | 1.06 | 0.98 |

The rows are draws, of which a host sends the distinct ones. With 800 tables a run has one row, and the time goes on finding tables. Old and new gave the same digests after each of 25 rounds,
on 60 random mixes of widths, optimizers, formats, storage and rates.

The first line's 262 ns for a pushed row divide as follows, by samples. The floors were measured on a quieter machine, so the distances are too large, perhaps by half.

| Stage | ns | Floor | Times the floor |
|---|--:|--:|--:|
| Parse counts, merge ids, plan the sums | 48 | 11 | 4.4 |
| Decode | 41 | 25 | 1.6 |
| Add | 16 | | |
| Search the index, find the row, lease, optimizer | 136 | 114 with all cores busy, and 70 alone | 1.2 to 1.9 |
| First values and the rest | 21 | | |

Only 30 of the 136 are now arithmetic. The rest finds the row and notes its change, and much of that is waiting for memory.

## Wrong guesses

- **The first columns gained nothing.** The loop over leases was not vectorised, and each row was looked up three more times, at 45 instructions each.
  The loop now works on a copy of the rule and has no logarithm that could panic, and a row is looked up once more. A new compiler could undo the former, and only a benchmark would show it.
- **The first kernels decoded narrow rows 1.3 to 1.7 times slower.** A `zip` over chunks was not inlined, and rows of 16 floats went through masked loads and stores. Loops over indices and plain half vectors cured it.
- The first fix for ARM compared in place of `min`, and changed nothing there. Only a minimum of integers did.

## What is left

In windows, with 64 hosts and 1,400 hot rows, a round's own passes are about a quarter of the servers' data threads. Serialising hot rows, the allocator and two functions that seem to build those answers take 16%.
Building that answer once for each round is untried. So are cheaper messages, streaming stores to arenas and a profile-guided build.

## The attack

A model that had not written this read the kernels and the columns, and found no fault. Only `load` and `store` take pointers, and a mask is used only for a slice of fewer than 64 bytes.

- **The codec** was linked into one program with that of release 0.4. AVX-512, the portable kernels and 0.4 wrote the same bytes for 30,007 blocks, and read the same bits in 180,042 decodes, five in six of them after damage.
  The blocks had up to 1,024 floats a row, with subnormals, the ends of `f32`, infinities and both kinds of NaN. Each inherited the buffers of the one before.
- **Rounds** came from three hosts, on all three wires, for twelve tables: five optimizers, widths from 1 to 1,000, admission, `int16`, and a checkpoint under way.
  Weights and optimizer states had the same digests in five runs: under 0.4; under this code; from 0.4's killed folders, replayed with AVX-512 and on an emulated Haswell; and on one server of each kind, with about 30,000 rows on disk on each.
- **Windows** have no older code to compare with. The test that kills and pauses a server gave the same bits with one of its servers on the emulated Haswell.

Plain ids to the backup and the flat list of gradients were read, and are not in those runs. A replay over a fuzzy scan was left to the shard's own tests. The changed tests are as strict as before.
