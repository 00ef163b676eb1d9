# Under FSDP2 rows lost a gradient that was reduced in another backward pass

## How it showed

An independent tester compared training under FSDP2 with plain PyTorch's. In two cases a table's rows never moved, and nothing raised:

- The lookup was inside `checkpoint(..., use_reentrant=True)`, and the checkpointed part was not the table's unit.
- Gradients were accumulated with `set_requires_gradient_sync(False)` and `set_reshard_after_backward(False)`, and the step's last pass skipped the table.

If the earlier pass had resharded or synchronised, the rows trained, but `zero_grad()` of the dense optimizer could miss them. So could scaling by hand.

## The cause

The rows' gradient is dropped when the stand-in's is cleared. The pass with the lookup left that gradient on the gathered stand-in. FSDP took it from
there in another pass, which had no lookup of the table, and the `None` that it left passed for `zero_grad()`. A reentrant checkpoint runs a pass of its own.

## The fix

Whenever FSDP gives the sharded stand-in a gradient, the rows' follows that one. The hook that hears of it was only there for several synchronous ranks, and
now a lookup adds it on one rank and on free-running ones too. FSDP also takes a gradient without reducing it, to keep it in the `reduce_dtype` or until HSDP's
all-reduce. So before a gathered stand-in's `None` counts as `zero_grad()`, FSDP is asked whether it has done that.

## The cost

A few attribute reads for each lookup under FSDP2, and reliance on two more of its private attributes. With CPU offloading, FSDP waits for the copy of a gradient
that has a hook. That now holds for the stand-in's on one rank and on free-running ones too. Neither was measured.

## The test

`tests/pytorch/test_late_reductions.py`. It leaves out one layout on older PyTorch: 2.6 does not reduce a resharded unit that the last pass skips, so a
plain table misses that step there.
