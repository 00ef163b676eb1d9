# A local cluster admitted every user of its machine

**Found by** a model that listed the known issues.

**How it showed.** Any user who found the port of `embank up` or `embank.local()` could read or drop its tables.

**Cause.** With no token, every caller on loopback was an operator.

**Fix.** Such a node asks the kernel who owns the caller's socket, and admits only its own user and root. A token in a private file would also have worked, but callers would have to find it by address, from whatever container or `HOME` they have.

**Cost.** One netlink call for each connection. Users who share a cluster need a token or `--insecure`. `embank serve` with no token still answers all local users.

**Test.** `tests/client/test_other_users.py`, which needs root, and the unit test in `crates/link/src/local_user.rs`.
