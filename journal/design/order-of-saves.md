# Saves are ordered, and nobody owns a folder

## The problem

The save that was written last used to be the latest, and it deleted the others. So every save had to decide whether its program still [owned the folder](who-owns-a-folder-of-saves.md), from attempts, seats, terms and the positions of the cluster's logs.
That entry proves that no such inference can be right: a woken job and a lagging colleague make the same calls. Four known issues were left. Two lost a save, one refused a sound host, and one gave a reader another save than the job had.

## The rule

The latest save has the highest *(epoch, step, number)*. The caller gives the step. A program deletes only its own saves and those that it found when it resumed, and only once `keep` of those rank higher.
A wrong order can therefore destroy nothing. `python/embank/_save_order.py` is the only place that ranks saves. The Rust reader is handed a checkpoint's number, and ranks nothing.

A small sequential model, without kills, compared three designs before any was built:

| Design | Right in the 8 known scenes | In 7 further attacks |
|---|--:|--:|
| A writer number, taken at `resume` | 7 | 4 |
| Compare-and-swap on the previous save | 5 | 4 |
| **Order by epoch and step** | **8** | **6** |

## Details that had alternatives

Except where it says so, these were argued and not built.

| Question | Taken | Rejected |
|---|---|---|
| How a roll-back moves its target to a new epoch | A small file `save-N.epoch-E` | A copy of the manifest under a new number. Two manifests would share one dense file, and the save would be listed twice |
| When it does | Only if some save, even an unfinished one, ranks above the target | Always. Trainers that each roll back would shut each other out, and a roll-back to the latest save would need room |
| A job that moves to another cluster | Every resume there takes the next epoch, and writes nothing until its first save | Only the roll-back does, as first built. A colleague that then resumes with `"keep going"` would stay an epoch behind, and be refused |
| Who is a program | A client | A process. An evaluation on a local cluster inside a trainer would move the trainer's epoch |
| File names | Numbers, as before, with the random id inside. A writer takes a new number if a higher one has finished meanwhile | The id in the name, which breaks the documented names |
| Cancelling an unfinished save | Remove its `.begun`, and then look for its manifest. The writer does the reverse | A "called off" manifest, as before |

## A woken job with a higher step

This is the attack that the order fails. Ranking such a save below the successor's would need to know that the successor is no stray second launch, and nothing tells. So both saves stay, and `resume` raises and names both.
It does so if the lower save's program resumed later, once had the latest save, and has trained since. Trainers that were in one term of a declared job are exempt, or every restart of a job whose hosts each save would ask.
These facts only decide whether to ask. They never rank or delete.

The first version asked whenever two programs had trained on without seeing each other's saves. That was built, and 8 of the new tests failed:

- Two programs that resumed from the same save were symmetric, so a successor that had long passed the woken job was still questioned. The time of the resume now breaks that tie. A wrong clock costs a needless question, or omits one.
- A slow starter's single low save would have stopped the live job's next restart, weeks later. It was never the latest, and was warned of that, so it no longer counts.

## What was left

The attack below closed the first of these, and the first half of the second.

- A woken job that saves a higher step before its successor has saved at all makes the same calls as a live job beside a slow starter. Its save is the latest until the successor passes it. A save right after `resume` closes that gap.
- So is that of a woken job which has never resumed or saved, since that is a longer run in a used folder. The same goes for a successor that reuses the job's name and term under another host's number.
- A second launch that adds `steps_ahead` to its step, and saves, outranks the live job for up to about the write bound.
- After a roll-back on another cluster and before its first save, a restart there with `"skip ahead"` meets the old cluster's later save, and raises `RowsMismatch`. Version 0.4 kept a mark for each cluster, which is what made readers disagree.

In none of these is a save deleted before a later program has resumed and saved.

## A wrong guess

Three tests in `test_save.py` claimed to act in the middle of a save, from an object's `state_dict`. But a save first calls that to look for tables, so they acted before it began. They passed while the last writer won. They now act on the second call.

## The attack

A model that had not written it attacked the rule.

**What broke.**

- **A woken job's save with rows was rolled back to in silence,** even with a lower step, if its successor had saved only dense state. It held the successor's steps, and had deleted the last sound save. The question had compared only saves of one kind.
- A woken job's higher step was taken in silence if it saved before its successor did, or had never resumed.
- A save that was unfinished at a resume counted as found. Once it finished with a higher step, every save of the successor raised, and the successor could delete it.

**The question is now simpler.** `resume` asks if any save of the same epoch is by a program that resumed later, has trained, has not seen the save to take, and is no declared colleague.
Neither the ranks nor who saved first matter, and a program that never resumed dates from its connection. While that holds, the woken job keeps the rows that the other found.
The price is the slow starter above, which makes the very same calls: it now makes the live job's next restart ask. The live job is warned at each save, and settles it with `overwrite=True`. A needless question was preferred to a silent choice.

Asking whenever the latest save does not descend from the last one written was rejected, by argument. It misses the main case, where the woken job's save is both, and asks about every woken job with a lower step.

**What held.**

- About 120 kills and rival resumes at a random file operation of a save or roll-back, in a folder with and without locks and on a mock of S3. Every listed save opened. Seven had the rival's steps in their rows, which led to the first find.
- 30 kills of real trainers that named no step, with saves in the background and moves between two clusters, in a folder, on the mock, and in a folder that 0.4 had written. No confirmed step was lost, for `resume` or a reader.
- The audit's two scenarios for saves, with 11 faults, and the short drill.

**What was left,** until [a successor announced itself](intent-before-the-act.md). Nothing asks while the successor has saved no trained step, if it never resumed or resumed before the woken job, or if the two claim one term of one job. The folder then cannot tell them from a copy of an old save, a new run or a colleague.
A woken job that is not shut out is then one more writer of the tables, and its save with rows has the other's steps.

**The changed tests** are as strict as before, or follow from a break in the changelog. The three in `test_save.py` are stricter. The deleted `test_order_of_savers.py` was judged by its subject, and not line by line.
