# Whose rows a load or a roll-back may destroy

**The problem.** In seven cases that testers showed, one program's load or roll-back discarded another's steps or saves. The code listed what to spare, and destroyed the rest.

**The rule.** List what may go, each with its proof. A table is the job's own if the caller names it in `trains`, if this program has trained it, or if the save's job trained it and it is not frozen here. A checkpoint is a folder's own if a file beside the save says so.

| Option | Verdict |
|---|---|
| Record each table's owner on the shards | A restarted job has no identity to show. Not built |
| Take `requires_grad`, `train()` or an optimizer for ownership | That was the bug: an evaluator often builds its model with the trainer's code |
| Always ask for `trains` | Safe, but every plain restart would have to change |
| Proof by writes, noted beside the save | Chosen. `resume` and a job's return to its own best state need no new argument |

**What it costs.** A plain state dict does not say who wrote it, so a restart from an older one looks like an evaluator. It has to load inside `replace_current_rows()`. About 70 of our own tests needed that block.

**Why that restart cannot be made easy again.** Take a job that saves `best.pt` at step 3, trains to step 10 and ends. A restart and an experiment that starts from the same file then make the same calls on the same cluster. The first wants seven steps discarded, and the second must not destroy them. Only the caller knows which it is. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Allow the load if the table's last trainer has gone | So has a daily job between its runs, or one that has finished |
| Put off the write until the loader's first step | It spares an evaluator, but not a warm start |
| Mark the copied tensor with its table and moment | The stranger has the same file. Files of 0.3 have no mark |
| Also ask for the optimizer's state dict | A warm start may load that too, and it comes after the model's |

`resume` needs no such word, since its `tables="roll back"` already is one.
