# A padding row that another process had loaded still gave zeros

**How it showed.** Found by an independent tester of the clients. Rank 0 alone loaded a state dict whose padding row was not zero, which is allowed while there is no optimizer.
The other ranks then evaluated with zeros for it. So did a trainer that called `table.reopen()` after another's load.

**The cause.** A converted `nn.Embedding` does not look up a padding row that it has seen to be zero. It looked again only after a load of its own, or when an optimizer was made.

**The fix.** Without an optimizer a stored padding row is looked up like any other. One that is not stored, as of a table from the `meta` device, is asked about before each lookup if the table is small.
Any module asks once more after its table was reopened. A compiled one always keeps the gradient from its padding, since the answer may change while its graph runs.
A stored row of zeros is [now asked about too](expired-padding-turns-random.md).

**What it cost.** One more request for each lookup of a small table whose padding is not stored, while it has no optimizer.

**The tests.** Those of padding in `tests/pytorch/test_resuming.py`.
