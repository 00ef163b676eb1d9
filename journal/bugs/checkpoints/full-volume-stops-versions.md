# A full volume stopped versions for good

## Who found it

A model that tested the operator's tools.

## How it showed

Every `publish` failed for lack of room, even with `keep=1`.

## The cause

Only a success pruned.

## The fix

A version that cannot write prunes too, and clears what killed publishers have left.

## What it cost

Nothing.

## The test

`tests/serving/test_versions.py`, `test_a_version_that_finds_no_room_makes_some_for_the_next`.
