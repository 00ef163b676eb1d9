# A revoked token worked again on a restored cluster

**Found by** a review of 0.5.

**How it showed.** A cluster was lost, and a new one with the same token files restored the latest checkpoint. A token that had been revoked before that checkpoint read and dropped its team's table.

**Cause.** Only the map had the revoked ids.

**Fix.** [A checkpoint carries them, signed](../../design/revocations-in-backups.md), and a restore revokes them again before it loads a row.

**Cost.** A checkpoint makes one more call to a coordinator, and a restore reads one more manifest.

**Test.** `test_a_restore_into_a_new_cluster_revokes_again` and `test_an_edited_manifest_revokes_nobody` in `tests/cluster/test_ended_tokens.py`.
