# Checkpoints and deltas were wrong after a data folder was put back from a copy

## How it showed

The copy trained on and was checkpointed to the URL that the original had used. The checkpoint passed `verify`, and either never
restored or restored the other run's values. Readers applied wrong deltas without an error.

## The cause

A position was a bare log index. A copy has the same cluster id, history and epochs, so once its log had grown past the position,
nothing told the two apart.

## The fix

Each primary opens its epoch with a random mark (`LogEntry::Mark`). A shard keeps its last 1,024 marks in its header, and
manifests and cursors keep the mark beside each position. If they differ, a checkpoint writes that shard afresh and a delta raises
`CursorExpired`. A delta lists the marks of all that it covers, so a reader that has followed the other copy refuses it as
foreign.

## What it cost

A new log entry and header field, which older servers cannot read. Manifests and indexes have a new optional field and keep their
format numbers. Older files count as mark 0, so deltas may follow them, and a fork that ran past them wholly under the older release
cannot be noticed. Nor can a copy of a running machine's memory.

## The test

`tests/checkpoints/test_copied_cluster.py`, which also reads and builds on files of the older release.
