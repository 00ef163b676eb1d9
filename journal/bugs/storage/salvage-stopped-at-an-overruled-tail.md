# `salvage --with` preferred an overruled tail to all updates since a failover

**Found by** a model that tested the latest fixes.

**How it showed.** A primary died with writes that its backup had not got. The new primary's log later had one bad bit before that point. A salvage of both gave 5 of 15 acknowledged updates, though each was sound in one copy.

**The cause.** A damaged log was taken up again only at the other's very end. There the epochs differed, so the old log won, tail and all.

**The fix.** It is also taken up at the last record that both have, if it goes on from there to a later end. A replay that fills a gap from the other log stops before that one's overruled records.

**What it cost.** Two copies that forked at an accepted loss are now refused in this case too, where the older one used to win.

**What is left.** The test first also damaged the last record before the failover, and that fails with or without a tail. The record after it names no earlier epoch, and checksums chain only within one file, so the damaged one may as well have been the new primary's first. Trusting its header where that is sound would cover most of this, and was not tried. It has been fixed [since](../../design/nothing-goes-before-its-replacement.md).

**The test.** `a_damaged_log_goes_on_past_the_others_overruled_tail` in `crates/admin/tests/salvage.rs`.
