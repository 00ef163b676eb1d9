# `close()` waited for the GPU before it delivered the held gradients

**Found by** a review of 0.5, by reading.

**How it showed.** It has not been seen, since no GPU could be had. A stuck NCCL kernel would have kept the gradients from the shards until the process was killed.

**Cause.** Unpinning the cache's buffers waits for the device, and came before the flush.

**Fix.** The client delivers what it holds first.

**Test.** `test_a_close_delivers_the_held_gradients_before_it_waits_for_the_gpu` in `tests/pytorch/test_devices.py`, with a stand-in for CUDA's event.
