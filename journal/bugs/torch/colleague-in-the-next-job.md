# A colleague's save under the next job's name shuts a host out

**Found by** a model that tested this release's fixes.

**How it showed.** Free-running hosts declared a job for each epoch. Once the faster had saved in the next one, the slower got `Conflict`.

**Cause.** A colleague is known by the job's name.

**Not fixed.** A host that was left behind for dead sees the same notes. Letting former colleagues save would trade this error for a lost save, so that was not built.

**Since then** [nobody owns a folder](../../design/order-of-saves.md). See `test_no_sound_program_is_refused_nor_its_restart`.
