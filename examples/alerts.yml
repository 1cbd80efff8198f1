# Prometheus alert rules for one cluster, scraped as job "tailwatch". alerts-test.yml tests them.
# A rate needs two samples, so every range is 5m: enough for the default scrape interval of 1m with scrapes lost.
groups:
  - name: tailwatch
    rules:
      - alert: TailwatchResultsStale
        expr: >
          sum(rate(tailwatch_results_total{status=~"late|incomplete"}[5m])) / sum(rate(tailwatch_results_total[5m]))
          > 0.001
        for: 5m
        labels: {severity: page}
        annotations: {summary: '{{ $value | humanizePercentage }} of results are stale'}
      - alert: TailwatchResultsStopped
        # While ticks begin, every stream gets its events, and the rule above says if they are stale.
        # The median, so that no one server can silence this or set it off.
        expr: quantile(0.5, tailwatch_paused_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'No tick begins, so no results are being written'}
      - alert: TailwatchPositionsStopped
        # Results then turn to no_path, which counts as on time. A cluster that had none in the last week is left alone.
        # irate reads the last two samples alone, and the join leaves out the old samples of a server that has died.
        expr: >
          sum(max_over_time(tailwatch_positions_total{outcome="accepted"}[1w])) > 0
          unless sum(irate(tailwatch_positions_total{outcome="accepted"}[5m]) and on (instance) tailwatch_problems) > 0
          unless max(tailwatch_owner) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: No positions are being saved}
      - record: tailwatch:usual_positions
        # It follows the day, but stands still during a collapse, for up to six hours.
        expr: >
          (tailwatch:usual_positions > 2 * max(tailwatch_tick_positions_usual)
            and tailwatch:usual_positions <= max(max_over_time(tailwatch_tick_positions_usual[6h])))
          or max(quantile_over_time(0.5, tailwatch_tick_positions_usual[30m]))
      - alert: TailwatchPositionsCollapsed
        # Results stay exact over the few that were saved, so nothing else shows a hole in the pipeline. One tick sets it off.
        # A fleet of under 20 halves by chance.
        expr: >
          quantile(0.5, tailwatch_tick_positions_least >= 0)
          / (tailwatch:usual_positions >= 20) < 0.5
          unless max(tailwatch_owner) == 0
        labels: {severity: page}
        annotations: {summary: 'A recent tick had only {{ $value | humanizePercentage }} of the usual positions'}
      - alert: TailwatchPositionsRefused
        # Phones that send with max_age_ms have conflicts when two uploads meet in a tick, and late fixes after tunnels.
        expr: >
          sum by (outcome) (rate(tailwatch_positions_total{outcome!="accepted"}[5m]))
          / scalar(sum(rate(tailwatch_positions_total[5m]))) > 0.001
          unless sum by (outcome) (rate(tailwatch_positions_total{outcome="conflict"}[5m]))
          < 0.25 * scalar(sum(rate(tailwatch_fixes_with_max_age_total[5m])))
          unless sum by (outcome) (rate(tailwatch_positions_total{outcome="late"}[5m]))
          < 0.05 * scalar(sum(rate(tailwatch_fixes_with_max_age_total[5m])))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: '{{ $value | humanizePercentage }} of positions are {{ $labels.outcome }}'}
      - alert: TailwatchCloseDelayShort
        # Set le to the largest bucket that is 0.1 s or more under the cluster's close delay.
        expr: >
          1 - sum(rate(tailwatch_position_delay_seconds_bucket{le="0.4"}[5m]))
          / sum(rate(tailwatch_position_delay_seconds_count[5m])) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations: {summary: '{{ $value | humanizePercentage }} of positions arrive too late to be sure of their tick'}
      - alert: TailwatchRequestsRefused
        expr: rate(tailwatch_refused_requests_total{status=~"429|5.."}[5m]) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} is answering {{ $labels.status }}'}
      - alert: TailwatchDeliverySlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tailwatch_delivery_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Results use over half of the time to their deadline}
      - alert: TailwatchAcknowledgementSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tailwatch_ack_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Saving positions is slow enough that they may miss their tick}
      - alert: TailwatchServerDown
        expr: up{job="tailwatch"} == 0 or tailwatch_servers_down > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} is down or cannot reach another server'}
      - alert: TailwatchServerSick
        expr: tailwatch_draining{cause!~"stopping|retiring"} == 1
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} gives its work to the others: {{ $labels.cause }}'}
      - alert: TailwatchNoMajority
        # Dead servers report nothing, so no other rule would page.
        expr: avg(up{job="tailwatch"}) <= 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: Half or more of the servers do not answer}
      - alert: TailwatchShardLeaderless
        # The median, since a server that is cut off knows no leaders.
        expr: quantile(0.5, tailwatch_shards_leaderless) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: '{{ $value }} shards cannot save positions'}
      - alert: TailwatchReplicasLagging
        expr: max(tailwatch_shards_lagging) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: '{{ $value }} shards have a replica that is missing or behind'}
      - alert: TailwatchNeedsAnOperator
        # Servers that are down and replicas that lag have rules of their own.
        expr: tailwatch_problems > 0 unless tailwatch_problems == tailwatch_problems_elsewhere
        for: 2m
        labels: {severity: page}
        annotations: {summary: 'Read the problems in /v1/status of {{ $labels.instance }}'}
      - alert: TailwatchAuditFailing
        expr: increase(tailwatch_audit_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} is losing lines of its audit log'}
      - alert: TailwatchCertificateExpiring
        expr: tailwatch_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: 'A certificate of {{ $labels.instance }} expires within 30 days: renew it'}
      - alert: TailwatchCertificateAboutToExpire
        expr: tailwatch_certificate_remaining_seconds < 3 * 86400
        labels: {severity: page}
        annotations: {summary: 'A certificate of {{ $labels.instance }} expires within 3 days, and then it refuses every client'}
      - alert: TailwatchNearlyFull
        expr: >
          min(tailwatch_room_vehicles / (tailwatch_room_vehicles + tailwatch_vehicles)) < 0.2
          or min(tailwatch_room_queries / (tailwatch_room_queries + tailwatch_queries)) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: 'Only {{ $value | humanizePercentage }} of the room for vehicles or queries is left: add servers'}
      - alert: TailwatchVehiclesRefused
        expr: min(tailwatch_room_vehicles) == 0 and max(tailwatch_problems) > 0
        labels: {severity: page}
        annotations: {summary: 'Memory is full, so new vehicles get in only slowly, and those refused cannot be matched'}
      - alert: TailwatchUnbalanced
        expr: >
          max(tailwatch_region_match_cpu_seconds) / avg(tailwatch_region_match_cpu_seconds) > 1.5
          and max(tailwatch_region_match_cpu_seconds) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'The busiest server does {{ $value | humanize }} times the mean matching work'}
