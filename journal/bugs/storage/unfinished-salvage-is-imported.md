# The folder of a salvage that was cut short passed for a whole table

**Found by** a model that followed up another's lead.

**How it showed.** A salvage failed at its second file. `embank import` took 8,128 of the 10,000 rows without complaint.
Killed exports, with and without `--state`, were refused already, since their files' names call for an index.

**The cause.** A salvage has no index, so its files are imported like anybody's, and nothing shows that the last ones are missing.

**The fix.** An empty file `salvage-unfinished` lies in a table's folder from before its first row until after its last, and an import refuses such a folder.
Asking for an index was rejected, since the folders of earlier salvages have none.

**What it cost.** Two small requests for each table. An unfinished folder from an earlier release is still imported.

**The test.** `tests/cluster/test_salvage_cut_short.py`.
