rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster, and then everything but the quorum goes wrong on node b
    interval: 1m
    input_series:
      - {series: 'up{job="rowlock",instance="c"}', values: 1x20 0x20}
      - {series: 'rowlock_quorum{instance="a"}', values: 1x41}
      - {series: 'rowlock_quorum{instance="b"}', values: 1x20 0x20}
      - {series: 'rowlock_cluster_shards{instance="a"}', values: 64x41}
      - {series: 'rowlock_serving_shards{instance="a"}', values: 32x41}
      - {series: 'rowlock_serving_shards{instance="b"}', values: 32x20 0x20}
      - {series: 'rowlock_coordinators{instance="a"}', values: 2x41}
      - {series: 'rowlock_coordinator{instance="a"}', values: 1x41}
      - {series: 'rowlock_coordinator{instance="b"}', values: 1x20 0x20}
      - {series: 'rowlock_longest_wait_seconds{instance="b"}', values: 1x20 60+60x20}
      - {series: 'rowlock_lock_memory_limit_bytes{instance="b"}', values: 100x41}
      - {series: 'rowlock_lock_memory_bytes{instance="b"}', values: 10x20 80x20}
      - {series: 'rowlock_calls_total{instance="b"}', values: 0+100000x41}
      - {series: 'rowlock_wait_seconds_count{instance="b"}', values: 0+5000x41}
      - {series: 'rowlock_wait_seconds_bucket{instance="b",le="0.1024"}', values: 0+4900x20 100000+2000x20}
      - {series: 'rowlock_gap_waits_total{instance="b"}', values: 0+100x20 5000+3000x20}
      - {series: 'rowlock_deadlocks_total{instance="b"}', values: 0+60x20 2000+1000x20}
      - {series: 'rowlock_refused_calls_total{instance="b"}', values: 0x5 1x14 2+1x20}
      - {series: 'rowlock_reaped_transactions_total{instance="b"}', values: 0x5 1x14 2+1x20}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[19m])', eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 11}]}
      - {expr: 'ALERTS{alertname="RowlockNoQuorum"}', eval_time: 40m, exp_samples: []}

  - name: without a quorum, no single node is blamed
    interval: 1m
    input_series:
      - {series: 'rowlock_quorum{instance="a"}', values: 0x5}
      - {series: 'rowlock_quorum{instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockNoQuorum",alertstate="firing",severity="page"}', value: 1}]

  - name: a quick recovery is normal, and a cluster that stays closed is not
    interval: 10s
    input_series:
      - {series: 'rowlock_cluster_closed{instance="a"}', values: 0 1 0x10 1x20}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[2m])', eval_time: 2m, exp_samples: []}
      - expr: ALERTS
        eval_time: 4m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockClusterClosed",alertstate="firing",severity="page"}', value: 1}]

  - name: a shard uses up half of its epochs
    interval: 1m
    input_series:
      - {series: 'rowlock_epochs_left{instance="a"}', values: 524290-1x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: ALERTS
        eval_time: 3m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockEpochsRunningOut",alertstate="firing",severity="ticket"}', value: 1}]

  - name: bursts, yields and a short jam are normal, and a jam that lasts is not, even if it moves between nodes
    interval: 1m
    input_series:
      - {series: 'rowlock_awaiting_admission_calls{instance="a"}', values: 300x6}
      - {series: 'rowlock_yields_total{instance="a"}', values: 0+1000x6}
      - {series: 'rowlock_jammed_tables{instance="a"}', values: 0 3 0 1 0 2 0}
      - {series: 'rowlock_jammed_tables{instance="b"}', values: 0 1 0 0 1 0 0}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[4m])', eval_time: 3m, exp_samples: []}
      - expr: ALERTS
        eval_time: 4m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockTableJammed",alertstate="firing",severity="page"}', value: 1}]
      - {expr: ALERTS, eval_time: 6m, exp_samples: []}

  - name: the refusals after one stall are normal, and refusals or a pile that last are not
    interval: 1m
    input_series:
      - {series: 'rowlock_client_refusals_total{instance="a"}', values: 0 0 30000x6 30000+6000x5 60000x15}
      - {series: 'rowlock_client_behind_seconds_total{instance="a"}', values: 0 0 1x17 1+60x9}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[8m])', eval_time: 8m, exp_samples: []}
      - expr: ALERTS
        eval_time: 14m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockClientsOverloaded",alertstate="firing",severity="page"}', value: 1}]
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - expr: ALERTS
        eval_time: 27m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockClientsOverloaded",alertstate="firing",severity="page"}', value: 1}]

  - name: the reports of an unreachable owner in a failover are normal, and those that go on are not
    interval: 1m
    input_series:
      - {series: 'rowlock_unreachable_reports_total{instance="a"}', values: 0 0 9000x8 9000+300x6}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}
      - expr: ALERTS
        eval_time: 16m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockOwnerUnreachable",alertstate="firing",severity="page"}', value: 1}]

  - name: a shard is lost, as a node that has a quorum sees it
    interval: 1m
    input_series:
      - {series: 'rowlock_quorum{instance="a"}', values: 1x10}
      - {series: 'rowlock_quorum{instance="b"}', values: 0x10}
      - {series: 'rowlock_lost_shards{instance="a"}', values: 0x5 2x5}
      - {series: 'rowlock_lost_shards{instance="b"}', values: 3x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="RowlockShardsLost"}', eval_time: 5m, exp_samples: []}
      - expr: ALERTS{alertname="RowlockShardsLost"}
        eval_time: 8m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockShardsLost",alertstate="firing",severity="page"}', value: 1}]

  - name: a node that is alone needs no standby, and one of two does
    interval: 1m
    input_series:
      - {series: 'up{job="rowlock",instance="a"}', values: 1x10}
      - {series: 'up{job="rowlock",instance="b"}', values: _x5 1x5}
      - {series: 'rowlock_shards_without_standby{instance="a"}', values: 3x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: ALERTS
        eval_time: 8m
        exp_samples: [{labels: 'ALERTS{alertname="RowlockShardWithoutStandby",alertstate="firing",severity="ticket"}', value: 1}]

  - name: a stuck holder pages, though every wait for it ends at a timeout of 5 s, and a settlement at work does not
    interval: 15s
    input_series:
      - {series: 'rowlock_longest_wait_seconds{instance="a"}', values: 5x80}
      - {series: 'rowlock_blocker_age_seconds{instance="a"}', values: 0+15x80}
      - {series: 'rowlock_blocker_idle_seconds{instance="a"}', values: 0x40 15+15x40}
      - {series: 'rowlock_calls_total{instance="a"}', values: 0+600000x80}
      - {series: 'rowlock_timeouts_total{instance="a"}', values: 0+1x40 100+150x40}
      - {series: 'rowlock_table_calls_total{instance="a",table="7"}', values: 0+300x80}
      - {series: 'rowlock_table_timeouts_total{instance="a",table="7"}', values: 0+1x40 100+150x40}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS[10m])', eval_time: 10m, exp_samples: []}
      - expr: ALERTS
        eval_time: 12m
        exp_samples:
          - {labels: 'ALERTS{alertname="RowlockOldBlocker",alertstate="firing",instance="a",severity="page"}', value: 1}
          - {labels: 'ALERTS{alertname="RowlockManyTimeouts",alertstate="firing",severity="page",table="7"}', value: 1}
