# On PyTorch 2.6 the rows did not follow FSDP's divide factor

## How it showed

After `set_reduce_scatter_divide_factor(8)` on three ranks, the dense gradients were divided by 8 and the rows' by 3, with no error.
Found by reading for what does nothing on an older version, and then shown by a run on 2.6.

## The cause

The factor was read from attributes that 2.6 does not have, and their absence meant that none was set.

## The fix

2.6 keeps only a reduction that multiplies, and the factor is now read from that. It also still averages over HSDP's replicas, and over
all ranks unless it reduces in float32 or bfloat16. The rows follow it in both.

## The test

`divide_by_fsdps_own_factor` and the two scripts after it in `tests/pytorch/test_under_ddp.py`, under `make test-old-torch`. 2.6 runs
FSDP only on GPUs, so `tests/pytorch/fsdp_on_cpu.py` supplies the streams' methods and NCCL's reductions. NCCL itself was not run.
