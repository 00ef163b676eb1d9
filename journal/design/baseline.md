# The baseline

The main job first ran whole at **`ac215cc`**: `make demo` trained a click model from PyTorch on a replicated
cluster, and `embank bench` ran all its workloads. Nothing had been profiled. Later speed is measured against that
commit, with these two commands, which are given here with today's names. There, write `criteo` for `clicks`, and
leave out `--no-labels` and `--lr`, which were then the defaults:

    embank bench --workload clicks --servers 4 --workers 16 --link-mbit 500 --wire int8 \
        --steps 1000 --warmup 50% --heldout 1k --lr 0.05 --data /dev/shm
    taskset -c 0-9 embank bench --workload standin --servers 2 --workers 4 \
        --steps 2000 --warmup 50% --no-labels --lr 0.05 --data /dev/shm

The first is the number that matters, samples a second on a limited network. The second is bound by CPU. Three
runs of each, on a 32-core AMD EPYC virtual machine that ran nothing else, with a new table:

| At `ac215cc` | Thousand samples/s | Pulled, pushed for each id | Bytes a sample | CPU-us a sample: servers, workers | p99 wait |
|---|--:|--:|--:|--:|--:|
| `criteo`, capped | 542 (539 to 553) | 0.075, 0.097 | 531 | 6.2, 12.7 | 54 ms |
| `standin`, 10 cores | 163 (163 to 171) | 0.257, 0.340 | 5,520 | 21.7, 19.8 | 24 ms |

The runs are in `benchmarks/results/baseline.csv`, and today's figures in [performance](../../docs/reference/performance.md).

The baseline's staleness rules were looser than today's and had not been put to the quality gate, so it moves fewer
rows than it should have.

On a virtual machine, touch the memory once before timing anything; [the benchmark's entry](benchmark.md) says why.
