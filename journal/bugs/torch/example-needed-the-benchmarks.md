# The example could not start after `pip install`

**Found by** a review of 0.5.

**How it showed.** `examples/train.py` failed to import `embank_bench`, even with `--data`.

**Cause.** The generator of clicks was imported at the top of a file, and is not in the wheel.

**Fix.** It is imported when it is used. Without it and without `--data`, the example says what it needs.

**Test.** `test_files_need_no_development_package_and_a_restart_takes_new_rates` in `tests/pytorch/test_examples.py`.
