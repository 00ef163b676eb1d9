# A `prefetch` loop that was left near its end crashed or hung a later lookup

**Found by** a model that tested the PyTorch layer.

**How it showed.** After a `break` within `depth` batches of the end, or an epoch of Lightning's, a later forward pass raised `dictionary changed size during iteration`, or hung for good. It took 10 to 221 epochs.

**Cause.** Since `f4b4732c` a pass kept its loader's `StopIteration`, whose traceback refers back to the pass. So the garbage collector ended it, at any allocation. That changed containers which a lookup was reading, and took a lock which the lookup held. In 0.3 the same took a cycle among the program's own objects.

**Fix.** A pass keeps a new `StopIteration`, and so ends with its loop. One that is left only stops its watch, which takes no lock and hands no call on. Lookups allow for that at any line. The package's other finalizers were read too: those of connections, losses and gradients' dates take no lock that their thread can hold, and their containers are copied or guarded.

**Cost.** `prefetch` learns nothing about its ids from the batch at which a loop is left.

**Test.** `tests/pytorch/test_leaving_a_prefetch.py`, seen failing without the fix. It ends a pass at each line of a forward pass in turn.
