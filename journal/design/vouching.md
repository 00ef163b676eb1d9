# A shard says when it cannot vouch for a position

Each request shows the last log entry that its host has seen, with a checksum of the log up to there. That is how a host notices
servers whose memory and clocks were put back. A shard keeps 65,536 checksums, and used to pass any older position in silence. A row
of the other log could then pass for unchanged, since it had the same version. Now the reply says that the shard cannot tell, and the
host drops its copies.

Dropping copies ends a synchronous job's leases early, which changes its bits. So it must be rare, and that decided how much of the
window is saved and copied.

| Checksums in a shard's header | Size at most | Outcome |
|---|--:|---|
| None, as before | 0 | Not built: any restart soon after a flush would change a job's bits |
| The last 256 | 1.5 kB | Built first, on the guess that hosts of a job are never far behind. On real processes, a host was paused for some seconds while another client wrote and the shard moved, and the job ended with other bits |
| **All** | 390 kB | A restart or a move forgets nothing, and there is less code |

A host that hears nothing during 65,536 entries still drops its copies, and counts an unrepeatable event.
