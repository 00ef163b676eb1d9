# `save` refused an object that held a model of another cluster

**How it showed.** `save` raised `ValueError` if an object in `state` held a teacher on a second cluster. Found by an independent tester of the PyTorch layer, as the fourth case of [another bug](resume-disturbs-other-objects.md).

**The cause.** Every model that was found inside an object became part of the save, and a save covers one cluster.

**The fix.** The save's cluster is that of the models that are themselves in `state`. A model inside an object that is on another, and is frozen or has no `Optimizer`, is saved with its fingerprint and without its rows.
A roll-back leaves it alone, and raises `RowsMismatch` if its rows have changed. One that is being trained is still refused, since its rows could not be brought back. So is a `state` whose models are all inside objects.
Such a save notes its cluster, so that resuming the teacher alone cannot restore another model's table of the same name over it.

**What it cost.** `dense.pt` has a new key, `cluster`, if it has such a model.

**The tests.** `test_an_object_may_hold_a_teacher_of_another_cluster` and the two after it in `tests/pytorch/test_resuming.py`.
