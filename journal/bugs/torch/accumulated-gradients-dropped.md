# Accumulated gradients of the rows were dropped

## How it showed

After a backward pass that failed, earlier micro-batches were gone. So were they under `fp16_compress_hook`, if the last pass left
the table out.

## The cause

A failed pass's gradients had been added to the others, so all were dropped. And in half precision the stand-in's gradient comes
back as zero, which looked like `zero_grad()`.

## The fix

A pass keeps its gradients until it is over, and one that fails takes only its own with it. In a process group, a zero that DDP
may have written does not count as clearing.

## The test

`run_out_of_memory_between_two_backward_passes` in `tests/twin/habits.py`, and the script in half precision in
`tests/pytorch/test_under_ddp.py`.
