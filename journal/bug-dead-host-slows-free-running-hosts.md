# One absent free-running host tripled the others' steps

**How it showed.** Eight free-running hosts trained on 32 shards until their rows had leases. One stopped, and the others then waited about half a second in every step.

**The cause.** The timer that keeps `flush_interval` made plain pushes between a host's parts. A plain push waits until the parts before it are acknowledged,
and the next part and the next read wait for it. So the host waited for its round, which without one host closes only by its timer.

**The fix.** A free-running host puts the timer's rows in its next part. The timer pushes plainly only while the host has no part unacknowledged, so a plain push
never waits for a round. Nothing is sent later than before, since such a push could not have gone until then either.

**What it cost.** Those rows now step in a round, as any row that is pushed early does, and not by themselves. Free-running jobs were never repeatable.

**The tests.** `crates/cache/tests/cache/free_running.rs`.
