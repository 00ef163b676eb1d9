# Clipping left out the tables of another optimizer

## How it showed

It was found by reading. With two `embank.torch.Optimizer`s over one model, `clip_grad_norm_` neither counted nor clipped the second's rows.

## The cause

It takes the dense weights from the model, and the rows from the one optimizer that it is given.

## The fix

It raises if the model has a trained table which that optimizer lacks.

## The test

`test_clipping_a_model_with_another_optimizers_table_raises` in `tests/pytorch/test_gradients.py`.
