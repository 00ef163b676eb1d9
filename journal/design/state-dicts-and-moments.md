# A state dict holds the weight, and a copy names a moment

## The problem

PyTorch's state dict holds aliases of the weights. Ours held a copy of a small table's rows, and watched that copy to make it act like an alias: 385 lines that counted a
storage's users, searched the garbage collector and walked the call stack. The count came from a private function that PyTorch 2.6's CPU build lacks, so the step after
any `state_dict()` raised there. Of a large table it held a fingerprint, a hash of at most 36 rows, from which 750 more lines guessed whether a table was the same, and whom a load had shut out.
Ten known issues came from those guesses.

## What was chosen

The entry is an alias, and asks the servers nothing. Copying it takes the snapshot: the rows if the weight covers them, and else the servers' name for the table's state.
Loading rows takes a new generation, which the shards enforce.

| Question | Options | Choice |
|---|---|---|
| A write to an entry, such as `mul_` for a moving average | Raise, as for the parameter; or load | It loads. The earlier guide allowed such writes, and PyTorch gives them this meaning |
| `torch.distributed.checkpoint.load` copies a moment in before the script knows what to restore | Raise; or wait | The entry keeps the value, and the next lookup or save raises unless the table has it by then. A copy into the parameter itself raises at once |
| An alias outlives its table | Raise; or read at the end | Aliases that are still alive get their rows at a clean close, a `revert` or a later `convert`. A sweep that kept its best trial uncopied had loaded the last trial's rows. A temporary local cluster would otherwise take the trained model with it |
| `numpy()` of an entry | Follow training by a read in every step, as before; or warn | The array is read-only, and the next step warns if it is still alive |

## How ranks meet in a load

They must drain, one must write, and all must take the new generation. Ranks may have different tables, in different orders.

| Option | Outcome |
|---|---|
| A meeting for each table, as before | Ranks with fewer tables have to attend the rest, and PyTorch tells no module when a load ends. That was found on the call stack |
| No meeting: the writer drains and writes, and the others wait for it | By reasoning, wrong. A slower rank may still be evaluating, or copying the best model, while the writer changes the rows |
| **One meeting for the model** | Chosen. A pre-hook checks all tables, the modules only hand in their rows, and a post-hook writes them |

## The optimizer's state

The earlier entry on [new optimizers](../bugs/torch/new-optimizer-keeps-the-rows-state.md) says that a second stage cannot be told from a restart. It can, by the weight: a restart makes a new one.
Each weight has a token for its state, and each optimizer remembers the token that it stepped with. No token means the first optimizer. Another's token means a reset. Its own,
replaced, means that two optimizers take turns, which raises, since a table has one state.

The reset waits for the first step, because a state dict may be loaded in between. Alone, it waits for each table's first gradient, so an optimizer that never trains a table cannot destroy its state.
Ranks meet for it through the process group's store, since DDP or `Join` may be using the group at that point.

## What failed

- Loading an uncopied state dict at first reopened a table that had been restored. Any survivor of a roll-back could have let itself in that way, so it now does nothing.
- A restore that finds its tables unchanged only takes a new generation. The caller's own buffered updates were then refused, and reported at its next step. A roll-back now flushes first.
- "The first optimizer goes on" was too wide. A new model for each fold, on one table, got the pretrained rows with the last fold's sums. A load that changes trained rows
  before the weight's first step now makes their state an earlier optimizer's. Trainers without a process group cannot agree on that, so there the step raises.
- `async_save` copies a tensor that has no memory by `new_empty`, and so wrote uninitialised values. At its own size that call now gives a snapshot.
- `resume` restores last, so that dense state which does not fit leaves the cluster alone. An object that copied the model in its own load therefore got no rows.
  Restoring first would lose that safety, and comparing keys beforehand would refuse modules that migrate their state. Such an object is now loaded a second time, after the restore.

## Earlier files

`tests/pytorch/saves-format-4.zip` and `saves-format-5.zip` hold what those builds wrote. `_migration.py` lets an old fingerprint take the place of a moment, so no other code has two paths.
A converter script would have been smaller, but cannot help a job that restarts by itself after an upgrade. Two of PyTorch's functions ask no module, and are wrapped:
the planner of distributed loads, which wants every key, and `Optimizer.load_state_dict`, since a collection now has a parameter for each width. The second is wrapped only once old data has been seen.

## Where the lines are

Lines of code / docstrings and comments / blanks, by whole files. Before, the modules' own files held more of the loading, which is not counted.

| Subject | `ab2880d4` | Now |
|---|--:|--:|
| State dicts and copies | 468 / 101 / 162 | 265 / 44 / 92 |
| Loads | 374 / 57 / 89 | 311 / 29 / 77 |
| The optimizer's state | 174 / 24 / 43 | 267 / 26 / 43 |
| Saves and roll-backs | 445 / 105 / 110 | 516 / 106 / 112 |
| Whose tables, and each rank's state | 0 / 0 / 0 | 163 / 27 / 47 |
| Earlier files | 29 / 5 / 14 | 115 / 15 / 40 |
| Files, ranks, signals and jobs | 597 / 105 / 183 | 622 / 111 / 191 |
| **All** | 2,087 / 397 / 601 | 2,259 / 358 / 602 |

This half was expected to shrink by over 1,000 lines, and did not. The estimate took the fingerprints and the optimizer's checks to go with nothing in their place.
The servers now answer "is it the same?" and "who is shut out?", but the layer must still ask at the right time, and agree on it across ranks. Resets, ownership, each rank's state and the migration are new.
