# Tighter bounds hid held gradients from a save

**Found by** a review of 0.5.

**How it showed.** By reading, and then in a test: once a table's `slack` was set to 0, a shard no longer named a host that still held gradients under its earlier leases.

**Cause.** A host counts what it holds for all of its tables together, so the shard leaves out tables that give no leases. It went by their present bounds.

**Fix.** A table remembers the entry that ended its leases, and counts as leased for every writer that was opened before that.

**Cost.** Until its job ends, such a host also counts for that table when all it holds is of others.

**Test.** `bounds_that_allow_no_lease_hide_nothing_that_was_held_before_them` in `crates/replica/tests/rounds/holders.rs`.
