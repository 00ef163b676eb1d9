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
