# Who owns a folder of saves

A job that was given up for dead must not replace its successor's saves. Several fixes in turn left gaps, so simpler rules were weighed. Only the last was built.

| Rule | Verdict |
|---|---|
| A resume takes a numbered lease | An evaluator's resume would end the live job |
| The first save after a resume takes it, by a conditional write | That is what an attempt is. Taken when the save begins, a killed save shuts out a live job. And the trainers of a declared job each resume and save, so it must still say who is a colleague, which is where the gaps were |
| The cluster's generation decides | Only a roll-back raises it, and frozen tables have none |
| A program writes nothing there until it has saved | A restart that crashes before its first save would replay batches |
| **The latest attempt with a finished save owns it** | Taken |

A colleague is in the save's job and term, in another seat. A note beside a save counts only on the cluster where it was written.

Two programs that have neither trained nor declared a job cannot be told from colleagues, so both may save.

The gaps that remain are shown by `woken_job_replaces_its_successors_save.py` and `sound_hosts_save_is_refused.py`, in `tests/known_issues/cases/torch`.
