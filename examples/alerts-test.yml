# Each rule stays quiet for ten healthy minutes and then fires, at Prometheus's default intervals of one minute.
# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml, alerts-archive.yml]
evaluation_interval: 1m
tests:
  - name: a subscriber of an empty feed is no fault, but a pause of the ticks is
    interval: 1m
    input_series:
      - {series: 'tailwatch_streams{instance="a"}', values: 1x30}
      - {series: 'tailwatch_results_total{instance="a", status="exact"}', values: 0x30}
      - {series: 'tailwatch_paused_seconds{instance="a"}', values: 0x10 60+60x20}
    alert_rule_test:
      - {alertname: TailwatchResultsStopped, eval_time: 10m}
      - alertname: TailwatchResultsStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'No tick begins, so no results are being written'}
  - name: one server neither hides a pause of the ticks nor feigns one
    interval: 1m
    input_series:
      - {series: 'tailwatch_paused_seconds{instance="a"}', values: 60+60x10 0x20}
      - {series: 'tailwatch_paused_seconds{instance="b"}', values: 0x10 60+60x20}
      - {series: 'tailwatch_paused_seconds{instance="c"}', values: 0x10 60+60x20}
    alert_rule_test:
      - {alertname: TailwatchResultsStopped, eval_time: 10m}
      - alertname: TailwatchResultsStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'No tick begins, so no results are being written'}
  - name: ticks pause as a server dies
    interval: 1m
    input_series:
      - {series: 'tailwatch_paused_seconds{instance="a"}', values: 0x10 stale}
      - {series: 'tailwatch_paused_seconds{instance="b"}', values: 0x10 60+60x20}
    alert_rule_test:
      - {alertname: TailwatchResultsStopped, eval_time: 10m}
      - alertname: TailwatchResultsStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'No tick begins, so no results are being written'}
  - name: positions stop as the server that took them dies
    interval: 1m
    input_series:
      - {series: 'tailwatch_problems{instance="a"}', values: 0x10 stale}
      - {series: 'tailwatch_positions_total{instance="a", outcome="accepted"}', values: 0x4 60+60x5 stale}
      - {series: 'tailwatch_problems{instance="b"}', values: 0x90}
      - {series: 'tailwatch_positions_total{instance="b", outcome="accepted"}', values: 0x90}
    alert_rule_test:
      - {alertname: TailwatchPositionsStopped, eval_time: 4m}
      - {alertname: TailwatchPositionsStopped, eval_time: 10m}
      - alertname: TailwatchPositionsStopped
        eval_time: 12m
        exp_alerts: &stopped
          - exp_labels: {severity: page}
            exp_annotations: {summary: No positions are being saved}
      - {alertname: TailwatchPositionsStopped, eval_time: 90m, exp_alerts: *stopped}
  - name: a short hole shows, also while one server cannot count
    interval: 1m
    input_series:
      - {series: 'tailwatch_tick_positions_least{instance="a"}', values: 1000x10 250 250 1000x10}
      - {series: 'tailwatch_tick_positions_least{instance="b"}', values: 1000x8 NaN NaN NaN NaN 1000x10}
      - {series: 'tailwatch_tick_positions_usual{instance="a"}', values: 1000x23}
    alert_rule_test:
      - {alertname: TailwatchPositionsCollapsed, eval_time: 10m}
      - alertname: TailwatchPositionsCollapsed
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: A recent tick had only 25% of the usual positions}
      - {alertname: TailwatchPositionsCollapsed, eval_time: 13m}
  - name: holes that recur go on paging
    interval: 1m
    input_series:
      - {series: 'tailwatch_tick_positions_least{instance="a"}', values: 10x90}
      - {series: 'tailwatch_tick_positions_usual{instance="a"}', values: 100x90}
    alert_rule_test:
      - alertname: TailwatchPositionsCollapsed
        eval_time: 90m
        exp_alerts: &collapsed
          - exp_labels: {severity: page}
            exp_annotations: {summary: A recent tick had only 10% of the usual positions}
  - name: a collapse that lasts goes on paging
    interval: 1m
    input_series:
      - {series: 'tailwatch_tick_positions_least{instance="a"}', values: 100x30 10x200 100x5}
      - {series: 'tailwatch_tick_positions_usual{instance="a"}', values: 100x32 10x197 100x6}
    alert_rule_test:
      - {alertname: TailwatchPositionsCollapsed, eval_time: 225m, exp_alerts: *collapsed}
      - {alertname: TailwatchPositionsCollapsed, eval_time: 235m}
  - name: neither nightfall nor a switch is a collapse
    interval: 1m
    input_series:
      - {series: 'tailwatch_tick_positions_least{instance="a"}', values: 1000-7x120 0x10}
      - {series: 'tailwatch_tick_positions_usual{instance="a"}', values: 1000-7x120 0x10}
      - {series: 'tailwatch_owner{instance="a"}', values: 1x120 0x10}
    alert_rule_test:
      - {alertname: TailwatchPositionsCollapsed, eval_time: 120m}
      - {alertname: TailwatchPositionsCollapsed, eval_time: 122m}
  - name: auditing fails
    interval: 1m
    input_series:
      - {series: 'tailwatch_audit_failures_total{instance="a"}', values: 0x10 1x5}
    alert_rule_test:
      - {alertname: TailwatchAuditFailing, eval_time: 10m}
      - alertname: TailwatchAuditFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a is losing lines of its audit log}
  - name: results are stale
    interval: 1m
    input_series:
      - {series: 'tailwatch_results_total{status="exact"}', values: 0+60x30}
      - {series: 'tailwatch_results_total{status="late"}', values: 0x10 60+60x20}
    alert_rule_test:
      - {alertname: TailwatchResultsStale, eval_time: 10m}
      - alertname: TailwatchResultsStale
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: '50% of results are stale'}
  - name: positions are refused
    interval: 1m
    input_series:
      - {series: 'tailwatch_positions_total{outcome="accepted"}', values: 0+60x30}
      - {series: 'tailwatch_positions_total{outcome="late"}', values: 0x10 60+60x20}
    alert_rule_test:
      - {alertname: TailwatchPositionsRefused, eval_time: 10m}
      - alertname: TailwatchPositionsRefused
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, outcome: late}
            exp_annotations: {summary: '50% of positions are late'}
  - name: phones have conflicts and late fixes, and then half of their fixes conflict
    interval: 1m
    input_series:
      - {series: 'tailwatch_fixes_with_max_age_total', values: 0+1000x30}
      - {series: 'tailwatch_positions_total{outcome="accepted"}', values: 0+800x15 12470+470x14}
      - {series: 'tailwatch_positions_total{outcome="conflict"}', values: 0+170x15 3050+500x14}
      - {series: 'tailwatch_positions_total{outcome="late"}', values: 0+30x30}
    alert_rule_test:
      - {alertname: TailwatchPositionsRefused, eval_time: 15m}
      - alertname: TailwatchPositionsRefused
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, outcome: conflict}
            exp_annotations: {summary: '50% of positions are conflict'}
  - name: a fleet without phones has no allowance
    interval: 1m
    input_series:
      - {series: 'tailwatch_fixes_with_max_age_total', values: 0x30}
      - {series: 'tailwatch_positions_total{outcome="accepted"}', values: 0+970x30}
      - {series: 'tailwatch_positions_total{outcome="conflict"}', values: 0+30x30}
    alert_rule_test:
      - alertname: TailwatchPositionsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, outcome: conflict}
            exp_annotations: {summary: '3% of positions are conflict'}
  - name: requests are refused, and every third scrape fails
    interval: 1m
    input_series:
      - {series: 'tailwatch_refused_requests_total{instance="a", status="429"}', values: 0x10 600 _ 1800 2400 _ 3600 4200}
    alert_rule_test:
      - {alertname: TailwatchRequestsRefused, eval_time: 10m}
      - alertname: TailwatchRequestsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, status: "429"}
            exp_annotations: {summary: 'a is answering 429'}
  - name: delivery is slow
    interval: 1m
    input_series:
      - {series: 'tailwatch_delivery_seconds_bucket{le="0.1"}', values: 0+60x10 600x30}
      - {series: 'tailwatch_delivery_seconds_bucket{le="1"}', values: 0+60x40}
      - {series: 'tailwatch_delivery_seconds_bucket{le="+Inf"}', values: 0+60x40}
    alert_rule_test:
      - {alertname: TailwatchDeliverySlow, eval_time: 10m}
      - alertname: TailwatchDeliverySlow
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Results use over half of the time to their deadline'}
  - name: saving is slow
    interval: 1m
    input_series:
      - {series: 'tailwatch_ack_seconds_bucket{le="0.1"}', values: 0+60x10 600x30}
      - {series: 'tailwatch_ack_seconds_bucket{le="1"}', values: 0+60x40}
      - {series: 'tailwatch_ack_seconds_bucket{le="+Inf"}', values: 0+60x40}
    alert_rule_test:
      - {alertname: TailwatchAcknowledgementSlow, eval_time: 10m}
      - alertname: TailwatchAcknowledgementSlow
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Saving positions is slow enough that they may miss their tick'}
  - name: a server is down
    interval: 1m
    input_series:
      - {series: 'up{job="tailwatch", instance="a"}', values: 1x10 0x5}
    alert_rule_test:
      - {alertname: TailwatchServerDown, eval_time: 10m}
      - alertname: TailwatchServerDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: tailwatch}
            exp_annotations: {summary: 'a is down or cannot reach another server'}
  - name: most servers are down
    interval: 1m
    input_series:
      - {series: 'up{job="tailwatch", instance="a"}', values: 1x20}
      - {series: 'up{job="tailwatch", instance="b"}', values: 0x20}
      - {series: 'up{job="tailwatch", instance="c"}', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: TailwatchNoMajority, eval_time: 10m}
      - alertname: TailwatchNoMajority
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Half or more of the servers do not answer'}
  - name: a shard has no leader
    interval: 1m
    input_series:
      - {series: 'tailwatch_shards_leaderless', values: 0x10 2x5}
    alert_rule_test:
      - {alertname: TailwatchShardLeaderless, eval_time: 10m}
      - alertname: TailwatchShardLeaderless
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: '2 shards cannot save positions'}
  - name: one server neither hides a shard without a leader nor feigns one
    interval: 1m
    input_series:
      - {series: 'tailwatch_shards_leaderless{instance="a"}', values: 5x10 0x5}
      - {series: 'tailwatch_shards_leaderless{instance="b"}', values: 0x10 2x5}
      - {series: 'tailwatch_shards_leaderless{instance="c"}', values: 0x10 2x5}
    alert_rule_test:
      - {alertname: TailwatchShardLeaderless, eval_time: 10m}
      - alertname: TailwatchShardLeaderless
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: '2 shards cannot save positions'}
  - name: replicas lag
    interval: 1m
    input_series:
      - {series: 'tailwatch_shards_lagging', values: 0x10 2x15}
    alert_rule_test:
      - {alertname: TailwatchReplicasLagging, eval_time: 10m}
      - alertname: TailwatchReplicasLagging
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: '2 shards have a replica that is missing or behind'}
  - name: a server has a problem
    interval: 1m
    input_series:
      - {series: 'tailwatch_problems{instance="a"}', values: 0x10 1x5}
    alert_rule_test:
      - {alertname: TailwatchNeedsAnOperator, eval_time: 10m}
      - alertname: TailwatchNeedsAnOperator
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: 'Read the problems in /v1/status of a'}
  - name: one server does all the work
    interval: 1m
    input_series:
      - {series: 'tailwatch_region_match_cpu_seconds{instance="a"}', values: 0.5x30}
      - {series: 'tailwatch_region_match_cpu_seconds{instance="b"}', values: 0.5x10 0x20}
    alert_rule_test:
      - {alertname: TailwatchUnbalanced, eval_time: 10m}
      - alertname: TailwatchUnbalanced
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'The busiest server does 2 times the mean matching work'}
  - name: the fleet outgrows the memory
    interval: 1m
    input_series:
      - {series: 'tailwatch_vehicles{instance="a"}', values: 500x10 900x10}
      - {series: 'tailwatch_room_vehicles{instance="a"}', values: 500x10 100x10}
    alert_rule_test:
      - {alertname: TailwatchNearlyFull, eval_time: 10m}
      - alertname: TailwatchNearlyFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Only 10% of the room for vehicles or queries is left: add servers'}
  - name: a flood of new ids fills the room
    interval: 1m
    input_series:
      - {series: 'tailwatch_room_vehicles{instance="a"}', values: 900x5 0x3 900x5}
      - {series: 'tailwatch_problems{instance="a"}', values: 0x5 1x1 0x7}
    alert_rule_test:
      - {alertname: TailwatchVehiclesRefused, eval_time: 5m}
      - {alertname: TailwatchVehiclesRefused, eval_time: 9m}
      - alertname: TailwatchVehiclesRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Memory is full, so new vehicles get in only slowly, and those refused cannot be matched'}
  - name: positions arrive near their close
    interval: 1m
    input_series:
      - {series: 'tailwatch_position_delay_seconds_count{instance="a"}', values: 0+600x40}
      - {series: 'tailwatch_position_delay_seconds_bucket{instance="a", le="0.4"}', values: 0+600x10 6480+480x29}
    alert_rule_test:
      - {alertname: TailwatchCloseDelayShort, eval_time: 10m}
      - alertname: TailwatchCloseDelayShort
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 20% of positions arrive too late to be sure of their tick}
  - name: a certificate runs out
    interval: 1m
    input_series:
      - {series: 'tailwatch_certificate_remaining_seconds{instance="a"}', values: 2600000x4 2500000x4 200000x4}
    alert_rule_test:
      - {alertname: TailwatchCertificateExpiring, eval_time: 3m}
      - {alertname: TailwatchCertificateAboutToExpire, eval_time: 7m}
      - alertname: TailwatchCertificateExpiring
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'A certificate of a expires within 30 days: renew it'}
      - alertname: TailwatchCertificateAboutToExpire
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: 'A certificate of a expires within 3 days, and then it refuses every client'}
  - name: one server is slow and another stops
    interval: 1m
    input_series:
      - {series: 'tailwatch_draining{instance="a", cause="slow_disk"}', values: 0x2 1x5}
      - {series: 'tailwatch_draining{instance="b", cause="stopping"}', values: 0x2 1x5}
      - {series: 'tailwatch_problems{instance="b"}', values: 0x2 1x5}
      - {series: 'tailwatch_problems_elsewhere{instance="b"}', values: 0x2 1x5}
    alert_rule_test:
      - {alertname: TailwatchNeedsAnOperator, eval_time: 7m}
      - alertname: TailwatchServerSick
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, cause: slow_disk}
            exp_annotations: {summary: 'a gives its work to the others: slow_disk'}
  - name: a cluster has handed over
    interval: 1m
    input_series:
      - {series: 'tailwatch_positions_total{instance="a", outcome="accepted"}', values: 0+100x3 300x6}
      - {series: 'tailwatch_problems{instance="a"}', values: 0x10}
      - {series: 'tailwatch_owner{instance="a"}', values: 1x3 0x6}
    alert_rule_test:
      - {alertname: TailwatchPositionsStopped, eval_time: 9m}
  - name: one archive stops writing, and another dies
    interval: 1m
    input_series:
      - {series: 'up{job="tailwatch-archive", instance="a"}', values: 1x20}
      - {series: 'tailwatch_archive_silent_seconds{job="tailwatch-archive", instance="a"}', values: 1x10 60+60x9}
      - {series: 'up{job="tailwatch-archive", instance="b"}', values: 1x10 0x9}
    alert_rule_test:
      - {alertname: TailwatchArchiveStopped, eval_time: 10m}
      - alertname: TailwatchArchiveStopped
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page, job: tailwatch-archive, instance: a}
            exp_annotations: {summary: 'The archive writes no ticks, and soon loses them for good'}
          - exp_labels: {severity: page, job: tailwatch-archive, instance: b}
            exp_annotations: {summary: 'The archive writes no ticks, and soon loses them for good'}
  - name: the only archive leaves the list of targets
    interval: 1m
    input_series:
      - {series: 'up{job="tailwatch-archive", instance="a"}', values: 1x10 stale}
    alert_rule_test:
      - {alertname: TailwatchArchiveStopped, eval_time: 10m}
      - alertname: TailwatchArchiveStopped
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page, job: tailwatch-archive}
            exp_annotations: {summary: 'The archive writes no ticks, and soon loses them for good'}
  - name: an archive misses ticks
    interval: 1m
    input_series:
      - {series: 'tailwatch_archive_since_gap_seconds{instance="a"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf 30+60x19}
    alert_rule_test:
      - {alertname: TailwatchArchiveMissedTicks, eval_time: 10m}
      - alertname: TailwatchArchiveMissedTicks
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'a has missed ticks for good; its output says which'}
      - {alertname: TailwatchArchiveMissedTicks, eval_time: 27m}
  - name: an archive's volume fills
    interval: 1m
    input_series:
      - {series: 'tailwatch_archive_written_bytes_total{instance="a"}', values: 0+1000x30}
      - {series: 'tailwatch_archive_free_bytes{instance="a"}', values: 1000000x10 50000x19}
    alert_rule_test:
      - {alertname: TailwatchArchiveNearlyFull, eval_time: 10m}
      - alertname: TailwatchArchiveNearlyFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: 'a has room for under two hours more: add disk, or lower --keep-hours'}
