# Alert rules for tickgraph; see docs/operations.md. Scrape all coordinators of a cluster in one job whose name starts
# with "tickgraph". Several coordinators report the same series, so the rules aggregate with max.
groups:
  - name: tickgraph
    rules:
      - alert: TickgraphCoordinatorDown
        expr: up{job=~"tickgraph.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Coordinator {{ $labels.instance }} is down, or refuses the token."

      - alert: TickgraphNoQuorum
        expr: max by (job) (tickgraph_quorum or 0 * up{job=~"tickgraph.*"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No coordinator reaches a quorum, so no run commits."

      - alert: TickgraphWorkersUnreachable
        expr: min by (job) (tickgraph_unreachable_workers) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} workers send no heartbeats."

      - alert: TickgraphRunPaused
        expr: max by (job, run, reason) (tickgraph_run_paused{reason!~"user|preemption"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Run {{ $labels.run }} is paused for lack of {{ $labels.reason }}."

      - alert: TickgraphSuspectTicks
        expr: min by (job, run) (tickgraph_run_first_suspect_tick)
        labels: { severity: critical }
        annotations:
          summary: "The results of run {{ $labels.run }} may be wrong from tick {{ $value }} on."

      # The verified tick itself never advances with verify = "sampled", so this rule uses the deferred ticks.
      - alert: TickgraphVerificationStalled
        expr: |
          max by (job, run) (tickgraph_run_deferred_ticks) > 0
          and max by (job, run) (tickgraph_run_committed_tick - tickgraph_run_deferred_ticks)
            == max by (job, run) (tickgraph_run_committed_tick offset 1h - tickgraph_run_deferred_ticks offset 1h)
          unless on (job, run) tickgraph_run_paused
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Run {{ $labels.run }} has verified no tick for an hour."

      # A lag of two ticks is normal at any tick rate.
      - alert: TickgraphStandbyLagging
        expr: |
          (max by (job, run) (tickgraph_run_standby_lag_ticks) > 2)
            > 300 * max by (job, run) (deriv(tickgraph_run_committed_tick[10m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A standby of run {{ $labels.run }} trails by over five minutes of ticks."

      - alert: TickgraphArchiveFailing
        expr: max by (job, run) (tickgraph_run_failing_archives) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The updates of an archive of run {{ $labels.run }} fail."

      - alert: TickgraphArchiveOutdated
        expr: |
          max by (job, run) (tickgraph_run_archive_age_seconds - tickgraph_run_archive_interval_seconds) > 3600
          and max by (job, run) (tickgraph_run_archived_tick) < max by (job, run) (tickgraph_run_committed_tick)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The archive of run {{ $labels.run }} is over an hour behind its schedule."
