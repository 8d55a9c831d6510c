# promtool test rules deploy/alerts.test.yml. "0x9" is ten zeros.
rule_files: [alerts.yml]
tests:
  - name: a busy service with a failover, and verdicts from long ago, raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="shardproof",instance="a"}', values: "1x29 0 0 1x28" }
      - { series: 'shardproof_leader{instance="a"}', values: "1x29 stale _ 0x28" }
      - { series: 'shardproof_leader{instance="b"}', values: "0x29 1x30" }
      - { series: 'shardproof_epoch{instance="a"}', values: "7x29 stale" }
      - { series: 'shardproof_epoch{instance="b"}', values: "_x30 90x30" }
      - { series: 'shardproof_verdicts_total{instance="a"}', values: "3x29 stale" }
      - { series: 'shardproof_verdicts_total{instance="b"}', values: "_x30 3x30" }
      - { series: 'shardproof_workers{state="ready"}', values: "250x29 0 250x29" }
      - { series: 'shardproof_workers{state="unresponsive"}', values: "6x60" }
      - { series: 'shardproof_workers{state="gone"}', values: "400x60" }
      - { series: 'shardproof_jobs{state="proving"}', values: "2x60" }
      - { series: 'shardproof_jobs{state="held"}', values: "0x25 1x9 0x24" }
      - { series: shardproof_next_deadline_seconds, values: "80x60" }
      - { series: 'shardproof_span_wait_seconds{tenant="t"}', values: "0+60x60" }
      - { series: 'up{job="shardproof-relay"}', values: "1x20 0 0 1x37" }
      - { series: shardproof_relay_healthy, values: "1x29 0 0 1x28" }
      - { series: shardproof_relay_lag_seconds, values: "20x60" }
      - { series: shardproof_relay_balance_ether, values: "1x60" }
      - { series: shardproof_relay_post_cost_ether, values: "0.01x60" }
      - { series: 'shardproof_relay_node_up{node="1"}', values: "1x9 0x9 1x40" }
      - { series: shardproof_oldest_job_age_seconds, values: "10x60" }
      - { series: shardproof_core_busy_seconds_total, values: "0+20x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="60"}', values: "0+10x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="120"}', values: "0+10x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="+Inf"}', values: "0+10x60" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: [] }

  - name: nobody leads, and one coordinator is down
    interval: 1m
    input_series:
      - { series: 'shardproof_leader{instance="a"}', values: "0x10" }
      - { series: 'up{job="shardproof",instance="a"}', values: "1x10" }
      - { series: 'up{job="shardproof",instance="b"}', values: "0x10" }
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="ShardproofNoLeader"}', value: 1 }
          - { labels: '{alertname="ShardproofCoordinatorDown",instance="b"}', value: 1 }

  - name: a healthy cell does not hide one with no leader, no workers or a new verdict
    interval: 1m
    input_series:
      - { series: 'shardproof_leader{cell="0",instance="a"}', values: "1x10" }
      - { series: 'shardproof_leader{cell="0",instance="b"}', values: "0x10" }
      - { series: 'shardproof_leader{cell="1",instance="a"}', values: "0x10" }
      - { series: 'shardproof_leader{cell="1",instance="b"}', values: "0x10" }
      - { series: 'shardproof_workers{cell="0",state="ready"}', values: "9x10" }
      - { series: 'shardproof_workers{cell="2",state="ready"}', values: "0x10" }
      - { series: 'shardproof_jobs{cell="2",state="queued"}', values: "1x10" }
      - { series: 'shardproof_verdicts_total{cell="0"}', values: "7x10" }
      - { series: 'shardproof_verdicts_total{cell="2"}', values: "1x3 2x6" }
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="ShardproofNoLeader",cell="1"}', value: 1 }
          - { labels: '{alertname="ShardproofNoWorkers",cell="2"}', value: 1 }
          - { labels: '{alertname="ShardproofWorkerConvicted",cell="2"}', value: 1 }

  - name: the fleet stops answering while a deadline comes near
    interval: 1m
    input_series:
      - &leading { series: shardproof_leader, values: "1x60" }
      - { series: 'shardproof_workers{state="ready"}', values: "0x60" }
      - { series: 'shardproof_workers{state="unresponsive"}', values: "8x60" }
      - { series: 'shardproof_jobs{state="queued"}', values: "1x60" }
      - { series: shardproof_next_deadline_seconds, values: "3600-60x60" }
      - { series: shardproof_oldest_job_age_seconds, values: "0+60x60" }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [&idle { labels: '{alertname="ShardproofNoWorkers"}', value: 1 }]
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - *idle
          - { labels: '{alertname="ShardproofFleetUnresponsive"}', value: 1 }
          - { labels: '{alertname="ShardproofDeadlineNear"}', value: 1 }

  - name: a conviction by a new leader is seen, and then forgotten
    interval: 1m
    input_series:
      - *leading
      - { series: 'shardproof_verdicts_total{instance="a"}', values: "3x9 stale" }
      - { series: 'shardproof_verdicts_total{instance="b"}', values: "_x10 4x50" }
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: [{ labels: '{alertname="ShardproofWorkerConvicted"}', value: 1 }]
      - { expr: *firing, eval_time: 45m, exp_samples: [] }

  - name: an overloaded service with a failed batch
    interval: 1m
    input_series:
      - *leading
      - { series: shardproof_epoch, values: "0+1x60" }
      - { series: shardproof_mended_records_total, values: "1x60" }
      - { series: shardproof_unreadable_records, values: "1x60" }
      - { series: shardproof_certificate_remaining_seconds, values: "86400x60" }
      - { series: 'shardproof_jobs{state="failed"}', values: "1x60" }
      - { series: shardproof_core_busy_seconds_total, values: "0+55x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="60"}', values: "0+9x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="120"}', values: "0+10x60" }
      - { series: 'shardproof_job_duration_seconds_bucket{le="+Inf"}', values: "0+10x60" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ShardproofBatchesBlocked"}', value: 1 }
          - { labels: '{alertname="ShardproofSlowJobs"}', value: 1 }
          - { labels: '{alertname="ShardproofLeadershipUnsteady"}', value: 1 }
          - { labels: '{alertname="ShardproofCoreSaturated"}', value: 1 }
          - { labels: '{alertname="ShardproofRecordMended"}', value: 1 }
          - { labels: '{alertname="ShardproofCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="ShardproofRecordUnreadable"}', value: 1 }

  - name: the service is well, and nothing settles
    interval: 1m
    input_series:
      - *leading
      - { series: 'shardproof_span_wait_seconds{tenant="t"}', values: "4500+60x30" }
      - { series: 'up{job="shardproof-relay",instance="dead"}', values: "0x30" }
      - { series: shardproof_relay_healthy, values: "0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0" }
      - { series: shardproof_relay_lag_seconds, values: "1000+60x30" }
      - { series: shardproof_relay_balance_ether, values: "0.4x30" }
      - { series: shardproof_relay_post_cost_ether, values: "0.01x9 0.001x20" }
      - { series: 'shardproof_relay_node_up{node="2"}', values: "0x30" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ShardproofSpanOverdue"}', value: 1 }
          - { labels: '{alertname="ShardproofRelayDown",instance="dead"}', value: 1 }
          - { labels: '{alertname="ShardproofRelayStuck"}', value: 1 }
          - { labels: '{alertname="ShardproofSettlementBehind"}', value: 1 }
          - { labels: '{alertname="ShardproofRelayFundsLow"}', value: 1 }
          - { labels: '{alertname="ShardproofRelayNodeDown"}', value: 1 }
