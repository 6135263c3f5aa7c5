# Example Prometheus rules. Scrape /metrics on every node's HTTP port, under the job "rowlock".
# They take that job to be one cluster. docs/troubleshooting.md has a section for each alert.
groups:
  - name: rowlock
    rules:
      - alert: RowlockLongWait
        expr: rowlock_longest_wait_seconds > 30
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A call on {{ $labels.instance }} has waited {{ $value | humanizeDuration }}. Run "rowlock waits".

      - alert: RowlockOldBlocker
        # Its waiters may each give up long before the alert above. A settlement that is at work gets longer.
        expr: max_over_time(rowlock_blocker_idle_seconds[1m]) > 60 or max_over_time(rowlock_blocker_age_seconds[1m]) > 1800
        labels: {severity: page}
        annotations:
          summary: Others wait on {{ $labels.instance }} for a transaction that has been idle or open for {{ $value | humanizeDuration }}. Run "rowlock waits".

      - alert: RowlockManyTimeouts
        # Of all calls, or of one table's. A stray one on a quiet node pages nobody.
        expr: >
          (sum(rate(rowlock_timeouts_total[2m])) > 0.1) / sum(rate(rowlock_calls_total[2m])) > 0.01
          or (sum by (table) (rate(rowlock_table_timeouts_total[2m])) > 0.1) / sum by (table) (rate(rowlock_table_calls_total[2m])) > 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $value | humanizePercentage }} of calls{{ with $labels.table }} for table {{ . }}{{ end }} give up waiting. Run "rowlock waits".'

      - alert: RowlockTableJammed
        # Not the length of one jam: under overload, now one table is jammed and now another.
        expr: sum(rowlock_jammed_tables) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Tables have been jammed for a minute, and keep calls awaiting admission. Run "rowlock status".

      - alert: RowlockClientsOverloaded
        # The refusals after one stall are over within seconds, and page nobody.
        expr: sum(rate(rowlock_client_refusals_total[2m])) > 1 or sum(rate(rowlock_client_behind_seconds_total[2m])) > 0.5
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Clients refuse new transactions, or keep them waiting behind a pile of calls. Run "rowlock status".

      - alert: RowlockPreparedBlocksOthers
        # No lease and no idle limit ends it, and its waiters may each give up too soon for any other alert.
        expr: max(max_over_time(rowlock_prepared_blocker_age_seconds[2m])) > 60
        labels: {severity: page}
        annotations:
          summary: Others wait for a transaction that was prepared {{ $value | humanizeDuration }} ago. Run "rowlock prepared".

      - alert: RowlockSlowWaits
        # Over 1% of all calls, whether they had to wait or not, waited more than 102 ms.
        expr: >
          (sum(rate(rowlock_wait_seconds_count[2m])) - sum(rate(rowlock_wait_seconds_bucket{le="0.1024"}[2m])))
          / sum(rate(rowlock_calls_total[2m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The p99 wait for a lock is over 100 ms. Run "rowlock top".

      - alert: RowlockCoarseningBlocksOthers
        expr: sum(rate(rowlock_gap_waits_total[5m])) / sum(rate(rowlock_calls_total[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls wait only because of a coarsened range."

      - alert: RowlockManyDeadlocks
        expr: sum(rate(rowlock_deadlocks_total[5m])) > 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value | humanize }} deadlocks a second. Run "rowlock deadlocks".'

      - alert: RowlockLockMemoryHigh
        expr: rowlock_lock_memory_bytes / rowlock_lock_memory_limit_bytes > 0.7
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its lock memory."

      - alert: RowlockCallsRefused
        expr: rate(rowlock_refused_calls_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing calls, for an exact limit or for want of lock memory."

      - alert: RowlockClientsLosingLocks
        expr: sum(rate(rowlock_reaped_transactions_total[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Clients keep dying, pausing or being cut off while they hold locks.

      - alert: RowlockShardsNotServed
        expr: sum(rowlock_serving_shards) < max(rowlock_cluster_shards)
        for: 45s
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} shards are served. Run "rowlock status".

      - alert: RowlockShardWithoutStandby
        # A node that is alone has none to miss.
        expr: sum(rowlock_shards_without_standby) > 0 and on () count(up{job="rowlock"}) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value }} shards have no standby, so the loss of their owner would abort their settlements. Run "rowlock status".'

      - alert: RowlockShardsLost
        # A holder that comes back claims its shards within seconds. A node that is cut off may have an old map.
        expr: max(rowlock_lost_shards and on (instance) rowlock_quorum == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} shards have no owner, because no node in reach has their prepared locks. "rowlock status" names their holders. Start those. If they or their folders are gone, run "rowlock close", the recovery of each database, and "rowlock reopen NAME".'

      - alert: RowlockClusterClosed
        # A recovery that runs by itself takes seconds.
        expr: max(rowlock_cluster_closed) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The cluster is closed until its databases have recovered their prepared transactions. Run "rowlock close", their recovery, and "rowlock reopen NAME".

      - alert: RowlockNoQuorum
        expr: max(rowlock_quorum) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: etcd has no quorum, so no failover can happen. Run "rowlock status", which says for whom the cluster waits.

      - alert: RowlockNodeCutOff
        expr: (rowlock_quorum == 0 or rowlock_lease_left_seconds == 0) and on () max(rowlock_quorum) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no lease or cannot reach etcd, although other nodes can."

      - alert: RowlockOwnerUnreachable
        # A client that cannot reach a shard asks other nodes about it several times a second. A failover ends that within seconds.
        expr: sum(rate(rowlock_unreachable_reports_total[2m])) > 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Some clients cannot reach an owner, and it has not been replaced.

      - alert: RowlockNodeSick
        # One bad spell is over in half a minute.
        expr: rowlock_sick == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} is sick: {{ $labels.seen }}. Run "rowlock status".'

      - alert: RowlockCoordinatorMissing
        expr: sum(rowlock_coordinator) < max(rowlock_coordinators)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Only {{ $value }} coordinators vote, so fewer more can be lost.

      - alert: RowlockNodeDown
        expr: up{job="rowlock"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: RowlockEpochsRunningOut
        # Half of the 1,048,575 that a shard has.
        expr: min(rowlock_epochs_left) < 524288
        labels: {severity: ticket}
        annotations:
          summary: A shard can get a new owner only {{ $value }} more times.

      - alert: RowlockCertificateExpiring
        expr: (rowlock_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
