# A NaN raised on one rank only, and ruined the others

## How it showed

The other ranks pushed their rows, and stepped their dense weights on the NaN that DDP gave them.

## The cause

`step()` looked only at its own rank's rows, though the stand-ins' gradients bring every rank the news.

## The fix

It raises if a stand-in's gradient is NaN. Under FSDP2 only two ranks have that gradient, so one number is reduced whenever FSDP
has reduced it. Under `in_backward` the dense gradients tell, but the other ranks' rows have taken their step by then. A
collective in `step()` itself would hang where a rank leaves a step out, which now raises and names it.

## What it cost

One small all-reduce for each backward pass under FSDP2, and a sum over the dense gradients under `in_backward` on several ranks.

## The test

The three `skip_a_` scripts in `tests/pytorch/test_under_ddp.py`.

## What is still open

A finite gradient above 1e12 is refused only by its own rank, and under `in_backward` the other ranks have pushed before any can
know. The stand-in's gradient cannot carry the size, since scaling and clipping come after it. `tests/known_issues/test_pytorch.py` shows both.
