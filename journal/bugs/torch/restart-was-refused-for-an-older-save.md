# A restart in a lower term was refused for an older save

**Found by** a model that tested the fixes of saves.

**How it showed.** A restart counted its terms anew, and got `Conflict` with no other program running. Either it had rolled back to a kept save of an earlier term, or a colleague had resumed an older save and saved before its first step.

**Cause.** A term or token that the resume had not seen counted as later. But the resume looked no further back than the latest save with rows.

**Fix.** A roll-back notes all saves back to the one that it takes. And a save that a colleague of the same term has resumed counts as later only if the logs show it too. **Open in part:** a colleague that saves before it declares the job names no term. Ordering saves by their numbers was dropped, since a roll-back frees those.

**Cost.** A slow starter may replace a save that another host of its stale term has resumed and saved again, if the logs cannot date it. That host could have replaced it too.

**Test.** `test_a_restart_counts_its_terms_anew_from_an_earlier_save` and the story "and its hosts have resumed different saves", in `tests/pytorch/test_order_of_savers.py`.
