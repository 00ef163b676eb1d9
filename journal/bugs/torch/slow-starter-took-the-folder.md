# A slow starter in a stale term took the folder from the live job

**Found by** a model that tested the fixes of saves.

**How it showed.** The live host saved in term 2. A host that had been launched for term 1 started late, resumed, trained and saved. The live host's next save raised `Conflict`.

**Cause.** A term that a program had found in the folder counted as over, however long it went on saving.

**Fix.** A save in a term notes the logs' positions. A host yields to a higher term that has saved since it resumed and joined. [Tokens have since replaced the logs there](logs-misdated-a-higher-terms-save.md). **Open in part:** if the slow starter saves first, [it cannot be told from a successor](../../design/who-owns-a-folder-of-saves.md). It then replaces the save that it has resumed, or one made before it joined. See `tests/known_issues/cases/torch/sound_hosts_save_is_refused.py`.

**Cost.** A save in a term asks every server once more. A successor with a lower term is refused if the old host wakes and saves first, until it resumes again.

**Test.** In `tests/pytorch/test_order_of_savers.py`, the story "has saved again since a slow starter joined".
