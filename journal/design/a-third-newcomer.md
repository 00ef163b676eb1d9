# A third newcomer

The reader was a model that had not seen the project. It read the README, thirteen pages of the manual and some commands' help, and did three tasks once each.
The cluster was a coordinator and three servers on loopback, with tokens and without TLS or etcd. Nobody else has tried the mended pages.

The development build was older than the checkout. It imported without complaint, and `warm_start` then raised `AttributeError`. A rebuild did not finish in time,
so the fork ran on that build with the Python layer of `4763e84f`. The reader had begun to read code by then.

## Wrong turns

The aim was none. **One dropped production's tables,** and the others were guesses that proved right.

| Task | What happened | The change |
|---|---|---|
| Train on two hosts under DDP, with a save | Nothing failed. The commands for separate servers without etcd came from `embank help`, and how to make a token was a guess | The page on deployment has three commands, and the one on security makes a token |
| Fork as a team | The shell had the operator's `EMBANK_TOKEN_FILE`, as in the deployment guide, and the team's `EMBANK_TOKEN`, as in the fork's recipe. The file silently won, although the help and the API said otherwise. A check that the team could not drop `prod` therefore dropped it | Both pages give the true order. The trial changed neither the code nor its help |
| Score the fork | The recipe drops its tables, and did not say to score first | It does now |
| Replace a server whose folder was deleted | The runbook had a machine that returns and one that is gone, but no lost folder. The dead server stayed listed beside its replacement, at the same address | The runbook names the case, and says that the replacement has a new id |

With only the team's token, the fork worked and dropping `prod` was refused. The fork's first prediction was production's, also after a crash before its first save, and its `f32` version scored as the trained model did, to the four digits printed.
After the replacement and `embank forget`, all 12 shards were healthy and the status had no advice. No job was training during that task.

Two unclear sentences of the README were rewritten, and three terms in the guide got a link or some context.

## The architecture page alone

All three answers were right: `shard/src/apply/lease.rs` for a lease's length, `_needless` in `_save_folder.py` for a save's pruning, and `wire/src/access.rs` for a token's rights.
The page has listed exactly these since [the second trial](a-second-newcomer.md), so this shows only that its table is current.
