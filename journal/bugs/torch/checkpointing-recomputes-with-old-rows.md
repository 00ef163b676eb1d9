# Activation checkpointing recomputed with an earlier step's rows

## How it showed

With reentrant checkpoints, repeating ids and training in `eval()` mode, the gradients belonged to old rows.

## The cause

A recomputation took any remembered call with the same ids, however old.

## The fix

A step forgets them all.

## The test

`recompute_the_same_ids_in_and_out_of_training_mode` in `tests/twin/habits.py`.
