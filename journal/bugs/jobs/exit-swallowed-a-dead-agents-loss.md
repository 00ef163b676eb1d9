# An exit swallowed the loss of a dead agent's updates

**Found by** a model that tested the cache and jobs.

**How it showed.** The agent was killed, and `sys.exit(0)` then left the `with` block. All 30 steps were gone, with status 0 and no output.

**Cause.** The only report went to whichever call first found the agent gone. After an exception that was a call to leave the rounds, whose errors were dropped. `reopen` dropped them too.

**Fix.** The session keeps the loss until a write, flush, drain or close returns it. Other calls get `AgentLost`. Waiting for nobody is now an argument of the close, and not a call before it. Under `sys.exit(0)`, gradients that were never stepped raise too, where they only warned.

**Cost.** A lookup that finds the agent gone raises `AgentLost`, so the count comes one call later.

**Test.** `tests/jobs/test_kept_losses.py`: `test_a_dead_agents_updates_are_reported_whichever_call_finds_it_gone`.
