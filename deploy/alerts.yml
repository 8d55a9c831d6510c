# Prometheus rules for one service, scraped as job="shardproof". docs/monitoring.md says what to do
# about each. Counts move between coordinators with the leadership, so each rule first joins them.
# With several cells, series have the label `cell`, and so has an alert about one cell.
groups:
  - name: shardproof
    rules:
      - alert: ShardproofNoLeader
        expr: max by (cell) (shardproof_leader) == 0 or absent(shardproof_leader)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No coordinator leads the cell, so none of its jobs is taken or proved." }
      - alert: ShardproofNoWorkers
        expr: sum by (cell) (shardproof_workers{state="ready"}) == 0 and sum by (cell) (shardproof_jobs{state=~"queued|proving"}) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Jobs are waiting and no worker is ready." }
      - alert: ShardproofDeadlineNear
        # The second half leaves out jobs that asked for a short deadline and have only just come.
        expr: min by (cell) (shardproof_next_deadline_seconds) < 1800 and max by (cell) (shardproof_oldest_job_age_seconds) > 300
        labels: { severity: page }
        annotations: { summary: "A deadline is less than half an hour away, and jobs are not moving." }
      - alert: ShardproofBatchesBlocked
        expr: sum by (cell) (shardproof_jobs{state=~"failed|held"}) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A failed or missing batch holds back a tenant's proofs." }
      - alert: ShardproofSlowJobs
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(shardproof_job_duration_seconds_bucket[30m]))) > 60
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "More than one job in a hundred takes over a minute." }
      - alert: ShardproofWorkerConvicted
        expr: max by (cell) (shardproof_verdicts_total) > min by (cell) (min_over_time(shardproof_verdicts_total[30m]))
        labels: { severity: ticket }
        annotations: { summary: "A worker was convicted of a lie." }
      - alert: ShardproofFleetUnresponsive
        expr: sum by (cell) (shardproof_workers{state="unresponsive"}) > 0.2 * sum by (cell) (shardproof_workers{state=~"ready|unresponsive"})
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Over a fifth of the connected workers do not answer in time." }
      - alert: ShardproofCoordinatorDown
        expr: up{job="shardproof"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot be scraped." }
      - alert: ShardproofLeadershipUnsteady
        expr: changes(max by (cell) (shardproof_epoch)[15m:30s]) > 4
        labels: { severity: ticket }
        annotations: { summary: "Terms keep ending, as they do when the stores are slow or full." }
      - alert: ShardproofCoreSaturated
        expr: max by (cell) (rate(shardproof_core_busy_seconds_total[5m])) > 0.8
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The leader's deciding thread is nearly always busy. Add a cell (docs/cells.md)." }
      - alert: ShardproofRecordMended
        expr: max by (cell) (shardproof_mended_records_total) > 0
        labels: { severity: ticket }
        annotations: { summary: "A damaged record was mended from its copy. A disk may be failing." }
      - alert: ShardproofRecordUnreadable
        expr: max by (cell) (shardproof_unreadable_records) > 0
        labels: { severity: page }
        annotations: { summary: "A record of the metadata store is damaged, and a tenant may be held up." }
      - alert: ShardproofCertificateExpiring
        expr: min(shardproof_certificate_remaining_seconds) < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A coordinator's certificate ends within 30 days, and workers will then refuse it." }
      - alert: ShardproofSpanOverdue
        # `span` ends a span after an hour, unless it is given another --max-wait.
        expr: max by (tenant) (shardproof_span_wait_seconds) > 5400
        labels: { severity: page }
        annotations: { summary: "Batches of {{ $labels.tenant }} wait for a span, so its `span` may be dead." }
  # Relays with --metrics, scraped as job="shardproof-relay".
  - name: shardproof-relay
    rules:
      - alert: ShardproofRelayDown
        expr: up{job="shardproof-relay"} == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The relay {{ $labels.instance }} cannot be scraped, and may have exited." }
      - alert: ShardproofRelayStuck
        expr: avg_over_time(shardproof_relay_healthy[5m]) < 0.5
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The relay {{ $labels.instance }} cannot go on." }
      - alert: ShardproofSettlementBehind
        expr: shardproof_relay_lag_seconds > 1800
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The chain lacks a proof that is over half an hour old." }
      - alert: ShardproofRelayFundsLow
        expr: shardproof_relay_balance_ether < 50 * max_over_time(shardproof_relay_post_cost_ether[1d])
        labels: { severity: ticket }
        annotations: { summary: "The account of {{ $labels.instance }} covers fewer than 50 posts." }
      - alert: ShardproofRelayNodeDown
        expr: shardproof_relay_node_up == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Node {{ $labels.node }} of {{ $labels.instance }} is away or on another chain." }
