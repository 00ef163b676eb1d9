# A checkpoint hung on a store whose listings lack new files

## Who found it

A model that followed the leads of the testers of 0.3.

## How it showed

On an S3 mock that lists nothing, the command never ended.

## The cause

The lock was tried until a listing had its own file.

## The fix

It raises once no listing has had that file for 15 s.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_false_listings.py`, its last test.
