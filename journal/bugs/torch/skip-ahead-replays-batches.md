# `"skip ahead"` replayed batches in windows, at a second restart and after a refusal

**Found by** the audit of PyTorch jobs, whose table counts each batch. Two of its jobs ended with too much, and reading why led to three more cases.

**How it showed.** Batches reached the rows twice, with no error. A resume counts the steps by the shards, and adds a margin for those that they have not counted.

| Case | Batches replayed | Cause | Fix |
|---|--:|---|---|
| A job in windows ends without a drain | Up to two windows. On one shard at stride 8, all five jobs replayed 3 to 15 over their restarts | A flush delivers a window's sums, and counts no steps. The margin was two steps. Eight healthy shards hid that, since one of them has nearly always just had its turn | The margin is two windows. A save, and the note that a program leaves before its first step, say which stride it may take |
| A second restart from the same save | 1 in the audit, and 68 in the test | The first restart's margin was skipped, but counted nowhere. The guide's loop saves at once after a resume, which hides that | The margin counts as steps without a gradient, once that program trains |
| The same, while the second job's agent still holds steps | Up to the write bound | A resume knew only the agents of the job that had saved | That note names the program's agent too |
| A job of several hosts dies in an outage just after a save | 1 in the test | No shard had heard of a step, so there was no margin. A resume looked only for the agents of jobs of one host | It looks for those of any job |
| A solo host's push is refused for lack of room, and a later one is taken | 3 in the audit | The refused push took its count of steps with it | The next push tells them again |

**Not chosen.** A flush could count its steps, but every host would then add the same ones. The trainer could store the margin on entering windows, which would cost a write in a step after every save.

**Cost.** A table with a stride skips twice that many batches after any training, also after a clean stop. Margins add up over restarts from one save.

**Left.** A resume sees only the agents on its own ranks' machines, and adds no margin if no shard has heard of any step since the save. So a host that is cut off in the first steps after a save, is left out of the restart, and delivers later, can add those steps a second time. Nobody can know of them before that. We have this only from reading.

**Tests.** `test_skipping_ahead_passes_the_steps_since_the_last_turn_of_any_shard` in `tests/pytorch/test_jobs_in_windows.py`, and four in `tests/pytorch/test_steps_ahead.py`.
`test_or_if_the_restarts_skip_ahead` had pinned the second case, by expecting 5, 8 and 11 where the job had reached 3, 8 and 11. It now expects 5, 10 and 16.
