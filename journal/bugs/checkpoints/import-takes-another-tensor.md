# An import took another tensor if `weights` was float64

## How it showed

A file had float64 `weights` and a small float32 matrix. The import replaced the table by the small one.

## The cause

"The only matrix" was sought among the types that can be read, and before `weights`.

## The fix

A tensor called `weights` always comes first. Otherwise a matrix counts whether or not it can be read, unless it holds indices or
flags. Nor is a matrix taken unasked beside a tensor with more values or of the same shape: the scales of weights that were packed into integers were imported in their place.

## The test

`tests/checkpoints/test_import_choice.py`.
