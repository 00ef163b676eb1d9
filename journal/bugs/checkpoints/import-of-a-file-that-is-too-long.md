# An import read a file that was longer than its header says

## Who found it

A model that tested stores and files as others make them.

## How it showed

After a download was resumed wrongly, 8,181 of 10,000 ids got other rows.

## The cause

Only a tensor that ran past the end was noticed.

## The fix

The tensors must fill the file exactly, as the format demands.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_file_that_is_longer_than_its_header_says_is_damaged`.
