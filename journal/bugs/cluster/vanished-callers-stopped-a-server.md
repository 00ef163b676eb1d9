# Callers that had given up could stop a server without a token

**Who found it.** Two runs of CI, in `a_crowd_of_slow_readers_that_come_back_leaves_room_for_a_quick_one`.

**How it showed.** The server answered nothing for a minute. With 16 runs on two cores, all failed, and the queues of connections to accept filled up.

**The cause.** A server [asks the kernel who a local caller is](local-cluster-admitted-every-user.md). For a caller whose socket had gone, it took the kernel's
"not found" for a lack of netlink, and read the list of all the machine's sockets, on the threads that serve rows. That made more callers give up and dial again,
which lengthened the list. The bug was never released.

**The fix.** After "not found", the server asks about its own end. If the kernel knows that, the caller has gone, and is refused at once. All 16 runs then passed,
with the test unchanged.

**The test.** `a_caller_that_has_vanished_is_not_sought_among_all_sockets` in `crates/link/src/local_user.rs`.
