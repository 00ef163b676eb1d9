# The names and the age of versions

Both choices were argued, and not measured.

## Numbers that begin again

A job that empties its URL publishes a second version 1, and a scorer then mixed the first one's dense weights with its rows.

| Option | Verdict |
|---|---|
| The publisher or the cluster remembers the last number | A new job on a new cluster remembers nothing, and that is when people empty a URL |
| Numbers come from the clock | Complete, but `publish` is documented to count from 1, and readers tell a skipped version by a gap |
| `model_version` always carries the version's id | Complete, but it breaks every scorer that compares it with a number, as the project's own example does |
| **A second name, `created_ms`, and a reader refuses a number that it has seen twice** | Chosen. It is complete for scorers that follow the guide. Older scorers are safe unless the reader was restarted too, and see no change until a number is reused |
| The publisher notes in the manifest which numbers it has used before | Built in `7e58a46c`, and replaced. `model_version` was then no longer what `publish` had returned |
| **The publishing process counts on** | Added. It covers a restarted reader whenever the URL was emptied or put back under a running job |
| **The cluster reserves a URL's numbers in blocks** | [Added](../bugs/checkpoints/restarted-publisher-reuses-a-number.md). It covers an emptied URL whenever the cluster stays, for one change of the map |
| A reader remembers numbers on its own disk | It misses a new machine or pod, and readers would have state that outlives a demo |

If the cluster, the publisher and the reader are all new, no fix keeps 0.3's interface. The URL and all three are then exactly as on their first day, and an old scorer's request for `"1"` has the bytes of a new scorer's.
So one of three must go: that a first version has the number 1, that `model_version` gives the number, or that a lookup may name it. The second is one line, in `Numbering::name`, and makes 0.3's example wait for ever.

The scorer is the only one left who remembers, but it runs a stock client, which sends back nothing of an answer except the `model_version` that its program passes.

Nothing else that outlives the restarts closes the gap. These were argued, and none was built:

| Option | Verdict |
|---|---|
| The cluster's map keeps each URL's last number | It would also notice a copy that is put back. But each version would write the map, and versions may come every second |
| `publish` returns `created_ms`, and `model_version` gives it | Both of 0.3's examples would run. But `publish` is documented to return the number, and a program that waits for that in `Reader.versions` would wait for ever |
| A save keeps it | A publisher need not save, and one that starts afresh resumes nothing |
| A file beside the URL, or on the publisher's machine | A publisher may have no right to write there, and a new pod has no such file |
| A reader takes a number only once it has given that out itself | Another scorer's request gives it out. And 0.3 lets a scorer take the number from `publish`, or from the other set of readers |

## A silent writer

A dead publisher and a finished job leave the same files, so no reader can be sure.

| Option | Verdict |
|---|---|
| Fail lookups or health checks after some age | An outage of training would become one of serving, and a finished model could not be served |
| The publisher writes a heartbeat | A job that lives but no longer publishes would pass, and each job needs another thread that writes to the store |
| An option for the greatest age | It helps only those who already watch `created_ms` |
| **Each answer says whether the next version is overdue by the writer's own pace, or cannot be loaded** | Chosen. The times come from the listing that readers poll anyway, so a restarted reader knows them too |

## Numbers from the clock, since 0.5

