# A coordinator never took a renewed certificate for etcd

**Found by** a review of 0.5.

**How it showed.** By reading: the guide renews the certificate with no restart, so failover would have stopped when the old one expired.

**Cause.** The client of etcd was made once.

**Fix.** It is made anew from the files after any call that fails.

**Test.** `test_a_coordinator_takes_renewed_certificates_for_etcd` in `tests/cluster/test_etcd.py`.

**What its tester found.** A certificate that was renewed before its key ended the coordinator, in a panic of the HTTP library. The pair is now checked before it is taken.
