# A reader that had gone back for a peer refused sound numbers

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

It said that two versions had had the number.

## The cause

Its steps forward again passed for numbers that begin again.

## The fix

It remembers having gone back, until it has caught up.

## What it cost

Nothing.

## The test

`tests/serving/test_old_rows.py`, `test_a_reader_that_went_back_for_a_peer_keeps_the_numbers`.
