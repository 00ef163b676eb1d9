# A test timed out in plain PyTorch on busy cores

**Found by** a run of the tests on an overloaded machine.

**How it showed.** `test_all_contenders_train_many_tables_as_plain_pytorch_does` reached its limit of 600 s while it computed its reference.

**Cause.** The reference makes thousands of small operations, after each of which OpenMP's threads wait for each other, spinning. On four busy cores it took 88 s with four threads, and 3.9 s with one.
Most PyTorch tests set one thread for their process, so the number depended on which tests a worker had run before.

**Fix.** `tests/conftest.py` sets `OMP_NUM_THREADS=1` for all tests and the programs that they start.

**Cost.** Only the tests that ask for several threads, as in `tests/client/test_packed.py`, now spread work over them.

**Test.** The same one, unchanged.
