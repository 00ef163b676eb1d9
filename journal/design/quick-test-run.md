# A test run of eleven minutes

`.ci/run` took 50 minutes on 32 cores at `ab2880d4`. It made six passes of the compiler in a row, and then ran the Python tests on eight workers.
At `30c7de4f` it took **652 s** in a fresh clone on a quiet machine of that size, with about a third more Python tests. That is one run.

| Stage | Begins at second | Takes, s | Cores |
|---|--:|--:|---|
| Installing | 0 | 21 | All |
| The planted build, the release build | 21 | 70, 116 | All |
| Lint, then the build without planted bugs | 21 | 260, 72 | 20, at low priority |
| Rust tests | 21 | 631 | The same 20, at low priority |
| Python tests, on 20 workers | 137 | 512 | The same 20 |
| Fault injections, on 3 workers | 137 | 234 | The other 12 |

## What each change gained

- **uv in place of pip:** 18 s, where pip took about 3 minutes. So Cargo need not start during the download. uv ignores pip's settings, so `INSTALL` can bring pip back.
- **Stages side by side.** Their times add up to 1,916 s, though each would be quicker alone.
- **Ranks from a fork server, nodes without NumPy, and nextest** were not timed one by one.

## What went wrong

- Forked ranks ignored a test's `PYTHONWARNINGS`, and shared one hash seed. A review found both.
- Commands start 0.25 s sooner, which exposed a race: `accept-loss` gave up after 10 s, just before a new coordinator's wait of 10 s ended. It now waits 60 s.
- Twenty of the simulator's tests ran at once, each on twenty threads. Now five do.
- One run shared the machine with long checks, at a load of over 400. A fault injection then saw a lookup of 2.6 s, where 2.5 s are allowed. That test is unchanged, and passed in the runs before and after.
  The load is the likely cause, but that was not shown. In the same run a test counted `Busy` as an accepted push. It failed again on a starved core, and was [replaced](tests-changed-with-the-new-rules.md).
- The serving benchmark gave its trainers no core on a machine of two, and divided by zero if no step ended around a short delta. Both are fixed.

## On two cores

The stages then run in turn. A random 180 of the Python tests and three of the 14 fault injections passed on two cores, in 9 minutes. Memory was not limited, and the Rust tests were not tried.
The whole run uses 220 CPU-minutes, so expect two hours or more.

At `182601c6` another random 110 of the Python tests passed there in 4 minutes, and at `92f56d1b` 72 of the 919 Rust tests did in 3.6. Other work shared those cores, the builds had more, and memory was again not limited.

## `make check`

These are single runs on a machine with a load of 120 to 270, so the processor's time says more than the clock's.

| After | Seconds | Processor's seconds |
|---|--:|--:|
| One line in `cli`, on 8 shared cores | 67 | 85 |
| One line in `embank.torch`, on the same | **210** | 382 |
| One line in `cli` and a merge of other crates, with no incremental state, on all cores at low priority | **256** | 1,378 |

The aim is 180 s. In the second case 862 scenarios take nearly all of the time. In the third the product is compiled twice, for the package and for the tests.

## What is left

The 12 quiet cores idle for the last 280 s. Giving them to the other stages then might save a minute and a half.
