# The audit blamed a job that was told of a full disk 5 ms after it

Found by `make chaos`, seed 131101 with `--large-rows 4194304`.

**How it showed.** "Only a full server cuts a job short" was refuted. A disk was full from 104.008 to 105.156 s, and the episode ended at 105.204.
A trainer's lookup waited from 104.393 to 105.207, and its step raised `UpdatesLost` at 105.209, naming that disk.

**The cause** was the rule's. A lookup does not raise for a refused round, and the next step does, as [the guarantees](../../../docs/reference/guarantees.md) say. The rule asked that this step itself fall within the spell.

**The fix.** The step is also excused if a try of its own lookup fell within the spell, and its error says that the cluster is full. Either alone is still convicted.
The run was not repeated. Its record was judged again, and held. Someone else found the old rule wrong and this one as strict.

**The test.** `repeatable_a_full_server_ends_a_step_...` and `repeatable_something_else_ends_a_step_...` in `testing/audit/tests/test_job_rules.py`.
