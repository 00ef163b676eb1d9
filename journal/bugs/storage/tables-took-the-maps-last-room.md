# New tables took the room that a drop needs on a full disk

**Found by** a model that tested [the map's spares](map-cannot-grow-beside-a-writer.md).

**How it showed.** On a coordinator's full disk, new tables used up the spare. Then no table could be dropped, and after a restart no shard came back.

**The cause.** Any change could take the last byte, but a drop first notes an intent in the map, and a restart enlarges it too.

**The fix.** A caller's change that enlarges the catalog is made only if the folder then still holds room for 2 KiB more, and 128 bytes for each shard, up to 32 KiB in all (`MapStore::has_room_for`).
New tables leave another KiB, so that old ones can still be given a `max_rows`. The call is unavailable until there is room, and says why.

**What it cost.** Fewer tables can be made on a full disk: about a twentieth fewer with one shard, and half as many from 240 shards on. Beyond that number, a restart is not sure to fit. A coordinator with `--data` encodes the map once more for each change of the catalog.

**The test.** `test_tables_and_their_settings_leave_the_map_room_for_drops_and_restarts` in `tests/cluster/test_full_shared_disk.py`. Without the fix it was seen to fail at its restart.
