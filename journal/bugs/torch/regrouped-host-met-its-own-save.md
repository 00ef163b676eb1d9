# A host that regrouped was refused by its own save

**Found by** a model that tested this release's fixes.

**How it showed.** Save, `regroup` and save raised `Conflict`.

**Cause.** The term of its own seat's save passed for one that it had missed.

**Fix.** A term that it has been in is never missed.

**Cost.** None.

**Test.** `test_a_host_that_keeps_its_seat_saves_in_every_term`, in `tests/pytorch/test_successors.py`.
