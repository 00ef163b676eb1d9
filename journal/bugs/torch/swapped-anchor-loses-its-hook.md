# Clipping in a callback missed the rows after parameters were swapped

**How it showed.** Found by an independent tester of the stand-in gradients. With `set_swap_module_params_on_conversion(True)`, clipping in a callback of `backward()` missed the rows after `to()` or a load. Nothing raised.

**The cause.** `swap_tensors` leaves a parameter its list of hooks, but autograd no longer runs them. So [the anchor's hook](scaling-inside-backward-misses-the-rows.md) seemed to be there.

**The fix.** The list is handed to autograd again after each conversion and load, which costs nothing in a step.

**The test.** `test_clipping_in_a_callback_reaches_the_rows_after_parameters_were_swapped` in `tests/pytorch/test_step_hooks.py`.
