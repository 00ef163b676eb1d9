# Adam over all rows threw its weights far with `betas=(0, 0)`

## How it showed

After 200 steps on gradients of very different sizes, weights of 0.3 under `torch.optim.Adam` were 430 off under `step_all_rows`.

## The cause

embank works out a moment as `SparseAdam` does, by `v += (1 - beta) * (g * g - v)`. With a beta near 0 that rounds to 0 if the gradient is much
smaller than the last, and the step is then divided by `eps`. `SparseAdam` itself was as far off, and embank's lazy Adam had its very bits.
`torch.optim.Adam` decays first and then adds.

## The fix

A new table with `corrects_eps` and a second beta below 0.001 does that too, which its rule records as `decays_first`. At 0.001 the two ways
differ by 7e-7. Lazy Adam stays as `SparseAdam` is. Existing tables and their logs keep their bits. One with such settings is refused if
it is opened with its optimizer named again, so name none, or replace it.

## The test

`test_adam_is_pytorchs_without_any_memory_of_earlier_gradients` in `tests/pytorch/test_settings.py`.
