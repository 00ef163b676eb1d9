# An earlier version's distributed checkpoint was refused

## How it showed

`dcp.load` raised "Size mismatch ... anchor_weight.exp_avg" for a checkpoint that the guide's recipe had written before the stand-in for
a weight changed its shape. Under FSDP2, `set_state_dict` with `broadcast_from_rank0` raised on one rank and left the other waiting.

## The cause

PyTorch compares or slices the saved tensors before any module or optimizer sees them, so embank's own handling of the old shape came too late.

## The fix

`_old_checkpoints.py` wraps those two functions of PyTorch's, once the program has imported them. The planner passes over entries of the
shape (1, 1) that belong to a stand-in, and the broadcast expands them. Every other entry is treated as before.

Saves that the earlier version wrote were then resumed to the same outputs: distributed checkpoints, full and plain state dicts and
`embank.torch.save`, alone and under DDP and FSDP2, and Lightning's checkpoints in one process.

## What it cost

embank changes two of PyTorch's functions, of which one is private. If a version of PyTorch lacks them, such checkpoints are refused again.

## The test

`tests/pytorch/test_old_checkpoints.py`.
