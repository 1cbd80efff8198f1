# Prometheus alert rules for archives that run with --serve, scraped as job "tailwatch-archive". alerts-test.yml tests them.
groups:
  - name: tailwatch-archive
    rules:
      - alert: TailwatchArchiveStopped
        # With no "for", since the cluster keeps an unread tick for only 200 more.
        expr: >
          tailwatch_archive_silent_seconds > 30
          or up{job="tailwatch-archive"} == 0 or absent(up{job="tailwatch-archive"})
        labels: {severity: page}
        annotations: {summary: 'The archive writes no ticks, and soon loses them for good'}
      - alert: TailwatchArchiveMissedTicks
        expr: tailwatch_archive_since_gap_seconds < 900
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} has missed ticks for good; its output says which'}
      - alert: TailwatchArchiveNearlyFull
        expr: tailwatch_archive_free_bytes < 7200 * rate(tailwatch_archive_written_bytes_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} has room for under two hours more: add disk, or lower --keep-hours'}
