# Example Prometheus alerts for Paddock. docs/operating/operate.md says how to scrape the nodes.
groups:
  - name: paddock
    rules:
      - alert: PaddockNodeDown
        expr: up{job=~"paddock.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. `paddock status` says what to do."

      - alert: PaddockRequestsFailing
        expr: sum(rate(paddock_http_refusals_total{code=~"UNAVAILABLE|OUTCOME_UNKNOWN"}[2m])) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: Some tenants have no writer. Run `paddock status`.

      - alert: PaddockTenantsNotRedundant
        expr: sum(paddock_leases_repairing) + sum(paddock_leases_unprotected) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} tenants lack a writer or a standby. Start a worker in another failure domain."

      - alert: PaddockTenantsWait
        expr: paddock_leases_waiting > 0
        labels: { severity: critical }
        annotations:
          summary: "Tenants wait for a lost directory or head. `paddock status` names them, and says what to do."

      - alert: PaddockCommitsMayBeLost
        expr: increase(paddock_endangered_tenants_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A loss was accepted. The log of {{ $labels.instance }} names the tenants."

      - alert: PaddockCheckpointsFailing
        expr: sum(paddock_checkpoint_failing_tenants) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Workers can't write to storage. They refuse commits once their logs are full.

      - alert: PaddockWorkerMarooned
        expr: paddock_storage_marooned == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can't reach storage, so others have its tenants. Check its network, and its keys for S3."

      - alert: PaddockWrongStorage
        expr: paddock_storage_wrong == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} serves nothing: its storage is empty, or another cluster's. Check --storage, or the stores' mounts."

      - alert: PaddockWorkerSlow
        expr: paddock_slow == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is far slower than the other workers, which have its tenants. `paddock status` names the cause."

      - alert: PaddockLogNearlyFull
        expr: paddock_log_bytes / paddock_log_limit_bytes > 0.8
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The log of {{ $labels.instance }} is nearly full. Check that storage keeps up."

      - alert: PaddockFileLost
        expr: increase(paddock_store_lost_files_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "No store has a sound copy of a file. The log of {{ $labels.instance }} names the tenant."

      - alert: PaddockDiskCorrupting
        expr: increase(paddock_store_damaged_reads_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged file on its disk. Consider replacing the disk."

      - alert: PaddockStoreCatchingUp
        expr: paddock_store_catching_up == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still catching up. It needs both other stores of its group."

      - alert: PaddockCoordinatorsUnreachable
        expr: avg(paddock_coordinator_reachable) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Most nodes can't reach the coordinators. Tenants are served, but new workers can't join.

      - alert: PaddockSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(paddock_sql_request_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of SQL requests is {{ $value | humanizeDuration }}. The dashboard shows the busiest workers and tenants."

      - alert: PaddockOverloaded
        expr: sum(rate(paddock_http_refusals_total{code="OVERLOADED"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Requests are refused as overload. Find the tenant on the dashboard, or add workers.

      - alert: PaddockBackupOverdue
        expr: min(paddock_backup_age_seconds) > min(paddock_backup_due_seconds > 0) or min(paddock_backup_age_seconds) > 36 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The last backup is {{ $value | humanizeDuration }} old, or there is none. Check `paddock backup run`."

      - alert: PaddockBackupLagging
        expr: min(paddock_backup_lag_seconds > 0) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The continuous backup is {{ $value | humanizeDuration }} behind, or hasn't finished its first copy. `paddock status` says which part."

      - alert: PaddockMigrationsUnconfirmed
        expr: max(paddock_migrations_unconfirmed) > 0
        labels: { severity: critical }
        annotations:
          summary: Storage may have gone back, so tenants that lack a migration refuse their applications. See `paddock migrate confirm --help`.

      - alert: PaddockMigrationStuck
        expr: max(paddock_migrations_stuck) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: A migration has failed on some tenants, which may refuse writes. See `paddock migrate status`.

      - alert: PaddockCertificateDue
        expr: paddock_peer_certificate_due > 0 or paddock_client_certificate_due > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} has expired, or soon will. `paddock status` says which."
