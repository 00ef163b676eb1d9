# A state dict kept without a copy mixed two models

## How it showed

`best = model.state_dict()`, loaded later, gave old rows beside the latest dense weights.

## The cause

The dense tensors of a state dict are the live ones, and the rows are a snapshot.

## The fix

Each tensor of rows that is handed out is remembered weakly, with a checksum. Loading raises `RowsMismatch` if that very tensor comes back
unwritten after this process has changed its table.

Such a dictionary that went to a file later still mixed two models. `torch.save` and `pickle` show every storage to the functions given to
`torch.serialization.register_package`. embank's brings rows that have fallen behind up to date, so the file has the latest model, as in
PyTorch. It raises if they cannot be read any more, and under FSDP2, whose dense weights may have been copied by gathering them.

Still open: a late `clone()` or `deepcopy`, and writers that take the bytes themselves, such as safetensors, pass no such hook. Catching them
takes a subclass of `Tensor` in every state dict, or a read of the table in every step.

## What it cost

A CRC of the rows in `state_dict()`.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_state_that_was_not_copied_does_not_pair_old_rows_with_new_dense_weights`.
The two after it are for files, and the third shows what is open.
