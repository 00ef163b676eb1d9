# A woken job replaced the saves of a successor that had its name

**Found by** models that read [the first fix](woken-job-replaces-its-successors-saves.md). It was then reproduced under torchft, and with declared jobs.

**How it showed.** A job woke and replaced its successor's confirmed save, if both had one name. Under torchft they always have. And a dense save that any old job began amid its successor's stayed the latest, or removed that one.

**Cause.** Whoever had been in a job of the save's name passed for a colleague. Saves were ordered, and pruned, by their numbers alone.

**Fix.** A colleague has been in the save's term, and in another seat. Under torchft a replica also has the terms of the one that healed it, and under other launchers a higher term will do. An empty file says who has saved from each seat. A finished save marks those as abandoned that a predecessor has begun meanwhile, and no prune removes a successor's save. Removing the predecessor's save was rejected: its number would be free while its writer may still use it.

**Cost.** Two or three more listings for each save. A launcher whose terms do not rise gets `Conflict` on a host that returns and saves, until that resumes. A program that has neither resumed nor saved still passes for a new one. If a job reuses its name against the rules, an old host can save until the new one in its seat has.

**Tests.** `test_nor_does_that_save_stay_the_latest` and the next three in `tests/pytorch/test_successors.py`, and `test_successors_with_members.py`.
