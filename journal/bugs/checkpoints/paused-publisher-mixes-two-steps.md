# A paused publisher mixed two steps in one version

## Who found it

A model that tested serving.

## How it showed

A job froze in a waiting `publish` and was restarted. On thawing it published its weights of step 10 with rows of step 60.

## The cause

Only a background version held a cut, and so only that compared its snapshots with one.

## The fix

Every version holds a cut. A waiting one that loses it cuts again only if none of the job's own tables has moved.

## What it cost

A waiting version can now fail, if a shard loses its snapshot while another job writes the same tables.

## The test

`tests/pytorch/test_publish.py`, `test_a_publisher_that_is_held_up_takes_no_later_rows`.
