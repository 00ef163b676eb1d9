# Two damaged copies of one shard

**The problem.** A holder that could not read a cold row gave up all of its rows if its partner knew of no damage. But nothing reads most cold rows,
so the partner's word proved little. [With a bad page in each](../bugs/storage/two-damaged-copies.md), the new copy never ended.

| Option | Verdict |
|---|---|
| Keep the old rows in memory beside the arriving copy | Needs two indexes on a server whose memory is full. Not built |
| A page of parity in each block | Mends one page with no partner, but changes the format and every write, and not larger damage. Not built |
| The partner reads all its rows first | Destroys nothing, but leaves both copies damaged for good |
| Always take single rows from the partner | A failing disk would cost the partner a whole read for each batch of bad pages. And the partner may have changed the row since |
| **The last two together** | A whole partner gives a new copy, as before. A damaged one exchanges single rows |

**Which row is it?** The index has only a tag of a cold row, under a key that is the replica's own. So the request carries that key and the tags,
and the partner tests each row as it reads them all. A row is taken only if each side has applied the other's last change of it, ours has not removed it since,
and exactly one cold entry has its tag. It then has the very bits that the disk had, so the shard stays exact and goes on serving.

**The stall.** Reading a large shard takes long, so a primary with an unreadable row now swaps roles at once, and no writes wait for such a backup to catch up.

**What is left.** If the partner has changed the row since, only a whole copy helps, which comes once the partner has been mended.
A holder that *restarts* on a damaged block loads no rows, so it cannot mend its partner. Both keep their files, and `salvage` reads them.
No row is mended while its table is being loaded, since a loaded row does not say which entry brought it, so two copies cannot prove that theirs is the same.
Those rows are not yet confirmed, and the live table is untouched. Mending takes them once the load has ended. A load that needs the row waits until its table is dropped. This was read in the code, and not run.
