# Prometheus alert rules. Each links to what to do about it, in docs/operate/runbook.md.
# They expect the jobs of prometheus.yml, and one cluster for each Prometheus.
groups:
  - name: embank
    rules:
      - alert: EmbankShardLost
        expr: max(embank_shards{state="lost"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No running server is known to hold all of {{ $value }} shards. Training on them has stopped."
          runbook: docs/operate/runbook.md#both-copies-are-lost

      - alert: EmbankShardWithoutPrimary
        expr: max(embank_shards{state="waiting"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards do not serve. Workers are waiting for them, until their timeout."
          runbook: docs/operate/runbook.md#training-is-stalled-or-slow

      - alert: EmbankShardHasNoRoom
        expr: max(embank_shards{state="degraded"}) > 0 and max(embank_losses_tolerated) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards lack a copy for which no server has room, and some shard has only one."
          runbook: docs/operate/runbook.md#no-server-has-room-for-a-copy

      - alert: EmbankShardUnderReplicated
        expr: max(embank_shards{state="rebuilding"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have been short of a whole copy for half an hour."
          runbook: docs/operate/runbook.md#a-server-died

      - alert: EmbankToleratesTooFewLosses
        expr: max(embank_losses_tolerated) < max(embank_losses_to_tolerate)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "For half an hour the cluster has tolerated the loss of only {{ $value }} machines, which is fewer than it is set to."
          runbook: docs/operate/runbook.md#the-cluster-tolerates-fewer-losses-than-it-should

      - alert: EmbankEtcdTooSmall
        expr: max(embank_etcd_members) > 0 < 5 and max(embank_losses_to_tolerate) == 2
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "etcd has {{ $value }} members, so the loss of two machines can stop failover. It needs five."
          runbook: docs/operate/runbook.md#the-cluster-tolerates-fewer-losses-than-it-should

      - alert: EmbankServerDead
        expr: max(embank_servers{state="dead"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers are dead."
          runbook: docs/operate/runbook.md#a-server-died

      - alert: EmbankServerUnreachable
        expr: max(embank_unreachable_servers) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers report, but cannot be dialled at the address that they advertise."
          runbook: docs/operate/runbook.md#a-server-cannot-be-dialled

      - alert: EmbankNoFailover
        expr: absent(embank_map_writable == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No coordinator can change the map, so the next failure will stall training."
          runbook: docs/operate/runbook.md#etcd-or-the-coordinators-are-down

      - alert: EmbankServerFull
        expr: embank_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of memory or disk."
          runbook: docs/operate/runbook.md#a-disk-or-the-memory-filled

      - alert: EmbankMemoryRunningOut
        expr: embank_least_memory_bytes / embank_memory_budget_bytes > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizePercentage }} of its memory budget, even with rows on disk."
          runbook: docs/operate/runbook.md#grow-or-shrink

      - alert: EmbankDiskRunningOut
        # The log grows by up to a third of the rows between two trims.
        expr: embank_disk_free_bytes < embank_memory_bytes / 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less free disk than a third of its rows."
          runbook: docs/operate/runbook.md#a-disk-or-the-memory-filled

      - alert: EmbankSlowDisk
        expr: histogram_quantile(0.99, rate(embank_sync_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile."
          runbook: docs/operate/runbook.md#training-is-stalled-or-slow

      - alert: EmbankSlowServer
        expr: max(embank_slow_servers) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers have been found much slower than their peers. The status names them."
          runbook: docs/operate/runbook.md#a-server-is-slow

      - alert: EmbankDamagedFile
        expr: increase(embank_damaged_files_total[1h]) + increase(embank_unreadable_rows_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} did not give back what was written to it."
          runbook: docs/operate/runbook.md#a-file-was-damaged

      - alert: EmbankWentOnFromOldDisks
        expr: max(embank_shards_from_old_disks) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards went on from old disks, and lack acknowledged updates."
          runbook: docs/operate/runbook.md#both-copies-are-lost

      - alert: EmbankReplicasDisagree
        expr: increase(embank_digests_mismatched_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The copies of shard {{ $labels.shard }} computed different rows."
          runbook: docs/operate/runbook.md#replicas-disagree

      - alert: EmbankUpdatesLost
        expr: sum(increase(embank_worker_updates_lost_total[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Workers have reported updates as refused, or as of unknown outcome."
          runbook: docs/operate/runbook.md#a-trainer-got-an-error
