# A TorchRec state dict that was moved to the host still followed training

**Found by** a model that tested TorchRec, by reading.

**How it showed.** On a GPU, `{k: v.cpu() ...}` would copy TorchRec's tables but not the moved ones' entries. Such a best model would then load over newer rows with no error.

**Cause.** Those entries were always on the CPU, where `cpu()` returns the tensor itself.

**Fix.** They are on the model's device, so `cpu()` names their moment, and a later load is checked.

**Cost.** None known. It has not run on a GPU: the test has the `meta` device in its place.

**Test.** `test_a_state_dict_that_was_moved_to_the_host_is_a_copy`, in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
