# Ctrl-C did not end a checkpoint while S3 was silent

## How it showed

The call went on for about 90 s. So did restores, exports, imports, prunes and readers.

## The cause

Waits for S3 never asked for an interrupt, which answers only once and only on the caller's thread. The cleanup then waited again.

## The fix

Every wait is made in slices. A location keeps an interrupt for all of its threads, and from then on a request gets 1.5 s, which lets an S3 that answers be
cleaned up. Once one has used that up, the others give up at once. No manifest is begun after an interrupt.

## What it cost

When one shard fails, the others' requests get only those 1.5 s too, so a slow S3 may be left with an incomplete upload.

## The test

`tests/checkpoints/test_interrupts.py`.
