# Adam under `step_all_rows` was not PyTorch's

## How it showed

With gradients near `eps`, as from a mean loss over a large batch, rows moved far less than under `torch.optim.Adam`.
`OneCycleLR`'s betas were ignored. The README said that lazy Adam equals `SparseAdam`, which corrects its bias by the global step.

## The cause

Shards add `eps` before they correct the bias, as `SparseAdam` does. A push carries a rate, and no betas.

## The fix

The rule has a new field, `corrects_eps`, which `convert` sets for the tables that it makes with `step_all_rows`. Without it the
arithmetic is as before, so old logs replay to the same bits. A table that exists keeps its rule, and `convert` warns. Scheduled
betas raise, and name `cycle_momentum=False`. The README now says what guarantee 10 does.

## What it cost

A field at the end of a table's settings, which an older process refuses.

## The test

The tests of Adam in `tests/pytorch/test_settings.py`, and `adam_adds_eps_before_or_after_its_correction` in `crates/rows`.
