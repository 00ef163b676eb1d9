# An average that was copied before `convert` got 4.0 in every value

## How it showed

`AveragedModel`, or a target network, paired its table with the converted model's stand-in.

## The cause

The stand-in had the shape (1, 1), which broadcasts to any other.

## The fix

It has the shape (2, 5), or (3, 5) for a table of two rows, so PyTorch raises. One row would still broadcast against a table of
width 1 or 5. A subclass of `Parameter` would break `fullgraph=True`, and FSDP2 replaces it.

## What it cost

State dicts, pickled models and optimizers' states with the old shape still load. `torch.distributed.checkpoint` compares shapes
itself, and needed [a fix of its own](old-distributed-checkpoint-refused.md).

## The test

`tests/pytorch/test_anchor.py`.
