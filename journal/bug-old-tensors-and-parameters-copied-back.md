# Tensors taken before `convert`, and parameters copied back under DDP, did nothing

## How it showed

`weight.detach()` from before `convert` kept the first values. In a process group, copying saved `parameters()` back reset only
the dense weights.

## The cause

Nothing looked whether the weight's memory had another holder. The stand-in did not change with the steps in a process group,
because DDP copies it between ranks.

## The fix

The stand-in changes in every step, which all ranks take alike. After `Join` a rank adopts the value that DDP gave it. Training
warns once if the old memory is still held. It cannot raise, since the holder may be harmless, like the vectors given to
`from_pretrained`.

## What it cost

Ranks that average `parameters()` by hand now get an error, which names `dense_parameters`.

## The test

`copy_earlier_parameters_back` and `wrap_a_trained_model_again` in `tests/pytorch/test_under_ddp.py`, and
`tests/pytorch/test_anchor.py`.
