# `train.py` skipped or repeated data when resumed with another number of ranks

An independent tester of the clients suspected it from the code.

**How it showed.** One rank trained on 4 of a file's 10 batches. Two ranks that resumed trained on the last 2, and not on 6, with no error.

**The cause.** `examples/train.py --data` saved only its step, and found its place by multiplying that by the present number of ranks and `--batch`.

**The fix.** It also saves the number of batches that are done, and their size. It goes on from that batch, and refuses another size.

**What it cost.** A run on files cannot change `--batch`. An earlier save is still taken to have had the present number of ranks.

**The test.** `test_training_on_files_goes_on_from_its_place_with_another_number_of_ranks` in `tests/pytorch/test_examples.py`.
