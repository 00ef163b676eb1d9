# A save of large tables outlasted the process group's timeout

## How it showed

With a slow store and a group whose timeout was 6 s, `embank.torch.save` raised gloo's "Timed out waiting" on every rank but the first, while that was reading the files
that it [builds on](bug-checkpoints-build-on-unseen-damage.md). At terabytes the same would happen with PyTorch's own timeouts, in every save and in a roll-back. A second save to the folder
gave up on the first after the client's timeout.

## The cause

The ranks waited for the whole transfer in one collective, and a second save had one fixed deadline.

## The fix

Transfers count their progress. Whenever the count has risen, a thread of rank 0 joins the others' collective to say so, and they wait in a new one. It also touches the folder's
lock, which starts a second save's deadline anew. A rank that dies is noticed as before, and a transfer that is stuck still ends in the timeout.

Ctrl-C on rank 0 alone left the others in that collective, where they took its next message for the answer, and rank 0 raised `AttributeError`. All now raise `KeyboardInterrupt`.
A review found two siblings. A handler of SIGTERM that exits had the same effect. And Ctrl-C on a waiting rank, so also on all ranks, took it out between the two collectives of a gather, on which gloo aborted
the process. Rank 0 now shares whatever it raises, and a waiting rank holds what its handlers of SIGINT and SIGTERM raise until rank 0 has answered. So Ctrl-C on a waiting rank alone takes effect when the transfer ends.
A signal during the other, short collectives of a save can still put the ranks out of step, as in any collective of PyTorch.

The timeout has to allow for one request to the store, and as before for the dense state. Trainers without a process group that wait in a *step* for another's save still have only the client's timeout.

## What it cost

At most two small collectives a second while a transfer runs. It was run on gloo, and not on NCCL.

## The test

`tests/pytorch/test_slow_store.py`.
