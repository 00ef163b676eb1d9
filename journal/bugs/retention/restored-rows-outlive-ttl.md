# After `accept-loss`, restored rows outlived their `ttl`

**How it showed.** Once a shard had been emptied, every later checkpoint restored the other shards' rows as new, and they stayed so for as long as the cluster had run.

**The cause.** Rows are dated by their own shard's time, and the manifest had only the least of all shards' times. Any outage of one shard did the same, by its length.

**The fix.** The manifest has the greatest, and how far each shard was behind it. A restore adds that to the dates in the shard's files. Tables that were made or restored together have the same lag, so a shard has few entries however many tables there are.

**The cost.** A restore copies each block of rows once more.

**The tests.** `test_ages_outlive_a_chain_of_checkpoints_...` in `tests/checkpoints/test_retention_restored.py`.
