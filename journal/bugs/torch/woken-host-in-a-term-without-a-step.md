# A host that stalled in a term without a step replaced its successor's save

**Found by** a model that tested the fixes of saves.

**How it showed.** A host regrouped to term 70, saved and stalled. Its successor resumed that save, and saved step 100 in term 30. The folder then held step 2.

**Cause.** `59f93f6f` put the logs' order in place of the terms that a program had found. But the logs had not moved between the regrouping and the resume, and so proved nothing.

**Fix.** A save lists the terms of its job that its program had found. A host in one of those yields, unless the logs prove that it entered later, as when a restart's terms reach that number again.

**Cost.** If the logs stand still or do not answer, such a restart's host is refused until it resumes.

**Test.** In `tests/pytorch/test_order_of_savers.py`, the stories "resumes a save of a term without a step" and "resumes a colleague's save of such a term".
