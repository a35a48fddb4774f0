# Example rules for Prometheus. The thresholds suit a busy cluster in one region.
groups:
  - name: leaseflow-clients
    rules:
      - alert: LeaseflowRequestsHaveNoOutcome
        expr: |
          sum(rate(leaseflow_answers_total{status="unknown"}[5m]))
            / sum(rate(leaseflow_answers_total[5m])) > 0.01
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Over 1% of requests end with an unknown outcome.
          action: Look for a node that is down or overloaded, in `leaseflow status` or the dashboard.

      - alert: LeaseflowWaitsAreLong
        expr: histogram_quantile(0.99, sum by (le) (rate(leaseflow_wait_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The slowest 1% of requests wait over 50 ms.
          action: Check the store's disks, and then for one worker that runs far more than the rest.

      - alert: LeaseflowWorkflowIsFailing
        expr: |
          sum by (workflow, code)
            (increase(leaseflow_workflow_aborts_total{code=~"exception|limit_exceeded"}[5m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.workflow }} aborts with {{ $labels.code }}."
          action: "`leaseflow failures` has its ids and stacks. Roll back or fix it, and see failures.md."

      - alert: LeaseflowTraceDiffered
        expr: leaseflow_trace_differences_total > 0
        labels: { severity: page }
        annotations:
          summary: "A trace on {{ $labels.instance }} differed from the interpreter, and is now off there."
          action: "`leaseflow status` names the workflow. Restart the workers with `--traces off`, check what it wrote, and report it."

      - alert: LeaseflowConsumersAreBehind
        expr: min_over_time(max by (topic) (leaseflow_backlog_events)[15m:]) > 10000
        labels: { severity: ticket }
        annotations:
          summary: "Many events wait in {{ $labels.topic }}."
          action: None is lost. Check that its consumers run, keep up and acknowledge.

      - alert: LeaseflowEventIsStuck
        expr: max by (topic) (max_over_time(leaseflow_oldest_event_seconds{topic!="leaseflow.dead-letters"}[5m])) > 900
        labels: { severity: ticket }
        annotations:
          summary: "An event has waited for 15 minutes in {{ $labels.topic }}."
          action: "`leaseflow topics peek` shows it. With no attempts, nobody consumes the topic. With many, its consumer fails at it or puts it off."

      - alert: LeaseflowDeadLettersWait
        expr: max(leaseflow_backlog_events{topic="leaseflow.dead-letters"}) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Requests were aborted by an exception or a limit, and nobody has dealt with them.
          action: "`leaseflow dead-letters` lists them. Mend the code, and then use `--redo` or `--discard`."

      - alert: LeaseflowTimersAreLate
        expr: max(max_over_time(leaseflow_timers_late_seconds[1m])) > 60
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Timers are over a minute late.
          action: "If `leaseflow status` says that a timer cannot run, deploy its workflow or cancel its id. Otherwise the workers are behind with them."

  - name: leaseflow-workers
    rules:
      - alert: LeaseflowNoWorkerIsReady
        expr: absent(leaseflow_ready == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No worker serves, or none can be scraped.
          action: Start the workers. If they run, their /readyz says what they wait for.

      - alert: LeaseflowWorkerIsDown
        expr: up{job="leaseflow-workers"} == 0 or leaseflow_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not serve."
          action: Others have taken its keys. If it runs, its /readyz says what it waits for.

      - alert: LeaseflowWorkerKeepsLosingItsLeases
        expr: increase(leaseflow_tenures_ended_total[15m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has been fenced {{ $value | humanize }} times."
          action: Its machine stalls or its network fails. Mend that, or raise --lease-timeout-ms.

      - alert: LeaseflowCertificateExpiresSoon
        expr: leaseflow_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 30 days."
          action: Run `leaseflow certs issue` for it again, and copy its folder over. It needs no restart. To replace an authority, see security.md.

      - alert: LeaseflowWorkerIsOverloaded
        expr: rate(leaseflow_overloaded_total[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} turns requests away."
          action: Add workers. If one hot key is the cause, make it a counter or split it.

      - alert: LeaseflowWriteBackIsBehind
        expr: min_over_time(leaseflow_journal_bytes[5m]) > 16 * 1024 * 1024
        labels: { severity: ticket }
        annotations:
          summary: "The journal of {{ $labels.instance }} stays long, so recovering it would be slow."
          action: The store's record groups cannot keep up. Check their disks and CPU.

      - alert: LeaseflowArchiveIsBehind
        expr: leaseflow_archive_lag_seconds > 30
        labels: { severity: page }
        annotations:
          summary: The latest commits cannot be restored, and the archive may soon have a gap.
          action: Run `leaseflow archive status`, and read the logs of the workers that it waits for.

      - alert: LeaseflowLeaseIsRunningOut
        expr: leaseflow_archive_lease_age_seconds > 5
        labels: { severity: page }
        annotations:
          summary: A worker of a cluster that has a standby cannot read the archive, and stops serving after 30 s of that.
          action: Bring the archive back. If the standby will never be promoted, `leaseflow archive stop --abandon-standby` lets the cluster serve without it.
      - alert: LeaseflowArchiveIsOff
        expr: |
          max(max_over_time(leaseflow_archive_lag_seconds[1d])) > 0
            unless max(leaseflow_archive_lag_seconds) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The cluster had an archive within the last day, and no worker keeps one now.
          action: Run `leaseflow archive status`. If the store has gone back, see archive.md before you start it again.

      - alert: LeaseflowArchiveHasAGap
        expr: |
          time() - leaseflow_archive_last_gap_timestamp_seconds < 3600
            or increase(leaseflow_archive_gaps_found_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Within the last hour, some commits went missing from the archive and the feed, or were found to be missing.
          action: See `leaseflow archive status` for why. Readers of the feed must begin again with an export.

  - name: leaseflow-store
    rules:
      - alert: LeaseflowStoreGroupHasNoLeader
        expr: max by (group) (leaseflow_store_has_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} has no leader, so workflows that need it cannot commit."
          action: "`leaseflow status` says which node is awaited. Start it."

      - alert: LeaseflowStoreNodeIsDown
        expr: up{job="leaseflow-stores"} == 0 or min by (instance) (leaseflow_store_voting) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not vote. One more failure may stop the store."
          action: Start or replace it. If it runs, its /readyz says what it waits for.

      - alert: LeaseflowStoreCannotHeal
        expr: max(leaseflow_store_healing{activity="stuck"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A store node is dead, and its replicas cannot be made again.
          action: "`leaseflow status` says why. Start that node, or add one in its zone."

      - alert: LeaseflowStoreHealingIsHeldUp
        expr: max(leaseflow_store_healing{activity=~"paused|waiting|healing"}) == 1
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: Healing has been paused, waiting or at work for six hours.
          action: "`leaseflow status` says which. End a forgotten pause with `leaseflow stores resume`."

      - alert: LeaseflowStoreDiskIsFailing
        expr: increase(leaseflow_store_faults_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} had to reopen its disk."
          action: The disk is full or damaged, or the node is short of descriptors. Its log says which.

      - alert: LeaseflowStoreDiskIsFilling
        expr: leaseflow_store_disk_free_bytes / leaseflow_store_disk_size_bytes < 0.25
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Under a quarter of the disk of {{ $labels.instance }} is free."
          action: Grow the volume, add store nodes, or set an id window.

      - alert: LeaseflowStoreDiskIsNearlyFull
        expr: leaseflow_store_disk_short == 1 or leaseflow_store_disk_full_in_seconds < 4 * 3600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within four hours."
          action: Grow the volume or add store nodes now. Writes are refused once a group has no majority with room.

      - alert: LeaseflowStoreDiskIsSlow
        expr: histogram_quantile(0.99, rate(leaseflow_store_log_sync_seconds_bucket{log="journals"}[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "1% of syncs on {{ $labels.instance }} take over 20 ms."
          action: Commits wait for these. Look for whatever else writes to that disk.

      - alert: LeaseflowStoreKeepsElecting
        expr: max by (group) (changes(leaseflow_store_term[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} keeps changing its leader."
          action: Check the network between store nodes, and that none is short of CPU.
