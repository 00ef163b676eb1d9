# A failover failed a free-running worker's waiting `publish`

## Who found it

A model that tested the fixes of serving.

## How it showed

It raised `Conflict`. The rule that a version is of one step had brought this in.

## The cause

No new cut was taken once the job's own tables had moved, as they always have beside free-running workers.

## The fix

A free-running worker takes a new cut, as one with `members` does.

## What it cost

Nothing.

## The test

`tests/pytorch/test_publish.py`.
