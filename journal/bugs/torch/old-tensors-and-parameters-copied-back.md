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

Ranks that have taken unequal numbers of steps, and then broadcast or average `parameters()`, get an error that names
`dense_parameters`. After equal numbers the average only rounds. That raised too at first, now and then, so in a process group the
check allows 15 units in the last place, and a step moves the stand-in by 60. `average_the_ranks_parameters` shows it.

## The test

`copy_earlier_parameters_back` and `wrap_a_trained_model_again` in `tests/pytorch/test_under_ddp.py`, and
`tests/pytorch/test_anchor.py`.
