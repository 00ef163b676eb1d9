# `embank.local(path)` could not reopen a folder with another number of shards

## How it showed

A folder made with `shards=8`, or by `embank up`, raised an error about `--shards`, which the caller had not given.

## The cause

`local` always passed its default of 4.

## The fix

It passes the number only if neither the coordinator nor the server has a map in the folder.

## The test

`test_a_folder_keeps_its_number_of_shards` in `tests/client/test_local_folders.py`.
