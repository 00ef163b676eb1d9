# A woken job replaced a restart's first save

**Found by** a model that tested this release's fixes.

**How it showed.** A successor saved step 100 and died. Its restart saved that again before training. A torchft or declared job then woke, and replaced it by step 20.

**Cause.** To a job's trainer, any save from before training passed for a colleague's, and this one had replaced the save to which it would have yielded.

**Fix.** Such a save carries the first file of the trained save behind it, and is no colleague's if it names another job.

**Cost.** None. If it only holds the woken job's own training, and names no other job, that job may still replace it.

**Test.** `test_a_restarts_first_save_stands_for_the_one_that_it_resumed`, in `tests/pytorch/test_successors.py`.
