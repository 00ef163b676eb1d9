# Hooks, `backward(inputs=...)` and late freezing missed the rows

## How it showed

A post-accumulate hook never saw the rows' gradient. `backward(inputs=[weight])` gave them none. A table that was frozen after the
lookup was trained.

## The cause

Only one kind of hook was looked for, and only at a lookup. `inputs` got a copy of the rows. Nothing asked whether the stand-in
still wanted a gradient.

## The fix

Both kinds of hook raise, also in the backward pass and the step. `inputs` gets the stand-in. A frozen one keeps no gradient.

## The test

`hook_every_parameter_after_the_lookup`, `name_the_weights_that_a_backward_pass_is_for` and
`freeze_a_table_between_forward_and_backward` in `tests/twin/habits.py`.
