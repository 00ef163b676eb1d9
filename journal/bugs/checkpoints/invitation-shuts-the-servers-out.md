# Root's first checkpoint failed on servers of another user

## Who found it

A model that tested the operator's tools.

## How it showed

`Permission denied`, in a folder that the servers own. Release 0.3 took that checkpoint.

## The cause

The caller's invitation lay in `rows/`, so the caller made that folder, as its own.

## The fix

On a file system the invitation lies beside the folder, which the servers make again. If the folder is a link, it still lies inside, or a link would be a right to write anywhere under the root.

## What it cost

One listing and one removal for each checkpoint or version in a folder.

## The test

`tests/checkpoints/test_servers_own_user.py`.
