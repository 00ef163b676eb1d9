# A deposed primary called a healthy host gone

**Found by** a review of 0.5.

**How it showed.** A host and a primary were cut off from the coordinators together. The other host followed the failover, and 6 s later the first raised `HostMissing` for it.

**Cause.** A primary sends its regular notices only while it has its lease, but answered a repeated part with one regardless.

**Fix.** That answer needs the lease too.

**Cost.** None.

**Test.** `a_primary_without_its_lease_names_no_host_even_when_it_is_asked` in `crates/replica/tests/rounds/absences.rs`.
