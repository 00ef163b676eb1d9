# A pause between two lookups changed the bits

**Found by** a model that tested the cache.

**How it showed.** In a synchronous job under `compact`, an unannounced lookup returned otherwise rounded rows after a pause, with no event counted.

**Cause.** It shared a read with a batch that was being gathered early, if it came in time. Compact rounding depends on a row's neighbours.

**Fix.** On a synchronous host of one trainer, a lookup asks a shard only once the earlier ones are served. One that lacks no row waits for none.

**Cost.** A further round trip when two lookups lack rows at once. It was not measured.

**Test.** `test_a_pause_before_an_unannounced_lookup_changes_no_bit` in `tests/jobs/test_timing_and_bits.py`.
