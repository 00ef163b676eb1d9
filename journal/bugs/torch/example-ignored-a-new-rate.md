# The example ignored a new learning rate at a restart

**Found by** a review of 0.5.

**How it showed.** A job that was restarted with `--lr 0.001` went on at 0.05.

**Cause.** An optimizer's state dict has its rates, as in PyTorch, and the example did not set them again.

**Fix.** It sets both rates after the resume.

**Test.** `test_files_need_no_development_package_and_a_restart_takes_new_rates` in `tests/pytorch/test_examples.py`.
