# Long rounds and cheaper rows, measured

Long rounds, a vector codec and rounds in columns were built against marks that came from simulation and from throwaway patches. This entry times the real code against release 0.4.0 (`6778d184`).

Each comparison ran on a fresh virtual machine with 32 AMD EPYC cores, with release builds, the old and the new one in turn, three times each. Tables give all three runs, in order.
**These cores have no AVX-512, so the codec's new kernels never ran.** Every run passed its check that each update was applied once. Runs in windows skip the ramp, and claim nothing about the loss.

## Delay: every mark is met

The new build is `6753319e`. Four native hosts train `clicks` at batch 256 on four servers over loopback, with a model that sleeps for 43 ms. The last 200 of 300 steps count.
Four such jobs ran at once, each on eight cores of its own. A *mature* table imitates an old one with `--slack 0.75`. `make bench CASE=delay` runs the same trials, with a relay of its own.

| Figure, in ms | Table | 0.4.0 | In windows | Mark |
|---|---|---|---|---|
| An undisturbed step | Young | 47.6, 47.4, 47.2 | 46.7, 46.6, 46.7 | |
| | Mature | 46.6, 46.3, 46.1 | 46.5, 46.6, 46.8 | |
| A step, with a round trip of 20 ms | Young | 69.6, 69.8, 68.9 | 46.5, 46.7, 46.5 | 47.3: met |
| | Mature | 68.4, 68.2, 67.9 | 46.4, 46.7, 46.4 | 47.3: met |
| The longest wait, with pauses of 100 ms | Young | 104, 100, 103 | 7, 8, 10 | 20: met |
| | Mature | 102, 103, 86 | 8, 8, 9 | 20: met |
| The same when a server is killed | Young | 140, 132, 132 | 9, 7, 8 | 50: met |
| | Mature | 95, 159, 130 | 7, 7, 8 | 50: met |
| The same with pauses of 300 ms, at stride 16 | Young | 286, 298, 293 | 14, 16, 15 | 20: met |
| | Mature | 301, 284, 298 | 16, 13, 11 | 20: met |

The stride is 4 unless said, and all 200 steps were in windows. The faults left no trace, since an undisturbed run's longest wait was 8 to 11 ms at stride 4, and 12 to 17 at stride 16.
For each build, stride and table, all runs gave one digest, whatever the delay or fault. The jobs had about 1,040 hot rows at stride 4 and 1,290 at stride 16. At this commit the slack did not yet reduce them.
The barrier and the all-reduce are not delayed, so the round trip is only that to the servers.

32 hosts on 32 servers at batch 1 had the machine to themselves:

| For a step | 0.4.0 | New, a round in every step | Stride 4 | Mark |
|---|---|---|---|---|
| Its time, ms | 50.3, 50.2, 50.5 | 50.1, 49.9, 50.0 | 46.0, 46.0, 46.0 | 1.15 of the model: met, at 1.07 |
| The hosts' CPU, ms | 112, 113, 117 | 112, 108, 112 | 55, 55, 55 | |
| The servers' CPU, ms | 149, 153, 160 | 154, 147, 152 | 47, 48, 49 | With the hosts', 0.4 of 0.4.0's: met, at 0.38 |
| A host's frames | 64 | 64 | 8 | |

On this machine 0.4.0 already takes only 1.17 of the model's time. The 1.45 from which the mark was set had been measured on six cores.
