# Five gaps in the fixes of parts, roundings, prunes and numbers

## Who found it

A model that tested those fixes.

## How it showed

Parts like `rank2-rows-0-16` came in their writers' order, and `node1-rank2` was refused. A save did not resume on a backup of its rounded rows. A prune took a save of 0.3 that a job had gone back to. A publisher forgot its numbers under a trailing slash.

## The cause

Each rule missed a second form: a later count in the name, `Moment.follows`, a roll-back's own note, and another spelling.

## The fix

Every word of the names that proves an order must prove the same. `follows` knows the rounding. A roll-back ranks its note after both kinds. The publisher ignores the slash.

## What it cost

`part0-rank1` beside `part1-rank0` is refused too.

## The test

New cases in the tests of those four fixes, in `test_import_of_named_parts.py`, `test_moments.py`, `test_holds.py` and `test_old_rows.py`.
