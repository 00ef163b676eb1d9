# A save on Ctrl-C or SIGTERM was refused if the signal came during the dense step

Found by an independent tester of the clients.

**How it showed.** `except KeyboardInterrupt: save(...)`, or a signal handler that saves, raised a `WeightError` about a write that nobody had made, for 10% to 28% of signals.
The script died without its save. A lookup or a step after any exception from the dense step raised the same.

**The cause.** The dense optimizer moves the anchors, and a hook after its step puts them back. PyTorch runs no such hook after an exception, and a handler runs before it.
There was a shorter gap of the same kind right after the push.

**The fix.** `Optimizer` puts the anchors back if the step of its `dense` raises. For handlers, and for optimizers that the user steps, each anchor notes that a step is unfinished.
The next check then puts it back without an error, if its value can be a step's: near the right one, and not a copy of an anchor (`python/embank/torch/_anchor.py`).
At first that also excused a step's own writes, if it went on to look rows up or to step an inner optimizer, as a second tester found. Those are refused again, and so is a signal's handler that evaluates in mid-step. One that takes a `state_dict()` is not, though it was for a moment, as a third tester found.

**What it cost.** If the step of a separate dense optimizer has raised, a slight decay of `parameters()` before the next lookup, step or save passes for a part of that step. That is a known issue. It was kept, since it takes both an exception and a write that is refused at any other time, while the lost save took only a signal.
As in PyTorch, such a save holds a step that only some weights have taken.

**The tests.** `tests/pytorch/test_steps_cut_short.py`, whose last is expected to fail.
