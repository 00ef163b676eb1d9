# A team's trainer got no way round a broken path

**Found by** a review of 0.5.

**How it showed.** A firewall kept a trainer from one server. With a team's token nothing moved, and its calls timed out.

**Cause.** Only plain tokens could tell a coordinator of a broken path, since that moves primaries.

**Fix.** A team may too, in a namespace that it owns. It costs no copy, and the security page lists it with the load that teams share.

**Test.** `every_call_is_refused_to_whoever_may_not_make_it` in `crates/wire/tests/every_message.rs`, which had an exception for this call.
