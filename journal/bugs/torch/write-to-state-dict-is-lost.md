# What was written to a state dict reached the dense weights and not the rows

## How it showed

`model.state_dict()[key].copy_(values)`, a usual way to load some weights or an average, left a converted table as it was, in silence.
So did `torch.distributed.checkpoint.load(model.state_dict())`, which loads in place.

## The cause

A state dict's dense tensors are the model's own, and its rows are a copy.

## The fix

The weight keeps the memory of the rows that it has handed out, until nobody else has it and its checksum has been compared once more
(`torch/_handed_out.py`). If they were written to, lookups, steps, saves and `revert` raise `WeightError` until a state dict is loaded. A later
`state_dict()` has the written rows, as in PyTorch, so `model.load_state_dict(model.state_dict())` completes the write. They are not written
by themselves, since in a job all ranks must do that together.

A lookup at first trusted the tensor's count of writes, so evaluation passed over a write through `data` or NumPy. Every lookup now compares the checksum.
Pickling the model, which also lost the write, raises too.

## What it cost

The rows of a state dict stay in memory until the next lookup, and take one or two more CRCs. While a state dict that was not copied is kept and no step is taken,
as in evaluation, every lookup takes a CRC of its rows.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_what_is_written_to_a_states_rows_is_not_lost_in_silence` and the three after it.
