# Two `torchrun` jobs in containers shared one `embank.local` cluster

**Found by** a model that tested 0.5.

**How it showed.** The containers shared `/tmp` and the network. The second job overwrote the first one's rows.

**Cause.** The supervisor's socket was named after the launcher's process id, which was equal in both.

**Fix.** The name includes the PID namespace.

**Test.** `test_programs_with_equal_process_ids_in_two_containers_share_no_cluster` in `tests/client/test_local_folders.py`.
