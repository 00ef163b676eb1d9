# A trainer that stale DNS sent to the wrong server stayed there

**How it showed.** Servers shared a port, and one's name led to another for a moment. Long after the name was right, each call of that trainer ended in `Unavailable`.

**The cause.** A name is looked up only when it is dialled, and a connection that answers "not the primary" is neither broken nor silent.

**The fix.** A connection that has said so for 2 s is ended if it has never said anything else, or if its name no longer leads to it. One that serves other shards stays, so that their pushes do not start
again. Operators' calls no longer keep a connection whose answer was `Unavailable`.

**The cost.** While a shard has no working primary, workers may dial its server, or look its name up, every 2 s.

**The test.** `tests/client/test_stale_names.py`, and the one in `crates/client/src/host/doubt.rs`.
