# An import kept a dead rank's values

## Who found it

A model that tested backups and restores.

## How it showed

A restarted rank added its ids again with other values. `finish` succeeded with the first ones.

## The cause

A shard keeps the first copy of a row. The dead rank gave no receipt, so the counts agreed.

## The fix

A shard notes an imported row that differs from the one it has, and `finish` then raises. Letting the later one win would let a dead rank's late call win too.

## What it cost

Nothing. The note is the count of overwrites, which is otherwise 0 until an import ends.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_restarted_rank_may_add_its_ids_again_only_with_the_same_rows`.
