# A pushed gradient is read-only, and optimizer state belongs to the table

## The problem

Two conveniences made the PyTorch layer guess what a loop meant.

- A table outside the dense optimizer needed no `zero_grad()`, since its step used the gradient up. So [skipping a batch and training against a critic looked alike](cleared-gradients.md), and
  [a gradient that was rewritten after its step missed the rows](../bugs/torch/rewritten-gradient-missed-the-rows.md). A gradient had six stages, and a watcher patched `GradScaler.step` and `Module.zero_grad`.
- A new or emptied PyTorch optimizer reset the rows' state. A global hook watched every optimizer for that, and [each](../bugs/torch/emptied-state-was-kept.md) [fix](../bugs/torch/separate-clearing-was-missed.md)
  [found](../bugs/torch/reset-of-the-head-was-refused.md) another way to empty a dictionary. One of them wiped the rows' state in a sound program.

## The rules

1. After its step a gradient can be read or cleared. Any other write raises, and so does a step that finds it again, unless a dense optimizer that holds the table steps on it again.
2. Only steps, restores and a reset that the caller asks for change the rows' state. A second optimizer says `rows_state="keep"` or `"reset"`.

Both watchers, both patches and the global hook for the state are gone, and a gradient has four stages.

## Choices, and what was tried

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a second backward pass raise? | In the lookup's backward, or where autograd adds to `.grad` | The second. `autograd.grad` writes nothing, and must work without a clearing |
| Is a pushed gradient read-only for good? | Yes, at first | No, until it is cleared. The first version refused two sound loops of the tests: one sums old gradients in place for a log, and one zeroes its gradients between the dense step and the rows' step |
| A step that a `GradScaler` skips | Leave the gradient fresh, or count the step | Count it. Otherwise a loop that never clears adds to an infinity for ever, and trains nothing |
| Tables that came with an optimizer in backward | Demand `zero_grad()`, or clear them in `step()` | Clear them, as PyTorch's and TorchRec's fused optimizers do |
| When does `rows_state="reset"` act? | In the constructor, or in the first step | The step. Lightning restores the tables before it makes the optimizer, and loads its state afterwards. A reset in the constructor would wipe every resumed state |
| A second optimizer loads its own state dict, as under Accelerate | Count that as "keep", or not | Not. Its label says `undecided`, so the question survives a load and a save |
| Which edits of the dense state raise? | All, none, or one guard | One guard at the step: the state had entries and has none, or a new separate optimizer holds the table. Leaving out the second half turned an error into a silent difference in a test. The guard never resets anything |
| An entry for the table in the dense state | Always, never, or if other weights have one | If PyTorch's rule would make one, which is for all but plain SGD. Always broke `torch.distributed.checkpoint` under plain SGD. The third option lost the entry on a rank of ZeRO that holds only the table |

## What stays a limit

Dropping a table's entry from `optimizer.state`, or clearing the empty state of plain SGD, leaves the rows' state and raises nothing. Under the second rule that is the defined result, and it differs from PyTorch's.
Noticing either needs a marker in that dictionary or a subclass of it, and [both failed](../bugs/torch/emptied-state-was-kept.md).

Under `in_backward` a loop can be refused only after its backward pass, [which has pushed](skipping-a-batch-under-in-backward.md). So the first push now waits for `step()`, at the price of one step's overlap.
A loop that clips or accumulates in every step raises with no row changed. One that begins to do so later still raises after the rows have taken that step.

## A roll-back to after a reset

A shard never answered "unchanged" for a row that had not been written since a reset, if the host held its state. It sent the row again, rounded for the new lease. A restored table does not know of the reset, so it
answered "unchanged", and the run's bits differed. Under a lease the shard now decides by whether the state is the first one, which a restore keeps.
An imported row is therefore sent again, and not confirmed, until its first step. Reads without a lease are as before. The cost was not measured.

## The attack

A model that had not written it compared the rules with plain PyTorch. It ran about 3,000 random loops that keep, clear, scale and reassign gradients under one or two optimizers, and it interrupted `step()` at every place where a signal handler can run.

| What broke | Cause | Now |
|---|---|---|
| A gradient that was kept, cleared after a separate dense step and assigned again moved only the dense weights, with no error | It was out of `.grad` during the rows' step, so it stayed set aside for ever | It is set aside only while the copy that was made of it waits for the rows |
| A second optimizer with `in_backward` raised in its first step that `zero_grad()` had come too soon | Only a push forgot an earlier clearing, and the first push was now held back | Holding it back does so too |
| After Ctrl-C in the first step under `in_backward`, the repeated step raised | The push counted as made before it was | It stays held back until the tables have accepted it |
| A scaled backward pass that raised made a later `in_backward` step raise, of any model. Tests failed by their order | A flag was cleared only at the end of the pass | The mark lives as long as the pass |

These gave PyTorch's weights: the held-back push on two hosts under `Join`, with a rank that has no batch or one, and with a NaN in the first steps; `rows_state="reset"` with a table that is unfrozen later, under DDP and on model-parallel ranks; and that across a `"keep going"` resume.

**A loop that starts to clip later under `in_backward` stayed a limit,** until [tentative steps](tentative-steps.md) ended it. Until its first clipping it is the same program as one that never clips, and by then its backward pass has pushed. Only holding every push back would end that, which is the same as turning the option off.
A push that the shards apply only after a commit from `step()` would end it too, but changes the protocol, and leaves only the transfer to overlap. The loop gets an error, where PyTorch's own optimizer in backward skips the clipping with none.

The changed tests follow from the two rules, and none was weakened otherwise.
