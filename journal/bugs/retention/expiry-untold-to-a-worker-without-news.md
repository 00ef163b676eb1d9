# A worker without news of its shard was not told that a row had expired under its update

**How it showed.** A worker updated a row without a lookup. It had never heard from that shard, or not since an outage of it. The update was cut off, the row expired, and nothing was raised.
The developer of [the check](expiry-in-a-cut-went-untold.md) found it by reading the code, and another showed it.

**The cause.** An update was dated by counting on from the shard's last answer. Without one it had no date. After an outage the date was too late, since the shard's time stands still and the worker's does not.

**The fix.** A shard first supposes that the update is as old as that last answer, or as the log. If a row could then have expired under it, the shard answers `Undated` with its time.
The worker subtracts the update's age, and sends the push again at once (`PushedRows::made_since_ms`). That date is never too late, so no expiry is missed (`crates/shard/src/late.rs`).

**What stays.** The date is too early by any outage that follows the update. So a worker can be told of a row that had expired just before its update. It takes an outage of over a sixteenth of `ttl`, or an answer that is held up as long,
and a row that expired more than that long after the worker last heard from the shard. The error names that doubt. A shard's log does not say when its outages were, so it cannot do better.

**The cost.** That error. A round trip for a worker that has been silent for a sixteenth of `ttl` and updates an id that may have expired since. A new field in such a push, and a new refusal. 8 bytes for each row that holds updates.

**The tests.** `a_worker_is_told_that_has_not_heard_from_the_shard_...` and the two after it, in `crates/cache/tests/cache/expiry.rs`.
