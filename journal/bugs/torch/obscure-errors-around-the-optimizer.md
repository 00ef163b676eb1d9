# `dense=LBFGS`, compiled autograd and a copied optimizer failed obscurely

## How it showed

Each ended in an error from deep inside, and LBFGS only after the rows had stepped.

## The cause

None of them can work, and nothing said so.

## The fix

Each raises an error that says what to do. A copy raises only when it steps, since a model that holds its optimizer must still be
copied.

## The test

The last two tests of `tests/pytorch/test_settings.py`, and `test_compiled_autograd_is_refused_by_name` in `test_gradients.py`.
