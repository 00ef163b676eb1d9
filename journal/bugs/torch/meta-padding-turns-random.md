# The padding of a `meta` table turned random under `step_all_rows`

## How it showed

It gave zeros until the first `state_dict()`, load, resume or new optimizer after a step, and the values of the table's `init` from then on. A bag's `weight` showed those at once.
Found by an independent tester of the clients.

## The cause

Such a table imports nothing, so its padding counts as zeros only while it is not stored. `step_all_rows` pushed a zero gradient for it too, which stored it with its first values.

## The fix

A padding row that is not stored is left out of that push, and reads as zeros in a bag's weight too. Writing zeros in `convert` would race with other workers, and would not outlast a restore of an older checkpoint.
A padding that a tied module trains still starts from `init`, like any other row of that module.

## What it cost

A padded bag now reads that row where an `nn.Embedding` does. A table whose padding is already stored keeps it: load a state dict with zeros there.

## The test

`test_the_padding_of_a_table_from_the_meta_device_steps_as_in_pytorch` in `tests/pytorch/test_weight.py`.
