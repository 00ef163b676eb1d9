# Another path to an emptied folder used its numbers again

**Found by** a model that tested the latest fixes.

**How it showed.** Two runs published to `../served`, each from its own folder, and it was emptied between them. Both began at 1, and a scorer's version 1 got other rows.

**The cause.** The map [remembers a URL's numbers](restarted-publisher-reuses-a-number.md) by its path as spelled.

**The fix.** A publisher reserves them under the real path too, and goes by the higher. The real path alone would forget the numbers of a link that is pointed at a new folder.

**What it cost.** Such a folder takes two of the 256 places, and one more call for each version.

**What is left.** The cluster knows nothing of another mount of the folder, or of a URL that only 0.3 has published to. Both are in the README's issue about a new cluster, whose cause they share.
A lead was read but not reproduced or changed: a reservation skips the check of room on a coordinator's disk. All 256 take a few KB, which matters only once that disk is full and tables have used the room that the map holds. A refusal would make each version wait 10 s.

**The test.** `test_no_number_returns_by_another_path_to_an_emptied_folder` in `tests/serving/test_old_rows.py`. Three tests of readers had relied on this bug to get a number twice, and now move the folder instead.

**Still open,** as a model that tested this fix found: a process remembers its last number by the spelled path. If it publishes by two paths and the folder is emptied, it uses a number again. That is a known issue, for which no fix was built.
