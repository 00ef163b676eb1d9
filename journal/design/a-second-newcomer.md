# A second newcomer

The reader was a model that had not seen the project. It read the README and the manual, and did three tasks once each, as processes on one machine with a development build.
It had read the whole manual and the API first, which a person would not. Before the tasks it had also seen some modules' opening comments, and the test of the fork's recipe.

## Wrong turns

The aim was none, and **each task had one or two.** No second reader has tried the mended pages.

| Task | What happened | The change |
|---|---|---|
| Convert a model, and train it on two hosts | Two `torchrun` nodes on one machine trained as one host. The setting for that was the last remark of the page on jobs | The quick start names `CacheConfig(shared=False)` |
| Fork it | The recipe's optimizer had no `dense`, so the fork's dense weights never moved, and nothing said so | The recipe has one, and saves its state |
| Score the fork | The recipe ended by dropping the tables, and `load_version` refused its save. The error did name `publish` | The recipe publishes, and links the scorer |
| Replace a dead server | The runbook said to start a server, but gave no command. The new one had three times the `--memory` of those under `embank up`, and took a copy of every shard | The runbook has the command, and says what decides the share |

The fork's first prediction was production's, and its `f32` version scored as the trained model did. After the replacement all 12 shards were healthy.

## The architecture page alone

| Where to change | The guess | The truth |
|---|---|---|
| A lease's length | The crate `shard` | Right: `apply/lease.rs` |
| A save's pruning | `torch/saves` | Half right: the order is in `embank/_save_order.py`, which the page did not show |
| A token's rights | The crate `link` | Wrong: `wire/src/access.rs` |

The page now has a table of such places.

## The cut

By `wc -w` without the API, the manual had grown to 40,218 words, against a limit of 32,000. Most of what went were rare cases that the API reference, a command's help, a module's comment or an entry here also has.
Those are now links. Some finer points have no other page: the archive's table of events, which of two restores of one table waits, the full list of what the TorchRec sharder refuses, and the profiler's lesser ranges. `615a068f` has the longer text.
Three examples went too, of windows without PyTorch, of a checkpoint and of a large gradient, and two are shorter.

That cut went too far in the guarantees, and left half a sentence in the page on checkpoints. A comparison with `eb63613d` found these missing, and they are back: the promise about evaluation, with its test and the agreement of `train()` and `eval()`;
what two damaged copies take, with its test; and the sizes of the lossy wires' errors, with the warning that a small gradient may be decoded as zero. The table of held gradients' log loss stays a sentence.

To make room for those and for DynamicEmb, other topics went: the examples of an export in Python, of `regroup` and of a second optimizer; exports' cursors; tables that 0.3 left closed; HET's and PERSIA's columns in the comparison; and the finer points of stepping twice.
The recipe for a cluster around an orphan is now in `orphan.rs`, and the list of what format 10 added is [in the journal](old-data-fixtures.md#what-format-10-added). `a9603353` has the longer text.
