# The example refused `.parquet.gzip`, and `True` as a label

## How it showed

Both are what pandas writes.

## The cause

The reader went by a file's last ending, and cast labels to floats.

## The fix

It goes by the first bytes, and reads both words in any case.

## The test

In `tests/pytorch/test_clicks.py`, `test_a_file_is_known_by_its_first_bytes` and `test_labels_may_be_words`.
