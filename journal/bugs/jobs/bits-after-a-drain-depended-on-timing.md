# The `compact` bits after a drain depended on timing

**How it showed.** Seed 1520000029 of `many-tables` failed "unrepeatable". The first lookup after a drain had a row at the same version as in the calm run, but rounded differently. No update was lost.

**Cause.** A lane prepares the next step if it has time, and "planning changes nothing" was not quite true: it settles which forecast rows are urgent. A step that was not prepared settles that as it begins, but a drain did not.
Under `compact`, a read names its copy's version unless the row is urgent. So one run kept its old copy, and the other got the row anew, rounded beside other neighbours.

**Fix.** A drain settles the forecast too, as the first of its steps would. The seed is pinned.

**How it was found.** Comparing the two runs' traces by step, shard and host showed the same pushes and peeks, and one read that differed by a version.
