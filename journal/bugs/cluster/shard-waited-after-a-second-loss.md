# A shard waited for ever when a server from before an accepted loss returned

## How it showed

The shard was lost again during its rebuild. A holder of the earlier history was brought back, and the shard then neither served nor counted as lost.

## The cause

Rows were taken to fit a log whenever they reached its start. These had applied entries that the accepted loss went on without, so their replica rightly
refused the log, and the coordinator kept the pair.

## The fix

One rule now says whether rows fit a log, for repairs, recalls and `accept-loss` alike, and it knows what was given up. The shard is `lost`, and
`accept-loss` starts it from the returned copy.

## The test

`test_a_shard_that_is_lost_again_recovers_from_a_holder_of_the_earlier_history` in `tests/cluster/test_control_calls.py`.
