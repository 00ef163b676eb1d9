# A checkpoint of a table with a `ttl` could not be resumed with Lightning or DCP

Found by an independent tester of the clients.

**How it showed.** With the guide's recipes, the load after `restore_tables` raised `RowsMismatch`, and advised the restore that had just been made. With a `ttl` of 4 s that was every resume, and with 64 s a third.

**The cause.** A fingerprint has the table's rows, counted and sampled. A restored table is swept at once, so rows that were due had gone by the time of the load.

**The fix.** A table with `ttl` or `max_rows` also passes if `restore_tables` has just brought back the very moment of the fingerprint, and it has taken no update since (`python/embank/torch/_fingerprint.py`).
It must also have the id that this restore gave it. A second tester found that another process's restore of other rows, with as many updates, had passed.

**What it cost.** A `delete` between the restore and the load passes for such a removal.

**What stays open.** `get_state_dict` gives a small converted table with ids beyond `num_embeddings` as a bare hash, which names no moment. That load is still refused. It would take another form of that entry, which was not tried.

**The tests.** `test_a_state_dict_loads_after_the_restore_of_its_rows_though_they_have_expired` and the next, in `tests/pytorch/test_saves_in_trouble.py`. The last one there is expected to fail.
