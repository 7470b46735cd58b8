# For "promtool test rules". Each case has series that must raise an alert, beside similar ones that must not.
rule_files: [../../deploy/prometheus/alerts.yml]
tests:
  - name: coordinators
    interval: 1m
    input_series:
      - { series: 'up{job="tickgraph-a", instance="a1"}', values: 1x20 }
      - { series: 'up{job="tickgraph-a", instance="a2"}', values: 1x20 }
      - { series: 'tickgraph_quorum{job="tickgraph-a", instance="a1"}', values: 1x9 0x10 }
      - { series: 'tickgraph_quorum{job="tickgraph-a", instance="a2"}', values: 0x20 }
      - { series: 'up{job="tickgraph-b", instance="b1"}', values: 0x20 }
      - { series: 'up{job="other", instance="c1"}', values: 0x20 }
      - { series: 'tickgraph_unreachable_workers{job="tickgraph-a", instance="a1"}', values: 0x4 2x15 }
      - { series: 'tickgraph_unreachable_workers{job="tickgraph-a", instance="a2"}', values: 3x20 }
    alert_rule_test:
      - { alertname: TickgraphCoordinatorDown, eval_time: 4m }
      - alertname: TickgraphCoordinatorDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, job: tickgraph-b, instance: b1 }
            exp_annotations: { summary: "Coordinator b1 is down, or refuses the token." }
      - alertname: TickgraphNoQuorum
        eval_time: 9m
        exp_alerts:
          - &no_quorum
            exp_labels: { severity: critical, job: tickgraph-b }
            exp_annotations: &no_quorum_summary { summary: "No coordinator reaches a quorum, so no run commits." }
      - alertname: TickgraphNoQuorum
        eval_time: 13m
        exp_alerts:
          - *no_quorum
          - { exp_labels: { severity: critical, job: tickgraph-a }, exp_annotations: *no_quorum_summary }
      - { alertname: TickgraphWorkersUnreachable, eval_time: 12m }
      - alertname: TickgraphWorkersUnreachable
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, job: tickgraph-a }
            exp_annotations: { summary: "2 workers send no heartbeats." }

  - name: pauses and suspect ticks
    interval: 1m
    input_series:
      - { series: 'tickgraph_run_paused{instance="a1", run="1", reason="disk"}', values: 1x20 }
      - { series: 'tickgraph_run_paused{instance="a2", run="1", reason="disk"}', values: 1x20 }
      - { series: 'tickgraph_run_paused{instance="a1", run="2", reason="user"}', values: 1x20 }
      - { series: 'tickgraph_run_paused{instance="a1", run="3", reason="preemption"}', values: 1x20 }
      - { series: 'tickgraph_run_paused{instance="a1", run="4", reason="memory"}', values: 1x5 stale }
      - { series: 'tickgraph_run_first_suspect_tick{instance="a1", run="5"}', values: 0x20 }
    alert_rule_test:
      - alertname: TickgraphRunPaused
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, run: "1", reason: disk }
            exp_annotations: { summary: "Run 1 is paused for lack of disk." }
      - alertname: TickgraphSuspectTicks
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, run: "5" }
            exp_annotations: { summary: "The results of run 5 may be wrong from tick 0 on." }

  - name: verification and standbys
    interval: 1m
    input_series:
      # Run 1 verifies nothing, and its standby trails by ten minutes.
      - { series: 'tickgraph_run_committed_tick{run="1"}', values: 0+60x80 }
      - { series: 'tickgraph_run_deferred_ticks{run="1"}', values: 0+60x80 }
      - { series: 'tickgraph_run_standby_lag_ticks{run="1"}', values: 600x80 }
      # Run 2 trails by as many ticks, which take it six seconds.
      - { series: 'tickgraph_run_committed_tick{run="2"}', values: 600+6000x80 }
      - { series: 'tickgraph_run_deferred_ticks{run="2"}', values: 600x80 }
      - { series: 'tickgraph_run_standby_lag_ticks{run="2"}', values: 600x80 }
      # Run 3 is pre-empted with deferred ticks, and run 4 is in one long tick.
      - { series: 'tickgraph_run_committed_tick{run="3"}', values: 9x80 }
      - { series: 'tickgraph_run_deferred_ticks{run="3"}', values: 3x80 }
      - { series: 'tickgraph_run_paused{run="3", reason="preemption"}', values: 1x80 }
      - { series: 'tickgraph_run_committed_tick{run="4"}', values: 9x80 }
      - { series: 'tickgraph_run_deferred_ticks{run="4"}', values: 0x80 }
      - { series: 'tickgraph_run_standby_lag_ticks{run="4"}', values: 1x80 }
    alert_rule_test:
      - { alertname: TickgraphVerificationStalled, eval_time: 59m }
      - alertname: TickgraphVerificationStalled
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: warning, run: "1" }
            exp_annotations: { summary: "Run 1 has verified no tick for an hour." }
      - alertname: TickgraphStandbyLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, run: "1" }
            exp_annotations: { summary: "A standby of run 1 trails by over five minutes of ticks." }

  - name: archives
    interval: 1m
    input_series:
      - { series: 'tickgraph_run_failing_archives{run="1"}', values: 1x80 }
      - { series: 'tickgraph_run_archive_age_seconds{run="1"}', values: 0+60x80 }
      - { series: 'tickgraph_run_archive_interval_seconds{run="1"}', values: 60x80 }
      - { series: 'tickgraph_run_archived_tick{run="1"}', values: 5x80 }
      - { series: 'tickgraph_run_committed_tick{run="1"}', values: 5+1x80 }
      # Run 2 has one failure and a daily interval, and the archive of run 3 has all ticks.
      - { series: 'tickgraph_run_failing_archives{run="2"}', values: 0x9 1 0x70 }
      - { series: 'tickgraph_run_archive_age_seconds{run="2"}', values: 0+60x80 }
      - { series: 'tickgraph_run_archive_interval_seconds{run="2"}', values: 86400x80 }
      - { series: 'tickgraph_run_archived_tick{run="2"}', values: 5x80 }
      - { series: 'tickgraph_run_committed_tick{run="2"}', values: 5+1x80 }
      - { series: 'tickgraph_run_archive_age_seconds{run="3"}', values: 0+60x80 }
      - { series: 'tickgraph_run_archive_interval_seconds{run="3"}', values: 60x80 }
      - { series: 'tickgraph_run_archived_tick{run="3"}', values: 5x80 }
      - { series: 'tickgraph_run_committed_tick{run="3"}', values: 5x80 }
    alert_rule_test:
      - alertname: TickgraphArchiveFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, run: "1" }
            exp_annotations: { summary: "The updates of an archive of run 1 fail." }
      - { alertname: TickgraphArchiveOutdated, eval_time: 65m }
      - alertname: TickgraphArchiveOutdated
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: warning, run: "1" }
            exp_annotations: { summary: "The archive of run 1 is over an hour behind its schedule." }
