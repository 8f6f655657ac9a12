# The rules assume one scrape job per cluster.
groups:
  - name: varve
    rules:
      - alert: VarveClusterUnhealthy
        expr: max by (job) (varve_cluster_healthy) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some data of {{ $labels.job }} may have fewer than three copies"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Read the problems in `varve cluster status --cluster {{ $cluster }}`.
      - alert: VarveCatalogUnavailable
        expr: max by (job) (varve_cluster_catalog_available) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The catalog of {{ $labels.job }} has no quorum"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Start the voters that `varve cluster status --cluster {{ $cluster }}` names.
      - alert: VarveClusterStatusMissing
        expr: count by (job) (varve_node_info) unless count by (job) (varve_cluster_healthy)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No voter of {{ $labels.job }} reports the cluster status"
          description: "Check that the voters run and are scraped."
      - alert: VarveMetricsMissing
        expr: absent(varve_node_info)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No Varve node is scraped"
          description: "Check the nodes and their --metrics-address."
      - alert: VarveClusterDown
        # The alert's own series remembers that the job is a cluster, for as long as the job is configured.
        expr: >-
          (count by (job) (last_over_time(varve_node_info[1h])) or count by (job) (ALERTS{alertname="VarveClusterDown"}))
          and count by (job) (up) unless count by (job) (varve_node_info)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.job }} answers"
          description: "Check the machines and their network."
      - alert: VarveNodeDown
        expr: min by (job) (varve_cluster_down_nodes) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node of {{ $labels.job }} is down"
          description: "Follow docs/runbooks/lost-machine.md."
      - alert: VarveSeveralNodesDown
        expr: min by (job) (varve_cluster_down_nodes) >= 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.job }} are down"
          description: "Follow docs/runbooks/lost-machine.md."
      - alert: VarveRecoveryWaiting
        expr: max by (job) (varve_cluster_waiting_recoveries) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A recovery in {{ $labels.job }} waits for a node"
          description: "Follow docs/runbooks/lost-machine.md."
      - alert: VarveNodeNotReady
        expr: varve_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but has not joined"
          description: "Read the node's log."
      - alert: VarveBlocksLost
        expr: max by (job) (varve_repair_lost_blocks) > 0
        labels: {severity: critical}
        annotations:
          summary: "A scrub found no copy of {{ $value }} blocks in {{ $labels.job }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster scrub --cluster {{ $cluster }}`, which names the volumes.
      - alert: VarveWritesLost
        expr: sum by (job) (varve_volume_lost_logs) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of {{ $labels.job }} have lost acknowledged writes and serve no I/O"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster status --cluster {{ $cluster }}`, which names the volumes and the next step.
      - alert: VarveVolumeStalled
        expr: sum by (job) (varve_volume_stalls) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The I/O of {{ $value }} volumes of {{ $labels.job }} is stalled"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster status --cluster {{ $cluster }}`, which names the volumes and what they wait for.
      - alert: VarvePoolNearlyFull
        expr: varve_blockstore_fill_ratio > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The pool on {{ $labels.instance }} is {{ $value | humanizePercentage }} full"
          description: "Follow docs/runbooks/full-disk.md."
      - alert: VarvePoolFull
        expr: varve_volume_pool_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A full pool stops writes on {{ $labels.instance }}"
          description: "Follow docs/runbooks/full-disk.md."
      - alert: VarveWritesRefused
        expr: increase(varve_volume_refused_writes_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Writes on {{ $labels.instance }} fail for lack of space"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster status --cluster {{ $cluster }}`, which names the volumes, and follow docs/runbooks/full-disk.md.
      - alert: VarveDiskFailed
        expr: varve_blockstore_failed_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A pool disk of {{ $labels.instance }} has failed"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Replace the disk that `varve cluster status --cluster {{ $cluster }}` names.
      - alert: VarveCorruptCopies
        expr: increase(varve_blockstore_lost_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discarded corrupt or missing copies"
          description: "Repair replaces them. Check the disk."
      - alert: VarveLogWritesFailing
        expr: increase(varve_logstore_commit_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log"
          description: "Check the free space and health of its data directory."
      - alert: VarveSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(varve_writelog_commit_seconds_bucket[5m]))) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 in {{ $labels.job }} is {{ $value | humanizeDuration }}"
          description: "Compare varve_logstore_commit_seconds between the nodes."
      - alert: VarveGarbageCollectionFailing
        expr: sum by (job) (increase(varve_gc_failed_cycles_total[1d])) > 0 unless sum by (job) (increase(varve_gc_cycle_seconds_count[1d])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Every collection of the last day failed in {{ $labels.job }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster gc --cluster {{ $cluster }}` to see the cause.
      - alert: VarveGarbageCollectionOverdue
        expr: time() - max by (job) (varve_cluster_last_gc_timestamp_seconds) > 2 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "No collection has completed for two days in {{ $labels.job }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster status --cluster {{ $cluster }}` and `varve cluster gc --cluster {{ $cluster }}` to see the cause.
      - alert: VarvePossibleEncryption
        expr: max by (job) (max_over_time(varve_findings_open_volumes{kind="possible-encryption"}[3m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Incompressible data has replaced ordinary data in {{ $value }} volumes of {{ $labels.job }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve cluster hold --cluster {{ $cluster }}` and `varve volume history --all --cluster {{ $cluster }}`, and follow docs/runbooks/ransomware.md.
      - alert: VarveIncompressibleDataSpreading
        expr: delta(max by (job) (varve_findings_open_volumes{kind="incompressible-data"})[30m:1m]) >= 10
        labels: {severity: warning}
        annotations:
          summary: "Many volumes of {{ $labels.job }} have started to write incompressible data within 30 minutes"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            These are archives, media or encrypted copies of files. Run `varve volume history --all --cluster {{ $cluster }}`.
      - alert: VarveFindingsIncomplete
        expr: max by (job) (varve_findings_failed_volumes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of {{ $labels.job }} are not checked for encryption"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve volume history --all --cluster {{ $cluster }}` to see the cause.
      - alert: VarveStandbyLagging
        expr: max by (job) (varve_cluster_standby_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A standby of {{ $labels.job }} is {{ $value | humanizeDuration }} behind"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve standby list --cluster {{ $cluster }}`, and check the link.
      - alert: VarveStandbyFailed
        expr: max by (job) (varve_cluster_failed_standbys) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} standbys of {{ $labels.job }} do not follow their source"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve standby list --cluster {{ $cluster }}` to see the cause.
      - alert: VarveStandbyHistoryChanged
        expr: max by (job) (varve_cluster_guarded_standbys) > (max by (job) (max_over_time(varve_cluster_guarded_standbys[1h] offset 1h)) or 0 * max by (job) (varve_cluster_guarded_standbys))
        labels: {severity: critical}
        annotations:
          summary: "The source has changed the history of {{ $value }} standbys of {{ $labels.job }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Run `varve standby list --cluster {{ $cluster }}`. Unless an administrator has expired history or restored a catalog, the source may be compromised.
      - alert: VarveUnlockPending
        expr: max by (job) (varve_cluster_unlock_timestamp_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "The lock of {{ $labels.job }} ends at {{ $value | humanizeTimestamp }}"
          description: >-
            {{ $cluster := "NAME" }}{{ range printf "varve_node_info{job=%q}" $labels.job | query }}{{ $cluster = .Labels.cluster }}{{ end -}}
            Unless the unlock is intended, a credential may be compromised. Run `varve cluster status --cluster {{ $cluster }}`, which names the next steps.
      - alert: VarveClockBoundHigh
        expr: varve_clock_error_bound_seconds > 0.1 and varve_node_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Write times on {{ $labels.instance }} are uncertain by {{ $value | humanizeDuration }}"
          description: "Check its network path to the voters."
      - alert: VarveClockOffsetHigh
        expr: abs(varve_clock_offset_seconds) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The system time of {{ $labels.instance }} is {{ $value | humanizeDuration }} from cluster time"
          description: "Check NTP there and on the voters."
      - alert: VarveCredentialExpiring
        expr: min by (job) (varve_node_credential_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A node credential of {{ $labels.job }} expires in {{ $value | humanizeDuration }}"
          description: "Rotate it as in docs/security.md."
