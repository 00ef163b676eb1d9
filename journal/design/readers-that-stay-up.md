# Readers that stay up

## The problem

A model that tested serving took sets down in six ways while a sound version was at hand. Readers compared bare numbers, and one local change
made a reader forget all that it had loaded.

## Agreeing on a version

The rejected options were argued, and not built.

| Option | Verdict |
|---|---|
| Elect a reader that chooses | It needs a quorum, which a set of two lacks when it matters |
| All aim at the latest when they have none in common | A slow reader finishes a version that has since been pruned, so the quick one can never take it |
| **Each says what it holds and what it is loading** | The others load the same version at the same time. Four more fields in a call that was there |

A reader releases a version only when all parts hold a later one in common, by id. A silent peer's last list counts for a minute, but holds nobody up.
A reader goes back only for a peer that says it is stuck. It stops leading at six versions, or when the old ones take half of its spare memory.

With one reader four times slower than the other, lookups had failed for 12 to 14 s. In one run afterwards, 0 of 905 failed.

## A shard whose position is unknown

| Option | Verdict |
|---|---|
| Have servers send more of their lineage, so that the series lasts | It mends the failover, but not a lost file |
| Keep the position if the chain lists the shard's last file | It saves the downloads (510 old files became 0), but a chain whose tail was merged still sets rows back |
| **That, and otherwise take the chain newest file first** | Only rows that really differ take memory, whatever the reason for the reload |

## Old rows with no error

A reader whose publisher has died goes on serving its last version. It sees the same files as one whose job has finished, where that is right,
so no rule of the reader's can tell them apart. A damaged file can be told, but to fail on it would take all sets down at once.
Every answer names its version, step and time, and callers can alert on those. This stays as it is.