Each added memory (the publisher's, the cluster's, the reader's) closed one more case, and two stayed open. So the break was accepted, and the option that the first table calls complete was built.
A number is the time in milliseconds, or the last plus one. The reader's `Numbering`, the publisher's memory and the cluster's reservations are gone.

- **Rivals.** Two publishers no longer collide on a manifest's name. They compete for `number-N.taken`, where N is their predecessor's number plus one. That is the name that 0.4 would have used, so an old folder's marks still count.
  The claim alone was not enough: a prune removes it, and a slow rival could then take it again. So a publisher that has the claim also checks that its predecessor is still the latest.
- **`created_ms`** equals the number of a new version. A version from 0.4 still answers to its time too, since the guide of 0.4 told scorers to name it so.
- **What it relies on.** If a URL is emptied and the next publisher's clock is behind, numbers fall, which readers follow. One is used twice only if two versions fall in the same millisecond.
- **A wrong answer that the change uncovered.** The publisher had begun a new series when it noticed a gap in the numbers, so that readers would not build on rows of a log that a backup had undone.
  That never covered a restarted publisher. A reader now asks the log's marks instead: it goes on from a position only if a later file has the same mark. After a failover that coincides with a merge of files, it reads one shard's chain again.

## The attack

By a model that had not written it, on real processes. Every version's dense weights held its expected rows, so that each answer could be checked.

**What held.** A set of two readers and two `Reader`s, one of them slow, ran through all of this: nine versions from 0.4, an upgrade of the cluster with a stray mark of 0.4 in the folder, 30 kills of the publisher at random moments
(a claim was in the folder after 11), two rival publishers with a `keep` of 10 and of 1, an older copy put back, and an emptied URL. None of about 3,600 answers from 147 versions was wrong, and one more version removed the row files of the killed attempts.
A running `Reader` of 0.4 took a new version rightly. The example and the benchmark run. The check of marks was read against backups of a running cluster, and no way around it was found.

**What broke.**

- **The claim decided nothing.** A file with the same contents counts as one's own, since S3 and NFS repeat requests, and every claim was empty. So two rivals both succeeded unless one saw the other's manifest, where 0.4 refused one.
  The first test let the rival finish, so the listing alone passed it. The claim now holds the version's id, and a test keeps two publishers abreast.
- **A number could still return.** While the numbers are ahead of the clock they count by one, so an older copy that is put back repeats them, and a scorer that names one gets another version's rows. That takes a wrong clock as well as the copy.
  The next section ends that.

**Smaller things, left as they are.** A rival that begins between another's claim and its manifest succeeds too, as in 0.4, since a claim may be a dead publisher's. Of 285 refused rivals, 6 got a `FileError` and not a `Conflict`, because the claim was pruned as they looked at it.
A kill while the manifest is written leaves its small draft. By reading, a reader that holds only versions of 0.4 answers `NOT_FOUND` for the next such number, and does not wait for it.

**The changed tests** are as strict as before. The deleted ones were about reservations and second names.

## A number always ends in its time

The fault was the fallback, "the last plus one": it depends only on what the URL holds, so the same copy gives the same number. We had thought that a fix must know the lost numbers. It only has to keep the time in every number. These were argued, and the last was built:

| Option | Verdict |
|---|---|
| Refuse to publish behind the clock | One version from a clock that is a year ahead would stop a URL for a year |
| A random step | Steps of up to 2^32 leave one chance in 2^31 for each version, and pass 2^53 after four million versions. The number no longer tells the time |
| The last number plus the time since the last version | That time is negative just when the clock has gone back, so the first step needs a fallback again |
| Scorers name the version's id | It breaks every scorer that compares `model_version` with what `publish` returned |
| **The least number above the last whose last 13 digits are the time** | Chosen. It has no fallback. With right clocks the number is the time, as before. Each time a clock is behind the last version, the digits in front count up once |

A publisher also waits a millisecond before it reads the clock, so that quick versions do not count up. Numbers stay below 2^53 for 900 such setbacks, and are exact beyond that, since they travel as text or as 64-bit integers. `created_ms` is now the true time behind the clock too.

**What it relies on.** A number returns only if the URL forgets a version, the clock goes back, and a new version then begins in the very millisecond of the forgotten one.

**The attack.** A model that had not written it found no wrong answer by reading, and the one changed test is as strict as before. One leak was real: the files of a publisher that was killed while its clock was wrong
had a higher number than any later version, so no prune removed them. A version's number now passes that of every file too, which costs one more listing. The test plants such a file.
Naming files after their predecessor was rejected on paper, since a prune could then take the latest version's files once an older copy is merged into an emptied URL.
