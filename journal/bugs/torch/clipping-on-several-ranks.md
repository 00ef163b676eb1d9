# Clipping on several ranks found too small a norm

## How it showed

On four ranks `embank.torch.clip_grad_norm_` found half of PyTorch's norm, and took twice the step.

## The cause

It added up the ranks' squared norms. Ranks that use the same row must add up their gradients first.

## The fix

Each row has an owner, by a hash of its id. The ranks send their gradients to the owners in one all-to-all for each width, and add
up the owners' squared norms (`_exchange.py`). Gathering everything everywhere would have grown with the number of ranks.

## What it cost

A rank that clips sends and receives its rows' gradients once more in each step, as float32. That was not timed.

## The test

`clip` and `clip_under_fsdp` in `tests/pytorch/test_under_ddp.py`. Some seeds of `tests/twin/test_hosts.py` now clip.
