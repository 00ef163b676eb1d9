# A damaged `dense.pt` loaded

## How it showed

With one page zeroed, `resume` gave a thousand wrong weights.

## The cause

`torch.load` ignores the archive's checksums.

## The fix

`resume` checks them first and raises `FileDamaged`, and `save` always writes them. An earlier file that has none still loads.

Flipping a bit in each byte of a file in turn then found one that no checksum covers: it marks a tensor's entry as a folder, and PyTorch
returns whatever was in its memory. That is refused too.

## What it cost

One more pass over the file, in memory.

## The test

In `tests/pytorch/test_save.py`, `test_a_damaged_dense_file_is_refused_before_anything_is_loaded`.
