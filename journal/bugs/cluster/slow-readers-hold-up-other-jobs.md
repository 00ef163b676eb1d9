# A crowd of slow readers held up another job

**Found by** a model that tested slow links.

**How it showed.** 64 trainers behind one link of 50 Mbit/s each looked up 8 MB. Another job's lookups of 0.5 MB took 7 to 19 s on a sound link. 0.3 did the same.

**Cause.** A reader shows that it is slow only a second after it has got room for its reply. It was disconnected and came back unknown, so all callers drew lots for the freed room.

**Fix.** Readers are ranked before they get room (`connections/standing.rs`). A connection is *quick* for twice what it has taken in time, and for up to a 64th of the pool. A job that has had a reader disconnected is *slow* for 10 s, and for up to 160 after relapses. All others are *untried*. While a better rank is about, the slow get half of the pool, and three quarters together with the untried.

The other job's longest lookup is now 0.1 s. With lookups of 6 MB, one took 2 s and the rest at most 0.12 (one run each).

**Cost.** One lock for each reply over 64 KiB. Untried readers have a quarter less room beside quick ones.

**What stays.** All readers draw lots while a link that was quick has just turned slow. A connection's first large read did too, until [it got a trial](../../design/trial-for-new-readers.md).

**Test.** `a_crowd_of_slow_readers_that_come_back_leaves_room_for_a_quick_one` in `crates/cli/tests/memory_budget/slow_callers.rs`.
