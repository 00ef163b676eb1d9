# An import passed over parts in subfolders or with other endings

## Who found it

A model that reproduced the known issues.

## How it showed

It succeeded with 100 of 200 rows, and named no file.

## The cause

It listed one level, and dropped all names but `*.safetensors`.

## The fix

`import/listing.rs` looks at every name at any depth. Capitals count. A file that may be a part is an error, and others are named in a warning, so that a folder with a README or a tokenizer still imports.

## What it cost

The whole tree is listed.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_file_that_may_be_a_part_is_refused`.
