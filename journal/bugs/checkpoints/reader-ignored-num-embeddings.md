# Readers gave an untrained row for an id that TorchRec trains as row 0

## How it showed

An id beyond `num_embeddings` was scored differently in serving than in evaluation.

## The cause

Only the trainer knew the bound.

## The fix

The versions, saves and exports that the trainer's client writes record it, and readers take row 0. `embank serve` sends such an id to the part that has row 0, and a `Reader` that lacks that row raises. Trainers also put the bound in the catalog, beside the padding, for the files that other programs write.

A bound that stayed there would hide the rows of a later trainer with larger ids. So any other trainer, native or PyTorch, takes it out, as does an `overwrite` beyond it.

## The test

In `tests/pytorch/with_torchrec/test_readers_and_sorted_state.py`, `test_a_reader_gives_an_id_out_of_range_what_the_model_does`.
