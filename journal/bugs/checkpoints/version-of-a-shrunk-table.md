# Versions of a shrunk table stayed large

## Who found it

A model that tested serving.

## How it showed

After 95% of the rows had gone, a version needed 21.6 times its rows.

## The cause

A chain was weighed against its first file, and a removal weighs 8 bytes.

## The fix

It is weighed against the shard's present share of the rows, if that is less.

## What it cost

One more round trip to each server.

## The test

`tests/serving/test_versions.py`, `test_a_version_shrinks_with_its_tables`.
