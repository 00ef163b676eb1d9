# Servers that the certificate did not name looked healthy, and one crash then stopped writes

**How it showed.** An independent tester grew a secured cluster by three servers whose hosts were not in `node.pem`. They joined, and the status had no advice. After the crash of an old server, writes were still stalled two minutes later, though two sound servers were left.

**The cause.** A server joins by dialling out, so nothing tries its certificate until it is needed. It answers pings, which excused its silence as congestion for 30 failure timeouts. By the time that the third had failed as a backup, the first was no longer blamed.

**The fix.** A server checks at its start that its certificate names its advertised host, with the code that its callers use, and exits otherwise. Dates and authority are not checked there: its own clock and `--tls-ca` need not be those of its callers.
Nor is a coordinator checked, since callers may know it by any name. For those other faults, a primary no longer counts the pings of a peer whose handshake was denied, until one succeeds.
With three newcomers of another authority, the tester's case now stalls writes for 2 s. No format has changed.

**What stayed open,** until [coordinators dialled each server](../../design/dialling-servers.md). The status does not name a server that peers cannot dial, which would take a new field in the reports. And a port that is blocked for TCP alone still has the 30 timeouts: a dial that times out, or that a router refuses, looks like the congestion for which pings exist.

**The tests.** `test_a_server_whose_certificate_does_not_name_it_does_not_start` and `test_pings_do_not_excuse_a_backup_whose_certificate_is_refused`, in `tests/cluster/test_security.py`.
