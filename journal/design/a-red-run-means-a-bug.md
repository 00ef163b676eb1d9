# A red run must mean a bug

**The problem.** CI refused four of six submissions, each for one or two tests that fail now and then. The run used under 20 of its 90 minutes,
and put about eight runnable threads on each core. Crowding found real races, but it also starved tests that judge time, and a failure left nothing to trace.

## What changed

- **The stages run in turn.** All builds come first. Ordinary tests then get two cores each, tests that depend on time four, and fault injections twelve. No limit, seed or workload changed, and nothing is retried.
- **The crowded layout stays,** as `make stress`.
- **Each failed Python test keeps its evidence** (`testing/evidence.py`). The report itself shows the load, the pressure and any failover, because CI may keep only its output.
- **A known issue's case that hangs or breaks fails the run.** It was skipped.

## Which tests are timed

| Option | Verdict |
|---|---|
| A mark on each test, and a lint that demands it | The lint needs the same scan, and the marks repeat its result in 220 places |
| **The scan sets the mark** (`testing/timed.py`) | Chosen. It marked 460 of 5,621 tests. A mark by hand covers what it misses, such as a sleep in a script that is held in a string |

A wrong guess of the scan changes only when a test runs, and never its verdict.

## The test that passed on any of three attempts

`test_it_holds_up_no_change_of_another_table` failed in 17 of 17 runs once it had one attempt, always with `the same min_count` and always after 3 s.
The three attempts had hidden a rule of the product that the test forgot: in a primary's first 3 s, every new `min_count` waits, since an earlier primary may have answered for that table.
The test now lets that time pass first, by setting a `min_count` on a third table. Its limit of 2 s is the same.

## The stray failures

| Test | Cause | Where |
|---|---|---|
| An idle agent sleeps | The product: a thread polled | [Fixed](../bugs/jobs/idle-agent-woke-for-its-sign.md). A failure now shows wakeups and pre-emptions apart |
| Pushes on a slow link | The product: lost bytes did not count as being on their way | [Fixed](../bugs/jobs/pushes-sent-again-on-a-lossy-link.md) |
| The lighthouse | The test changed its environment beside a thread that read it | [Fixed](../bugs/testing/test-crashed-its-lighthouse.md). The lighthouse still shares the rank's process, since starting a new one would change the test's timing. It now runs among the timed tests |
| The audit's `counting` | It [needs six cores](../bugs/testing/audit-finds-calls-late.md), and had four | It now has twelve or more, and a failure keeps its record |
| Many large frames | The test's caller was in line when the line jammed | [Fixed](../bugs/testing/sound-frame-was-in-a-jammed-line.md) |
