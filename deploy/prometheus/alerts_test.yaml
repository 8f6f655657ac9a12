# Run with `promtool test rules alerts_test.yaml`.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: A dead cluster beside a running one fires until its job is removed
    interval: 1m
    input_series:
      - {series: 'varve_node_info{job="east", instance="e1"}', values: 1x300}
      - {series: 'varve_node_info{job="west", instance="w1"}', values: 1x10 stale}
      - {series: 'up{job="west", instance="w1"}', values: 1x10 0x200 stale}
      - {series: 'up{job="other", instance="o1"}', values: 0x300}
    alert_rule_test:
      - {alertname: VarveClusterDown, eval_time: 9m}
      - alertname: VarveClusterDown
        eval_time: 200m
        exp_alerts:
          - exp_labels: {job: west, severity: critical}
            exp_annotations: {summary: No node of west answers, description: Check the machines and their network.}
      - {alertname: VarveClusterDown, eval_time: 230m}
  - name: A stall of a minute is critical
    interval: 1m
    input_series:
      - {series: 'varve_volume_stalls{job="east", instance="e1"}', values: 0 2x5}
      - {series: 'varve_node_info{job="east", instance="e1", cluster="east-1"}', values: 1x5}
      - {series: 'varve_node_info{job="west", instance="w1", cluster="west-1"}', values: 1x5}
    alert_rule_test:
      - {alertname: VarveVolumeStalled, eval_time: 1m}
      - alertname: VarveVolumeStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: east, severity: critical}
            exp_annotations:
              summary: The I/O of 2 volumes of east is stalled
              description: Run `varve cluster status --cluster east-1`, which names the volumes and what they wait for.

  - name: A lost log is critical
    interval: 1m
    input_series:
      - {series: 'varve_volume_lost_logs{job="east", instance="e1"}', values: 0 1x5}
    alert_rule_test:
      - alertname: VarveWritesLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: east, severity: critical}
            exp_annotations:
              summary: 1 volumes of east have lost acknowledged writes and serve no I/O
              description: Run `varve cluster status --cluster NAME`, which names the volumes and the next step.

  - name: A pending unlock alerts at once, until it is canceled
    interval: 1m
    input_series:
      - {series: 'varve_cluster_unlock_timestamp_seconds{job="west", instance="w1"}', values: 0 86400 0}
    alert_rule_test:
      - alertname: VarveUnlockPending
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: west, severity: critical}
            exp_annotations:
              summary: The lock of west ends at 1970-01-02 00:00:00 +0000 UTC
              description: Unless the unlock is intended, a credential may be compromised. Run `varve cluster status --cluster NAME`, which names the next steps.
      - {alertname: VarveUnlockPending, eval_time: 2m}

  - name: A standby alerts when it lags or fails, and for an hour after a new guard
    interval: 1m
    input_series:
      - {series: 'varve_cluster_standby_lag_seconds{job="west", instance="w1"}', values: 2 120x10}
      - {series: 'varve_cluster_failed_standbys{job="west", instance="w1"}', values: 0 2x10}
      - {series: 'varve_cluster_guarded_standbys{job="west", instance="w1"}', values: 0 1x100}
    alert_rule_test:
      - {alertname: VarveStandbyLagging, eval_time: 3m}
      - alertname: VarveStandbyLagging
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: west, severity: warning}
            exp_annotations: {summary: A standby of west is 2m 0s behind, description: "Run `varve standby list --cluster NAME`, and check the link."}
      - alertname: VarveStandbyFailed
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: west, severity: warning}
            exp_annotations: {summary: 2 standbys of west do not follow their source, description: Run `varve standby list --cluster NAME` to see the cause.}
      - alertname: VarveStandbyHistoryChanged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: west, severity: critical}
            exp_annotations:
              summary: The source has changed the history of 1 standbys of west
              description: Run `varve standby list --cluster NAME`. Unless an administrator has expired history or restored a catalog, the source may be compromised.
      - {alertname: VarveStandbyHistoryChanged, eval_time: 90m}
