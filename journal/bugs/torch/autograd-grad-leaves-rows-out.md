# `autograd.grad` left the rows out

## How it showed

A gradient penalty lacked the rows' part, and a step by hand never trained them.

## The cause

It returned the stand-in's gradient, which is next to nothing, as a plain tensor.

## The fix

The lookup's backward pass raises if the stand-in's gradient is to be returned.

## What it cost

Code that only logs `autograd.grad(loss, model.parameters())` must now ask for `dense_parameters`.

## The test

`penalise_the_gradients_norm` and `step_by_hand_with_autograd_grad` in `tests/twin/habits.py`.
