# A save of large tables outlasted the process group's timeout

## How it showed

With a slow store and a group whose timeout was 6 s, `embank.torch.save` raised gloo's "Timed out waiting" on every rank but the first, while that was reading the files
that it [builds on](../checkpoints/checkpoints-build-on-unseen-damage.md). At terabytes the same would happen with PyTorch's own timeouts, in every save and in a roll-back. A second save to the folder
gave up on the first after the client's timeout.

## The cause

The ranks waited for the whole transfer in one collective, and a second save had one fixed deadline.

## The fix

Transfers count their progress. Whenever the count has risen, a thread of rank 0 joins the others' collective to say so, and they wait in a new one. It also touches the folder's
lock, which starts a second save's deadline anew. A rank that dies is noticed as before, and a transfer that is stuck still ends in the timeout.

Ctrl-C on rank 0 alone left the others in that collective, where they took its next message for the answer, and rank 0 raised `AttributeError`. All now raise `KeyboardInterrupt`.
A review found two siblings. A handler of SIGTERM that exits had the same effect. And Ctrl-C on a waiting rank, so also on all ranks, took it out between the two collectives of a gather, on which gloo aborted
the process. So did a signal in any of the other, short collectives, and an exception that pickle cannot carry, such as torchrun's, raised a `TypeError` in its place.

Now a rank holds what any signal's handler raises for the whole of a save or a resume (`torch/ranks/_interrupts.py`), and all ranks raise it together: at once if it meets rank 0's work, and otherwise at the end.
So Ctrl-C on a waiting rank alone takes effect when the save is complete. A drain is ended only after 2 s or by a second signal, since the other ranks need this one in it.
A signal in the very last collective is raised on its own rank alone, with the ranks in step.

The count of progress was the process's, so another thread's export kept the ranks waiting for a stuck save for ever. It is now the thread's.

Trainers of a declared job that have no process group save in turn, and the first one's next step timed out behind the second one's save. They now leave `save` together, by a second lock, `queue.lock`.
If only one of them calls `save`, the others' steps wait for it as for any slow trainer: they raise `Unavailable` at their timeout, and can be repeated.

The timeout has to allow for one request to the store, and as before for the dense state.

## What it cost

At most two small collectives a second while a transfer runs, and a few more for each save. It was run on gloo, and not on NCCL.

## The test

`tests/pytorch/test_slow_store.py`, and `tests/pytorch/test_interrupted_saves.py`, which sends a signal into each collective in turn.
