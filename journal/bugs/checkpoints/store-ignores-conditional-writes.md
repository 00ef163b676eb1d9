# Two saves replaced each other on a store without conditional writes

## Who found it

A model that tested stores and files as others make them.

## How it showed

Two trainers saved at once and took one number. Both succeeded, and nothing was left to resume from.

## The cause

`S3::publish` trusted `If-None-Match`, which some servers ignore.

## The fix

Before its first lock or first file with contents in a bucket, a process writes one probe twice. If both succeed, it refuses the store. Reading and holds still work there.

## What it cost

Three requests for each process and bucket. Such stores can no longer be saved to.

## The test

`tests/checkpoints/test_untrusted_stores.py`, its first test.
