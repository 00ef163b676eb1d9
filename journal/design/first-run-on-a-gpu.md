# The first run on a GPU

The tests of `make test-cuda` ran once, at `c3accf4`, on one H200 with PyTorch 2.11 and CUDA 13. Of 227 tests, 206 passed, those of pinned memory and streams among them.

**Nineteen failed on PyTorch's version.** They all compile something, and CI has only the newest PyTorch. So they say nothing yet about `torch.compile` on a GPU.

**Two tests were wrong on a GPU.** Both are as they were on the CPU, and neither has run on a GPU since it was corrected.

- `test_a_step_that_a_hook_takes_during_the_backward_pass_has_its_gradient` hung its hook on a CPU tensor. Autograd has a thread for each device, so the hook did not wait for the
  model's backward pass, and a plain parameter would have had no gradient yet either. The tensor is now on the model's device.
- `test_the_rows_can_be_saved_and_copied_but_not_written_through_numpy` expected a read-only array, where PyTorch refuses `.numpy()` on any GPU's tensor. It now expects that refusal there.

Several GPUs, NCCL and `make bench-cuda` have not been run.
