# A new `min_count` was not in force for lookups and solo caches when the change had returned

**How it showed.** Found by an independent tester of the core, and apart from that by the recorded check of the promises. After `min_count=3` had been set, three updates gave a row with all three in it, and
lookups showed updates that the shard had discarded. It took a solo cache that had looked the ids up before the change, or in the milliseconds after it. Any client could have made the change.

**The cause.** A solo cache steps its copy of an id that has no row and merges those steps, unless the answer marked the id as waiting for admission. A shard admits a merged push as a whole.
Earlier answers had no mark. And shards confirmed a change while their servers were still saving the map, and meanwhile answered under the old setting.

**The fix.** One rule: an answer without a `min_count` lets a solo cache merge steps on such ids for 3 s from when it asked (`Retention::NOTICE`), and a change that sets one does not return before that time is over.

- A cache that holds updates asks once a second anyway. If its time is over, or it hears of a `min_count`, its next step first pushes what such ids hold, and their later updates go one by one.
- A primary notes its latest such answer for each table (`crates/replica/src/notices.rs`). A new one allows for its predecessor's answers, and the coordinator for those of one that has died.
- A primary confirms a change once it has applied it. One that cannot, as on a full disk, answers as if every table had a `min_count`, and confirms after 3 s.

Never holding a step of an id that has no row needs no clock. But then every new id that is used in two steps running would make a lookup wait for a commit, in tables that will never have a `min_count`.

**What it cost.** Setting a `min_count` on a table that was read in the last 3 s takes up to 3 s. So does any change of retention on a server that cannot save its map. A cache that steps after 3 s without news
pushes its newest rows early and reads them again. No message, log or arithmetic changes.
At first, drops and changes of retention of [all other tables waited too](new-min-count-holds-up-other-tables.md).

**The tests.** `tests/client/test_new_min_count.py`. The race of the first lookups is a matter of luck without the fix, and is lost in about one table of five on a busy machine.
