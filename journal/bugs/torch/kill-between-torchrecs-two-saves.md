# A kill between `rows.save` and the script's own save left no checkpoint

## How it showed

A model that tested TorchRec found it. A script with one folder, whose own checkpoint is replaced atomically, was killed after `rows.save`. Every restart raised `RowsMismatch`.

## The cause

The rows and the script's checkpoint are committed apart. `rows.save` removed the rows of the checkpoint that was still in force, and `rows.restore` could take only the latest save.

## The fix

`rows.save` keeps two saves. The loaded state dict names its tables' moments, so before the rows are next used they go back to the save that has those.
The save that is left behind is abandoned, and does not count among the two.

Refusing a second save to a folder would have been shorter, but ends working scripts at their second save.

A script that replaces its checkpoint first, and saves the rows afterwards, has destroyed the old dense weights before embank is called. No pair can be kept for it.
The guide gives the order, and `rows.save` warns of the other one in a folder that is used again.

## What it cost

A folder that is used again also holds the rows that changed between its last two saves. The restart after such a kill rolls back twice.

## The test

`tests/pytorch/with_torchrec/test_one_folder.py`.

## Two more triggers

A model that tested this fix found that the kill still left no pair at the first save after moving in, and with `tables=False`. A count of saves was the wrong rule, and `restore` took any save in the folder to mean that TorchRec's own checkpoint had been replaced.

- `rows.save` now spares the save that its program last made or restored, of either kind. That also mends another tester's find: two such kills in a row under `"skip ahead"` removed the rows of the only checkpoint.
- If the script loads the plain TorchRec checkpoint that lies beside the restored save, the rows are imported from it before their next use. Importing at once would be wrong for a script that has since kept its checkpoints elsewhere. This also mends an export into a folder that has older saves.
- Without a roll-back, `restore` reads which save the folder's checkpoint belongs with, so that it counts the steps from there.
- An import no longer vouches for a checkpoint that only names other rows.

It costs one more dense file in the folder, and a second transfer in such a restart.
