# A folder of saves hears of an act before it happens

## The problem

[The order of saves](order-of-saves.md) left two suspected wrong answers, both from reading. Each was reproduced with rows that count their steps, in `tests/pytorch/test_woken_jobs.py`.
A right roll-back gives rows whose count equals the saved step.

| Scene | What a restart got | Verdict |
|---|---|---|
| A successor resumes and takes 5 steps, but has saved none. The old job wakes, steps and saves | Step 2 with rows at 7. Without a roll-back, it replayed the successor's batches | Wrong, and fixed |
| The successor is a standby that resumed before the old job did | The old job's step, with both programs' steps in the rows | Wrong, and fixed |
| The other program never resumed | Step 3 with rows at 5 | A limit, see below |
| The other program is another host of the same job and term | The same | A limit, see below |
| A job rolls back to step 1 on another cluster, and is killed in its first save, which has no rows | The save of step 5 was in force, but a roll-back took step 2, which the job had gone behind | Wrong, and fixed |
| The same without a kill, if the host that saves is not the one that rolled back | The same | New, and fixed |
| A save without rows overwrites a folder, or the live job has pruned the target of a roll-back elsewhere | The rows of the replaced run | New, and fixed |

## The rules

**A program that has resumed says so before its first step.** It writes `save-N.trainer-ID`. Before, the folder learned of a successor only from a trained save, long after its steps had reached the rows.
`resume` asks if a program began to train after the latest save's program had resumed. The first step counts and not the resume, which covers the standby.
The saves that the successor found now stay even if they have no rows, or the user would have nothing sound to choose. A later program that has trained removes the files that question no save.

The cost is one listing and one small file for each resume, and again for each term until a colleague's save has removed the file.
The price is that workers which each resume and train the same tables, in no declared job, now make a restart ask even if only one saves. They make the very same calls as a woken job and its successor.

**The epoch's file comes before the first save of that epoch.** A kill between the two leaves the target as the latest save, just as after a roll-back on the folder's own cluster.
Every host that resumes on the new cluster writes it, and not just the one that rolled back.

**Rows of an earlier epoch than the latest save's are taken only by name.** That covers the cases in which no save with rows is left to move.

## The two limits

A program that never resumed has not loaded the job's dense state, and so does not go on in its place. It is one more worker of the tables, like any client that calls `update`, and the folder need never hear of it.
Another host of the same job and term is a colleague because the caller says so. In both cases the save is the whole state of a table with two workers, nothing has replaced it, and the other's save stays.
`test_a_save_has_the_steps_of_every_worker_of_its_tables` pins that. If such a program is in fact a successor, the user gets rows with both programs' steps and no question.

The same goes for a successor that cannot write to the folder, or steps without a PyTorch optimizer, until it has saved a trained step.
Only a roll-back shuts a woken job out. Without one, its late steps reach the rows and so the successor's next save.

## Rejected, by argument

- **Naming the target in the first manifest,** which would make the move atomic. That manifest is soon pruned, so every later program would have to carry the name on.
- **Announcing at `resume`.** Every evaluator would make the job's next restart ask.
- **Refusing the woken job's save.** A stray launch would then end a live job.
- **Counting foreign steps from the tables' moments.** Tables with several workers have those in every save.

## A wrong guess

The first plan was to call the woken job's save sound while its successor has saved nothing, since nothing has superseded it. But its rows hold steps that its dense state lacks, and a save at the same point is what the earlier attack had counted as broken.

## The attack

A model that had not written it found three faults, and each has a test that failed first. No test had been changed.

| What broke | The fix |
|---|---|
| A job saved between a successor's resume and its first step. Its next save held the successor's steps, and pruned the only sound one | The saves up to the first step stay, and not just those up to the resume |
| If the successor was in fact a worker that joined the job, that sound save made restarts and readers raise `Conflict` | The announcement lists the saves that were complete before the first step |
| Beside the manifest of a cancelled save, a dead program passed for a later one, so every restart raised | Both sides count only complete saves |

Comparing numbers would not do for the second: a save that has taken its number may cut the rows only after a pause.

## On another cluster

A program on another cluster used to announce nothing until it had saved there. So nothing asked if a woken job and its successor had both moved. That was reproduced, whichever of the two had rolled back.
The exception is gone: every program announces its first step, and names its cluster. Only saves of that cluster and epoch are questioned, so an experiment elsewhere still raises no question.

The price is that such an experiment leaves one small file, until the folder's epoch has risen. The live job cannot remove it sooner, since it cannot tell an experiment from a job that has moved and is paused.
Announcing only where the program has not rolled back would miss a standby that rolled back first.
