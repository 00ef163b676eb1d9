# A prune after a failed save took the only save's rows

**Found by** a model that tested the operator's tools.

**How it showed.** A save failed on a full disk after its rows were written. `checkpoints prune FOLDER/tables --keep 1` kept those, and removed the rows of the save in force.

**Cause.** Nothing told the prune which checkpoints finished saves need.

**Fix.** In a subfolder `tables` it reads the saves' manifests. At a `tables_url` each finished save leaves a file `saved-ID`, and the latest `keep` of those stay too. Keeping all of them would never free the rows of a folder that was deleted.

**Cost.** A prune in `tables` must be able to list the folder above.

**Test.** `test_an_operators_prune_keeps_the_save_before_a_killed_one`, in `tests/pytorch/test_whose_saves.py`.
