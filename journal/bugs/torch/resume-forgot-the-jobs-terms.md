# A survivor's resume made it forget the terms that it had left

**Found by** a model that tested the fixes of saves.

**How it showed.** A host left term 70 for term 30, and resumed inside its job. A stale host then entered term 70, and replaced its save.

**Cause.** A save listed only the terms entered since the resume, for the sake of a restart in the same process.

**Fix.** It lists all those of the job that is still open, too. A restart declares a new one.

**Cost.** None.

**Test.** In `tests/pytorch/test_order_of_savers.py`, the story "has left the term, and resumed since".
