# A stuck reader gave up its sound version

## Who found it

A model that tested serving.

## How it showed

Fourteen versions after a file was damaged, it served nothing.

## The cause

It applied the other shards of each later version, until those filled its memory.

## The fix

A file that has failed is read through before any row changes for a version that needs it.

## What it cost

That file is read twice once it is sound.

## The test

`tests/serving/test_staying_up.py`, `test_a_reader_spends_no_memory_on_versions_that_need_a_damaged_file`.
