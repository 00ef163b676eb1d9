# What a cleared dense gradient means for the rows

**Replaced** by [a simpler rule](read-only-gradients.md): every step clears its gradients.

A table outside the dense optimizer needs no `zero_grad()`, since its step uses the gradient up. Release 0.3.0 also said that the gradient goes when the
other weights' are cleared. It did not, so a skipped batch trained the rows, and one overflow under a `GradScaler` stopped all training.

No rule can honour that sentence and PyTorch both. These two loops make the same calls in the same order:

| Loop | Calls | The rows should get |
|---|---|---|
| Skip a batch | `backward(); dense.zero_grad(); backward(); step()` | The second gradient |
| Train the rows against a critic | The same | Both |

| Option | Outcome |
|---|---|
| Always keep, as 0.3.0 did | Wrong in silence for the first loop |
| Drop when all dense gradients were cleared without a step (`aed50231`) | Lost the gradient after steps by hand, and in gradient surgery |
| Unless a weight has moved, or the loop calls the rows' `zero_grad()` (`b20b4b1a`) | Kept SAM's first gradient, and lost one after `model.zero_grad()` |
| Three more conditions, two of which raise (up to `b214091a`) | Lost one after `p.grad = None`, and in the first step of a loop that clears last |
| Drop only once a loop has been seen to leave the rows uncleared after a step | Not built: a critic that starts after a warm-up would fool it |
| **Never drop, and refuse the step** | Chosen |

A loop that has cleared a table's gradient in any way since its last step gets exactly PyTorch's behaviour. In any other, a gradient is *in doubt* once all
dense gradients of its pass were cleared before any optimizer stepped. The mark follows sums and scaled copies, and goes when the gradient is cleared or
replaced. A step on it raises before a weight moves. If the watch misses a clearing, as when only some weights are cleared, the gradient stays, as in PyTorch.

The first version refused too much, as a model that tested it showed. A step that a `GradScaler` skips now counts as a step. And a loop that goes straight on to step
the rows alone, as after a dense step by hand or in a warm-up, has asked for their gradient and gets it, as in PyTorch.

One gradient is still dropped unasked: that in which a `GradScaler` has found an overflow. The scaler has said that this step is skipped, so nothing is guessed.
