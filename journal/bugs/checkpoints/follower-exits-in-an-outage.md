# A follower that was started during an outage exited

## How it showed

After a power cut, `export --follow` came up before the cluster, gave up after its timeout, and readers went stale.

## The cause

It connected once, outside the loop that waits out outages.

## The fix

Connecting is part of each round. A wrong token and Ctrl-C still end it.

## The test

`test_a_follower_waits_for_a_cluster_that_is_not_up_yet` in `tests/checkpoints/test_followers.py`.
