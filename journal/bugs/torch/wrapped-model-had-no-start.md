# A successor whose model was inside an object could lose its save

**Found by** a model that tested the fixes of saves.

**How it showed.** It had resumed an empty folder. A woken job that had never resumed, or was in a higher term, replaced its save.

**Cause.** Without a save, `resume` asks no object for its state dict. So it found no client, and the successor's start was unknown.

**Fix.** It then asks the clusters of all the process's table modules. If that gives no time, the tables' first job or optimizer stands in. The latter alone was tried first, and let a host that joined a stale term late shut out the live one.

**Cost.** Such a resume waits up to 3 s for each silent cluster.

**Test.** In `tests/pytorch/test_order_of_savers.py`, the stories "follows a job that never resumed" and "has a lower term, and no save", inside an object.
