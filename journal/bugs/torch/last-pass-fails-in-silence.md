# A TorchRec script's last push failed in silence

**Found by** a model that tested TorchRec, by reading.

**How it showed.** A script that never steps its fused optimizer had its last gradients refused. `embank.torch.save` and `close` both succeeded.

**Cause.** A backward pass cannot raise, so its error waits for the next use of the tables, and none came.

**Fix.** A save raises it. So does closing the client, which keeps it with the failures of background saves.

**Cost.** None. Among several ranks, a last pass with a NaN is still skipped without an error, since nobody asks for the verdict.

**Test.** `test_the_last_pass_of_a_script_that_never_steps_its_fused_optimizer`, in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
