# `client.job` could not be repeated after a timeout or Ctrl-C

**How it showed.** A declaration raised because the agent was paused, or a signal came, just after the agent had registered the trainer. The same call then raised "has declared the job already",
and the job was over for the host's other trainers.

**The cause.** The agent counted a trainer as come from its hello, though the trainer had yet to open its tables and could still fail. The end of its connection was then its departure.

**The fix.** A trainer confirms its place with a message that has no answer, as the last thing that `client.job` does. Python sends it by an assignment, after which no signal handler runs before the return.
One that goes without having confirmed has never come. A hello for a number that is taken but not confirmed waits to see which it will be, so a true twin is still refused.

**The cost.** One more message for each declaration. A trainer that dies in the middle of declaring is now one that never comes: the others get `Unavailable`, and not `JobEnded`.

**The test.** `tests/jobs/test_declaring.py`.
