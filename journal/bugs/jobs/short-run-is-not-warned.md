# A short run is not warned that someone else writes its table

## How it showed

A client took 28 more steps after another had written its table, and closed without a `StalenessWarning`. It kept its bounds, held nothing back, and counted the write in `foreign_writes`.

## The cause

A handle looked at that count only at every 64th of its updates, and in `Job.drain`. So a handle that is opened anew for each update never did.

## The fix

The client counts the updates of each table, whichever handle takes them. Once it has closed, whether it was asked to or was dropped or the program ended, it looks once more at each table that it has trained.
A filter that makes that warning an error costs no update, and does not replace an exception that is on its way up. A `close` that raises does not warn as well.

## What it cost

Where two clients write one table, timing decides whether the last look finds anything. So `tests/conftest.py` hides that one warning, which has words of its own, from the tests that do not ask for it.

## The tests

`test_a_short_run_is_warned_of_an_outside_write` in `tests/jobs/test_mistakes.py`, and the four after it.
