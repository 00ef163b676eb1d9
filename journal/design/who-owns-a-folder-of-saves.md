# Who owns a folder of saves

**Replaced by [an order of saves](order-of-saves.md).** The files and tests that this entry names have gone.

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

## Who came first

Three bugs came from guessing whether a program began before or after another had taken its seat. The folder does not show that. These sources were argued, and only the last was built.

| Source | Verdict |
|---|---|
| The terms of the saves that each had found | Replaced. A number may come again, and a term may have no save |
| Wall clocks | The guarantees let clocks show any time |
| A file for each seat, written when it is taken | A job that has never resumed or saved knows no folder, and a slow store would hold up a regrouping |
| The order in which terms were entered | A woken host that obeys a stale order to regroup would shut out the live job |
| **The positions of the shards' logs, at one program's start and at the other's entry into its term** | Taken. Servers already give them, and an evaluator changes nothing by asking |

Where the logs prove no order, the higher term is the later one, as the guide asks. A cluster that is put back from copies of its folders has its positions again, so a new run there may be told to resume before it saves to a used folder.

## The rule

A program may replace a colleague's save, or one that it is shown to follow. The head of `python/embank/torch/_attempts.py` has the order of the questions, and `tests/pytorch/test_order_of_savers.py` a story for each answer.

The logs alone were too little. They stand still between a regrouping and a resume, so the saves that a program found count as proof again, unless the logs contradict them. And a start does not show that the other program had stopped, so a save notes its own time too.

That time misled where the logs stood still or were put back. So a program that has resumed goes by the tokens of the saves that it found then, and when it joined. Only a join in a lower term than the folder's looks again, on its first rank and for at most 3 s. So a slow store holds up no job whose terms rise.

These went further, and were dropped.

| Rule | Verdict |
|---|---|
| A job that never resumed also yields at equal positions, if the other trained afterwards | Built. It refused a new run that had only been set up early, which `test_a_resume_alone_takes_nobodys_place_and_a_save_since_does_not_take_its` requires to save |
| A host yields to any other term that has saved since it came | Built, and narrowed to higher terms. A live host that resumes after a slow starter's save could have been refused for ever |
| A lower term never replaces a higher one | Argued. It closes the slow starter's gap, but refuses a restart that counts anew, and version 0.3 did not ask for rising terms |
| A host yields to a higher term's save since its resume, even one from before it joined | Argued, by the logs and again by tokens. It refuses most newcomers whose terms do not rise, as in the story "and gets a lower term". Those make the same calls as a slow starter that joins after the live job's save |

## What no rule can tell

In each row, both programs make the same calls in the same order as in the other column. A pause leaves no trace that a slow step would not. So any rule gives both the same answer.

| One story | The other | Answer |
|---|---|---|
| A successor resumes and saves before it trains, and the old job wakes and saves | A newcomer does that, as the guide's restart does, and the live job saves before it regroups | Both save. A refusal would let any newcomer end a sound job, and the replaced save holds no training |
| A successor reuses the job's name, and saves as host 1. The old host 0 wakes and saves | Host 1 of a free-running job starts late | Both save. The second is promised, and the first breaks the rule that each attempt has a new name |
| A host saves in the next job, and its slower colleague in the last one | The launcher went on without that colleague | `Conflict`, since a loss is worse |
| Two programs resume. One saves in term 70, and the other then joins in term 30 and saves | That one stalled before it joined term 30, and term 70 replaced it | `Conflict`. The guide asks for rising terms |
| Two programs resume. One stalls in term 70, the other saves in term 30, and the first wakes | The second is the stale one, and the first is live | Both save, for the same reason |
| A host stalls in term 70 before it trains or saves. Another resumes, and saves in term 30 | That one is a slow starter, and the first is live | Both save, for the same reason |
| A host saves in term 2. A slow starter resumes, and saves in term 1 | The first has stalled, and the second succeeds it | The second saves, and the first gets `Conflict`. The second had loaded the save that it replaces, unless that was made before it joined |
| Neither program resumes, and the one that began first saves last | Two workers share a folder, as version 0.3 allowed | Both save |
| A job is set up and stalls before its first row. Another resumes, trains and saves | A new run waits for the last one to end, and does not resume | Both save |

They are shown by `woken_job_replaces_its_successors_save.py`, `slow_starter_replaces_a_later_save.py` and `sound_hosts_save_is_refused.py`, in `tests/known_issues/cases/torch`.
