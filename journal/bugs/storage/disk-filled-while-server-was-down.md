# A drop made no room on a disk that lost its last byte while the server was down

**How it showed.** A server was killed, another program filled its disk, and it was started again. A drop could then be neither stored nor logged.
After a clean stop the server did not even start, since it could not note that it was running. Found by the developer of [the held room](full-disk-stayed-full.md), who left it as a known issue.

**The cause.** The room was a file with no name, which ended with the process.

**The fix.** It is now the file `room` in the data folder, and the next run takes it over. A start used to have that room for itself: to write the log's last file again, and for the new epoch's first entry,
without which not even reads are answered. So the room is [lent](disk-filled-during-a-removal.md) while the server starts, and a start counts as a removal, which also lets an earlier run's removal finish.
The room does not shrink until the replicas have loaded, since only then is it known how much their unsaved rows need.

**What stays open.** A server that holds no room: on a file system that cannot, or because the file was deleted. It is still in the [known issues](../../../docs/reference/known-issues.md).

**What it cost.** A stopped server's folder is larger by that room: 17 to 65 MiB at the default reserve, and the size of its unsaved rows. Copies carry it unless they leave it out, which they may.
The file has no contents and so no format. Older builds ignore it, and it is then the operator's to delete.

**The tests.** `test_and_so_does_a_drop_after_the_server_was_down_while_its_disk_filled` in `tests/cluster/test_full.py`, and `a_start_keeps_the_room_that_it_finds_…` in `held_room.rs`.
