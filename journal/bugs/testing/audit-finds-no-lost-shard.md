# The audit found no lost shard after it had lost one

**How it showed.** On a busy machine `test_every_promise_holds_through_a_few_faults` wiped one holder of a shard and killed the other. No shard was `lost`, so `accept-loss` got no argument.

**The cause.** The audit's. It asked for the status 4 s after it had launched the holders, and the killed one took just that long to start. While a holder reads its disk its shards are
`waiting`, as they should be, and the question fell into those milliseconds. A holder that was slower still had its loss accepted without it, and the audit then missed its rows.
Nothing was promoted wrongly: the map named the paused backup as the next primary, but that epoch never became active.

**The fix.** The 4 s begin once both holders have said that they are ready.

**The test.** The same. With every restart delayed by 10 s it failed before and passes now.
