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
| A state dict outlives its client | Raise; or read at the close | Entries that are still alive get their rows at a clean close. A temporary local cluster would otherwise take the trained model with it |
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
- `resume` restores last, so that dense state which does not fit leaves the cluster alone. An object that copied the model in its own load therefore got no rows.
  Restoring first would lose that safety, and comparing keys beforehand would refuse modules that migrate their state. Such an object is now loaded a second time, after the restore.

## Earlier files

`tests/pytorch/saves-format-4.zip` and `saves-format-5.zip` hold what those builds wrote. `_migration.py` lets an old fingerprint take the place of a moment, so no other code has two paths.
A converter script would have been smaller, but cannot help a job that restarts by itself after an upgrade. Two of PyTorch's functions ask no module, and are wrapped:
the planner of distributed loads, which wants every key, and `Optimizer.load_state_dict`, since a collection now has a parameter for each width. The second is wrapped only once old data has been seen.
