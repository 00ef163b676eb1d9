# Hosts that were closing still split a round that lacked room

**Found by** a tester, who attacked an earlier fix.

**How it showed.** Four hosts with a `timeout` of 16 s took a step that did not fit, and closed the job. Some had all their rows applied, and the others a part.

**Cause.** [The lane waited for the verdict](round-refused-for-room-was-half-applied.md), but a closing trainer has a clock of its own, and at half its timeout ordered the lane to leave at once.

**Fix.** That order has a kind of its own, under which a round that lacks room still gets a quarter of the timeout.

**Cost.** Such a close takes longer, within its timeout.

**Test.** `a_host_neither_gives_up_a_part_that_lacks_room_nor_sends_it_alone_as_it_closes` now gives that order too.
