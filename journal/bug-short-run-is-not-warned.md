# A short run is not warned that someone else writes its table

This bug is open.

## How it showed

A client took 28 more steps after another had written its table, and closed without a `StalenessWarning`. It kept its bounds, held nothing back, and counted the write in `foreign_writes`.

## The cause

A handle looks at that count only at every 64th of its updates, and in `Job.drain`. So a handle that is opened anew for each update never does.

## Why it is open

Looking once more at the end of `close` would do, since the counts can still be read then. That warning would come or not by timing wherever two clients write one table,
so every test that looks at warnings or at a program's output has to be gone through first. No fix was tried. No row is wrong.

## The test

`test_a_short_run_is_warned_of_an_outside_write` in `tests/jobs/test_mistakes.py`, which is expected to fail.
