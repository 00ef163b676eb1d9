# Skipping a batch under `in_backward`

*Superseded by [tentative steps](tentative-steps.md), which is the first option below. The reason against it was wrong.*

`backward()`, `zero_grad()`, `step()` [raises](../bugs/torch/in-backward-ignored-a-skip.md), but the rows have taken that batch. This follows from the option's meaning.

Up to the end of `backward()`, a loop that will skip the batch makes the same calls as one that will not. For the second, the option promises that the gradient is on its way by then. So it is for the first too.
A shard may have applied it, and other hosts may have read the result, before `zero_grad()` is called.

| Option, none of them built | Why not |
|---|---|
| Send early, and apply only on a word from `step()` | The round trip that the option hides would follow `step()` again. That is the default's timing |
| Undo the step | Adagrad's and Adam's state, and rounding, cannot be inverted to the bit, and others have read the rows |
| Raise in `zero_grad()` | It is after the push too. Clearing there is also how a loop answers a refused NaN |

PyTorch's `apply_optimizer_in_backward` and TorchRec's fused tables take such a batch too, and say nothing. The option is off by default, and its description says that gradients cannot be dropped.
A batch whose rows' gradient is not finite is still refused before the push.
