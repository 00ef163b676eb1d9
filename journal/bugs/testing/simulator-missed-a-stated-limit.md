# The simulator's checker does not allow for the loss of a shard's only whole copy

**Open. Found by** a run of new seeds.

**How it shows.** `compact` seed 1950000351 fails with "forked: entry 2 committed in epochs 1 and 8".

**Cause,** from its trace. After several restarts, one server alone had shard 0's rows on disk. Its disk was corrupted 0.4 s after a new backup had begun its copy. The simulator accepted the loss, and the shard began empty. [The guarantees](../../../docs/reference/guarantees.md#what-is-not-promised) do not cover a second loss before a rebuild ends, but the checker insists on every update after one harmed disk. This mode also drops the former copy that a real server would keep.

**Tried.** Nothing. The checker is unchanged, so the seed still fails. Nobody else has checked this reading.
