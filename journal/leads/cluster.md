# Leads about the cluster and the store

- The one failure of `pushes_whose_rows_would_not_fit_on_either_holder_are_refused_before_the_log`: not reproduced in 74 crowded runs, 50 of them with random pauses. Another batch overlapped a rebuild, and the messages of its failures were not kept. By reading, `Primary::applied_by_backup` stops counting a write before a lagging backup's spare memory allows for it, so a push too many could be taken.
- One bad page in each copy, in different rows: [reproduced and fixed](../bugs/storage/two-damaged-copies.md).
