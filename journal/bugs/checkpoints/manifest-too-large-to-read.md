# A checkpoint succeeded with a manifest that was too large to read

## How it showed

With 1,100 tables under a schedule of learning rates, the manifest took 75 MB, and every reader called it damaged.

## The cause

Writers had no limit, and readers one of 64 MiB.

## The fix

Both have one limit, of 1 GiB, which is over three times what the most tables with the most rates need. So manifests that were
written before can now be read. A manifest or an export's index is also parsed before it is published, and a restore sends the
rates 256 tables at a time.

## The test

`a_manifest_is_published_only_if_it_can_be_read_and_the_largest_can` in `crates/checkpoint/src/manifest.rs`.
