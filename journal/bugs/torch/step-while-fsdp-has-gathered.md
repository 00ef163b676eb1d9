# A step raised while FSDP2 had the weights gathered

## How it showed

A `forward` between `backward()` and `step()` leaves the root's weights gathered. The dense step then raised `WeightError`, after the rows had stepped.

## The cause

The optimizer holds the sharded stand-in, and the module has another while it is gathered. So the hooks around the step did not find it.

## The fix

They ask FSDP for the sharded one.

## The test

`step_while_fsdp_has_the_weights_gathered` in `tests/pytorch/test_under_ddp.py`.
