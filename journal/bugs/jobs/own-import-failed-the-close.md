# A client's own import failed its job's close

**Found by** a model that tested the fixes for regressions.

**How it showed.** After `begin_import(overwrite=True)` and `finish()`, the close raised `HistoryChanged`.

**Cause.** A regression of `34cb7c6a`: only `import_table` noted that the replacement was meant.

**Fix.** `Import.finish` notes it, also for a conversion that overwrites.

**Cost.** None.

**Test.** `tests/jobs/test_after_a_drain.py`: `test_a_job_closes_quietly_after_its_own_client_has_finished_an_import`.
