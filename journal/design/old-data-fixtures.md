# Pinning what earlier releases stored

Protocol 6 retired three kinds of log entry and several fields. The only real old folder in the tests was of format 4, with one server and no extents, checkpoints or exports.
A misread of anything else would have passed every round trip.

| Option | Outcome |
|---|---|
| Build the old releases in CI | About a minute each on 32 cores, for bytes that never change |
| Encode old entries by hand | Tests what we believe the old release wrote |
| **Keep what they really wrote, and what they made of it** | Chosen: 134 and 150 KiB, and about 8 s for all tests |

`tests/cluster/earlier/write.py` runs under the old release. It trains, expires, evicts, deletes and loads, and then kills all nodes. It restarts a copy with that same release, and
records the rows, their counts, and the rows after one more step. That step is the only way to see the optimizer's state from outside. The test asks for the same bits.

A replica writes extents only after 128 MiB of log, so the script pushes zeros until then. Those vanish in the archive, but unpacked to about 570 MB, most of it used-up log files
kept for reuse. The archive keeps one of those, and unpacks to 270 MiB. Python's `tarfile` took 40 s over that in its streaming mode, and about a second otherwise.

The archives of formats 4 to 6 have only rows of four floats, in batches of eight. So no log had a compact block with a basis, or blocks of several widths, and a change of that decoder
would have passed. Format 7's adds rounds of widths 64 and 19 with 140 rows, and takes 312 KiB.
Format 8's takes about 400 KiB. It adds an `int16` table, 16 MB of rows on servers of 14 MB, a roll-back in the logs, three saves and two versions. Its state dicts have no fixture of their own.

The fuzzers' seeds for `agent`, `entries` and `replies` were bytes written by hand, and went stale unnoticed when the types changed. Those targets now build their seeds from values when they start.

A map names each server's data folder. In the fixtures of formats 6 and 7 that name was later replaced by a neutral one of the same length, and the maps' checksums were renewed. No other byte of their files differs from what the release wrote.

## Files that people make

An import gave rows the ids 0, 1, 2 whenever a file's tensor of ids was not called `ids`. Now any tensor that could hold ids stops it, with the two ways to say what was meant.
Guessing the only integer tensor would be wrong for a file with counts in it. For the same reason, int8 weights are read only from a file with exactly an export's tensors.

Token, certificate and key files were tried with other line endings and spacing, and all read the same. A reformatted manifest or index fails its checksum, and the message now says that this is a cause.

## What format 10 added

Format 10 adds a shard's third holder, that holder's role, whether a shard waits for a restart and a table's `num_embeddings` to the map, early tombstones to extents, and the training since each entry to a bounded table's counts.
A coordinator sends servers the maps that it still holds back. Format 10 also adds the log entry that refuses an oversized round, the note of that beside a closed writer, and each writer's place in its job, which stays if it is closed with gradients held. A version's manifest names the version before it. A log record's header now has
its epoch in 32 bits, and in the other 32 how far that has risen since the record before. Those bits are zero in every older log.

For windows, format 10 adds a table's `stride`, a round's moves, elected rows and lag, each job's last two lists of hot rows and whether it has flushed since, the writers that are in windows, and each table's sum of learning rates.
Rounds of earlier releases add nothing to that sum, since each copy replays a different part of them.

Logs up to format 9 may have pushes of `Contents::Excess`, with the rows that did not fit in a round. They are still replayed, but no host sends them.

## What format 11 added

Format 11 adds [a round's echo and each table's watch](tagged-visits.md), which a checkpoint's manifest keeps for each shard. A row's header now has a sketch of its last step in the top 8 of the 28 bits that numbered that step.
Rounds of rules 4 or lower still write and read all 28. In an older row those bits are zero until a job has taken a million steps, and after that they only add a little noise to one measurement.
