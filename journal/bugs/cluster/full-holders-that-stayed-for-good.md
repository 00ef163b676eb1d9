# Three ways in which a full holder stayed for good, and one in which a slow one went

**Found by** a tester, who attacked [the rule that no copy is spent](../../design/no-copy-is-spent.md). The first three came with that rule, and were in no release.

| How it showed | The cause | The fix |
|---|---|---|
| `embank tolerate ADDRESS 1` hung while an archive's disk was full | Third holders were given up only by shards whose holders were all well. A repair used to drop the full one | A full disk no longer holds that up, and is the one that goes |
| A full server was not relieved by a server that had been called slow | Only drains and missing copies could use such a server | A full disk may too, if there is no other, and no trial holds it back |
| Two of three holders whose logs waited for room were never relieved | The epoch after either's relief would have needed the other's log | One is replaced by a learner. The other then counts as failed, with two whole copies left |
| A disk with syncs of 4.5 s was dropped as stalled, and two losses then lost updates | A sync was timed from when it was asked for, with its wait behind the one before | It is timed from the end of that one |

**The tests.** `a_full_third_holder_is_given_up_when_the_operator_asks` and the next two in `crates/placement/tests/decisions.rs`, and `a_sync_is_timed_only_from_the_end_of_the_one_before`.

**What it cost.** The check after each decision shares the product's idea of a failure, so it could not see the fourth. A disk that takes over 8 s for the several syncs of one manifest still counts as failed.
