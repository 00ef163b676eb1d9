# Two reports misled, and killed writers' drafts stayed

## Who found it

A model that listed the known issues.

## How it showed

`embank restore` found no checkpoint in a folder of saves. The first lines of `status` and `top` called a cluster healthy that refused writes. A draft stayed for ever.

## The cause

Nothing looked for these cases.

## The fix

The restore names the subfolder `tables`. It does not go there itself, since the latest checkpoint there may be a failed save's. Both first lines count the full servers. A prune removes day-old drafts.

## What it cost

Nothing. The fields of `status --json` are unchanged.

## The test

The last two tests of `tests/checkpoints/test_holds.py`, and `tests/cluster/test_full.py`.
