# With only a `min_count`, a synchronous job gave other bits in each run

**Found by** a review of 0.5.

**How it showed.** Two runs on the same, mostly unique ids admitted different rows, once a shard counted more ids than it keeps.

**Cause.** The sweeper dropped candidates on a timer, and chose them by a sample. So timing decided which counts began again before an id's second occurrence.

**Fix.** Forgetting a count and freeing its memory are now two things. Before each round the primary logs a line, if the table counts too many, and older candidates count as never seen from that entry on. Every replica keeps a census of its candidates by their last entry, so the line needs no walk and is the same after a failover. The sweep only frees what is behind it. Two simpler ways were turned down on paper. Having rounds wait for a sweep would stop a job for seconds, at a hundred million candidates on a shard. Keeping the last so many sightings would forget counts in a table that is far below its limit.

**Cost.** Each counted id changes an ordered map once or twice, which was not timed. The map takes about 24 bytes for each of up to 64 groups of an entry's candidates. Counts now go strictly oldest first, whatever their size. A checkpoint dates candidates by the second, so a job that is resumed from it can forget others than the run that went on.

**Test.** `which_ids_are_admitted_depends_on_no_timing_and_no_failover_while_counts_are_forgotten` in `crates/replica/tests/rounds/retention.rs`.
