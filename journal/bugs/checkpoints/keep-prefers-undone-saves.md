# `keep` pruned an older good save, and kept those that a roll-back had undone

A review of 0.5 found it.

## How it showed

A job rolled back past two bad saves and saved again. The bad ones stayed, and the good save before the target went.

## The cause

Within an epoch, saves rank by step, so the undone ones outranked the earlier good ones.

## The fix

The prune counts undone saves last. A tester then showed that a prune of the `tables_url` still went by the numbers, and took the good save's rows. So after a roll-back, each save that stays gets a note with its place.

## What it cost

Whoever wants to return to an undone save has fewer further saves' time to do so.

## The test

`test_nor_does_it_push_out_an_older_good_one` in `tests/pytorch/test_whose_saves.py`.
