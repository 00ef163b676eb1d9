# A restarted publisher used an emptied URL's numbers again

**Found by** a model that tested serving.

**How it showed.** A URL was emptied, and its publisher and reader were restarted. A scorer that asked for version 1 got the rows of the new version 1.

**The cause.** Only the URL and those two processes remembered numbers.

**The fix.** The cluster's map reserves each URL's numbers in blocks of a million. A publisher that finds no number of the last block in the URL starts the next block.
It reserves after it has marked its number as taken and before it writes the manifest, so readers see the number only after that, and an attempt that fails earlier uses no block up.

**What it cost.** A new call and a new field of the map, which is not stored while it is empty. Each version makes one more call to a coordinator. A URL's first version also changes the map.
While that cannot be done, as when etcd is full, each version waits up to 10 s, warns, and goes ahead unreserved.

**What is left.** A new cluster remembers nothing, [and no fix for that keeps 0.3's interface](../../design/names-and-age-of-versions.md). Nor is a copy noticed that is put back from the same block, or a URL that is [reached by another mount](another-path-reuses-a-number.md) or followed by 256 others.

**The test.** `test_a_restarted_reader_does_not_take_a_number_from_before_the_url_was_emptied` and the two after it, in `tests/serving/test_old_rows.py`.
