# `"skip ahead"` shut out the job whose save it had once begun from

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** A second job resumed production's save with `"keep going"`, and saved to a folder of its own. Its restart ended production, and was told 199 steps for 5.

**Cause.** Every resume joined the save's run for good.

**Fix.** A first save to another folder begins a run of its own. A program that had taken the old job's place also goes on counting for the old run. A run for each folder would not do: a job that saves to a new folder each time would leave the earlier ones with stale positions.

**Cost.** After `"keep going"` and a first save elsewhere, a resume from the first folder does not count the later steps.

**Test.** `test_a_job_that_began_from_anothers_save_is_its_own_once_it_has_saved_elsewhere` in `tests/pytorch/test_skipping_ahead.py`.
