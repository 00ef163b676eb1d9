# A server's failover made readers load everything again

## Who found it

A model that tested serving.

## How it showed

Readers fetched 510 old files for a change of 5%, ran out of memory and served nothing meanwhile.

## The cause

A new series cleared all shards' positions, and old files set rows back on the way.

## The fix

A shard keeps its place if the chain still lists its last file. Any other takes its chain newest file first. See [the design](../../design/readers-that-stay-up.md).

## What it cost

A set of the changed ids of each shard that is being loaded.

## The test

`tests/serving/test_staying_up.py`, `test_a_lost_file_makes_a_reader_fetch_no_other_shards_old_files` and `test_a_reader_that_takes_whole_chains_again_sets_no_row_back`.
