# `reopen` dropped accepted updates in silence

**Found by** a model that tested the known issues.

**How it showed.** After another's `reset_state`, or a restore that lacked the table, `reopen`, `flush` and `close` succeeded with five of six updates gone.

**Cause.** `reopen` took every discarded update for intended, and dropped the shards' refusals.

**Fix.** The old handle's loss passes to its successor, whose next update, flush or close raises it. A worker that was shut out waits for its refusals without taking them. Only a table that this client has itself restored or imported is discarded without a word.

**Cost.** A program that reopens after another process has replaced its rows may get one `UpdatesLost`.

**Test.** `tests/jobs/test_kept_losses.py`: `test_reopening_keeps_the_loss_of_the_updates_that_it_discards`.
