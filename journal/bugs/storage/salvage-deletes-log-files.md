# `salvage` deleted log files of the last copy

## Who found it

A model that reproduced the known issues.

## How it showed

With a middle log file absent, it removed those before. With that file put back, no row could be salvaged any more.

## The cause

It opened the log as a restart does, which removes leftovers, cuts the tail and changes the folder's mode.

## The fix

It reads through `ReadOnlyFs`, on which every change fails, and `LogRemains`, which replays up to the first missing or damaged record. If that comes before the first flush, the log still gives the tables and the extents their rows, where 0.3.0 gave nothing. It refuses to write its output into the folder.

## What it cost

Nothing.

## The test

`tests/cluster/test_salvage_of_logs.py`.
