# On PyTorch 2.6, `backward(inputs=[weight])` left the rows untrained

## How it showed

Found by running the twins on PyTorch 2.6. With a converted weight among `inputs`, the dense weights were trained and the rows were
not, with no error.

## The cause

The weight puts its anchor in its own place when PyTorch asks its class. In 2.6 `backward` does not ask the classes of its inputs.
The engine then skips the lookup, so nothing of embank's runs that could raise.

## The fix

On a version whose `backward` does not ask, the first `convert` wraps the function through which it calls the engine, and that
swaps the anchors in. Later versions are left alone.

## The test

`test_backward_for_a_weight_trains_its_rows_where_it_asks_no_subclass` in `tests/pytorch/test_older_versions.py`, and the habit
`name_the_weights_that_a_backward_pass_is_for` under `make test-old-torch`.
