# `convert` rounded `float64` weights in silence

## How it showed

The model computed something else afterwards.

## The cause

Tables hold `float32`.

## The fix

It refuses weights that `float32` cannot hold exactly.

## The test

In `tests/pytorch/test_convert.py`, `test_weights_that_float32_cannot_hold_are_not_rounded`.
