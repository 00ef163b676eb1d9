# A new `ttl` was late on a quiet shard

**Found by** a model that read the scripts and tests. Release 0.3 did not have it.

**How it showed.** A trainer stepped rows of one shard only. Half a `ttl` after that was set, the other shard still had all its old rows.

**Cause.** A shard that gets none of a table's rows learns of its training from heartbeats, whose interval follows from the `ttl` that this shard last named. With none it is 30 s, which the new `ttl` takes for a pause.

**Fix.** A host without rounds tells every shard of a step within half a second, whatever it knows of a `ttl`. The reply names the `ttl`.

**Not built.** Passing a new `ttl` from one shard to the others would come too late for the silence before it. Judging a break by the `ttl` under which it began would let a real pause remove rows.

**Cost.** While it trains, such a host sends two empty reads a second to each shard that it has nothing else for.

**Test.** `a_shard_that_gets_no_rows_hears_of_steps_before_any_ttl_is_known` in `crates/cache/tests/cache/expiry.rs`.
