# One bad bit in a log stopped the whole server

**Found by** a review of 0.5.

**How it showed.** An archive with a flipped bit in its log was told to load. Its server exited, with all its sound copies of other shards.
A primary did the same when a returning holder needed a damaged part of its log, and its own rows, the only whole ones, then counted as empty.

**The cause.** Damage that a read of the log met was an error of the disk.

**The fix.** A reader that can do without the entries is told of the damage. A replica that needs them for its own rows gives those up for a new copy.
A primary that has applied them saves its rows, trims that part of the log, and sends the follower a copy. Damage in entries that no rows have yet still stops the server.

**The tests.** `damage_in_its_log_does_not_stop_the_server_of_an_archive_that_loads` and `a_primary_whose_kept_log_is_damaged_keeps_its_rows_and_sends_those`.

**What it cost.** Nothing.
