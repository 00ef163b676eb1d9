# `"skip ahead"` skipped 66 more batches beside another program's idle agent

**Found by** a model that reviewed an earlier fix, by reading.

**How it showed.** A job had taken one step since its save, and drained. Another program's resume waited 3 s, and skipped 69 batches in place of 3.

**Cause.** The resume could see only that the agent was alive, and took it to be full.

**Fix.** An agent holds a socket's name from before it takes a step until it has delivered all. A resume goes by that, which needs no answer from an agent that may be paused.

**Cost.** An agent that does hold steps still counts as full, which is within the documented bound.

**Test.** `test_an_agent_that_has_delivered_all_its_steps_adds_none`, in `tests/pytorch/test_steps_ahead.py`.
