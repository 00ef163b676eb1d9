# A FIFO or link in place of the agent's note hung a trainer, or showed it a file

**How it showed.** Another user made `embank-agent-PID.log` first. A trainer that had lost its agent then hung for ever, or raised an error with the token in it. Any file of that name also silenced the agent's own note.

**The cause.** The trainer read whatever had that name, and the agent gave up if the name was taken.

**The fix.** The trainer follows no link and does not block. It takes only a plain file of its own user's that begins with its agent's name, so neither a hard link nor an earlier agent's note will do.
The agent adds a random part to a name that is taken, and lets only its user read the note.

**The cost.** A note under the longer name is not quoted in the trainer's error.

**The test.** `test_a_trainer_reads_nothing_in_place_of_its_dead_agents_note` in `tests/jobs/test_silent_agent.py`, and the unit test in `crates/client/src/agent/note.rs`.
