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

A late `clone()` or `deepcopy`, and writers that take the bytes themselves, such as safetensors, pass no such hook. So when a step, a load
or a restore leaves such rows behind, their tensors become of a subclass whose first use reads the table again, and makes them plain
(`torch/_handed_out.py`). Tensors that share the memory, as after `detach()`, are found through the garbage collector. Nothing tells when a
NumPy array is read, so while there is one the rows are read after every step, with a warning.

`torch.tensor(rows)`, `torch.asarray`, `as_tensor` and `new_tensor` ask no subclass, but they do reach the dispatcher. That calls Python only for
a tensor that was born of a subclass, so while rows are behind, their tensor swaps its insides with such a one. A parameter that shares
their memory, as after `load_state_dict(assign=True)`, follows as an array does.

`other.data = rows` and `to_dlpack(rows)` ask nobody, and took the old rows. The swapped insides are now sparse and empty, so PyTorch raises for both, and for `torch.FloatTensor(rows)`.
`rows.detach()` serves in their place. Memory that was lent through DLPack, or kept as a storage, before the step is noticed by its counts of references, and follows as an array does.

## What it cost

A CRC and a copy of the rows in `state_dict()`, and another CRC at the next step if it is still there.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_state_that_was_not_copied_does_not_pair_old_rows_with_new_dense_weights`.
The two after it are for files. `test_a_late_copy_of_a_state_is_of_one_model` and those after it are for late copies, `test_a_late_copy_by_the_constructor_is_of_one_model` among them.
`test_rows_that_were_lent_through_dlpack_follow_training` and the three after it are for the last paragraph.
