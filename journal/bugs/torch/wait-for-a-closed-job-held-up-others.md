# A save's wait for a closed job held up later jobs

**Found by** a model that tested [the fix that added the wait](save-after-an-undrained-close.md).

**How it showed.** While one host of an earlier job stayed frozen, every save of the next job raised `Unavailable`. So did that of a host which the others had gone on without. Beside another job on the table, one host's save stalled until its new peer got `HostMissing`.

**Cause.** The note of an undrained close outlived the next job, a resume and a failed wait. And the shards only say whether any job but one has a holder, with one id for all of a job's terms.

**Fix.** The next job or optimizer of the table drops the note, as does a resume. The wait ends once the table's count of steps keeps rising. At the timeout a save raises once, and only for a job without terms. Otherwise it logs a warning and goes ahead.

**Open in part:** in each of those cases the save may lack a peer's gradients, as in version 0.3. See `tests/known_issues/cases/torch/save_gives_up_on_a_closing_peer.py`. Waiting in all of them was the attempt that failed. Counting the table's steps at the close would show a later term at once, but adds a call that can block to every `close`. An exact answer needs the shards to name each holder's job and term, which changes the protocol and was not tried.

**Cost.** A host whose peers have regrouped and stand idle with gradients still waits for one timeout. If it never had a term, its save raises once, and the repeat waits again.

**Test.** `test_it_waits_for_no_host_of_an_earlier_job` and the two after it, in `tests/pytorch/test_save.py`.

Since replaced by [one gate for saves and copies](../../design/one-gate-for-saves.md), which closes what was open here. Its tests replace those above.
