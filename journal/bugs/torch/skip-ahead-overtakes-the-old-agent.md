# `steps_ahead` was counted before the old agent had delivered

**Found by** a model that tested saves.

**How it showed.** After an outage the restarted ranks asked first, and 30 batches came twice.

**Cause.** A job of one host tells the shards of its steps only when it pushes.

**Fix.** A save names its job's agents. A resume waits up to 3 s for any that still runs on one of its hosts, and otherwise adds the write bound. A new generation would be exact, but an evaluator's resume would then end a job that is alive. An agent on a host that the new job does not use is not seen. `examples/train.py` now makes up for a full save that a skip has passed.

**Cost.** Beside such an agent, 3 s and up to 66 batches that are skipped unseen.

**Test.** `test_the_steps_that_an_old_agent_has_yet_to_deliver_count`, in `tests/pytorch/test_steps_ahead.py`.
