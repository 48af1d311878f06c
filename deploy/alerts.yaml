# "page" means that data is unavailable or one loss from it. "ticket" can wait for the morning.
# docs/troubleshooting.md has a remedy for each health code.
groups:
  - name: varve
    rules:
      - alert: VarveHealthError
        expr: max by (code) (varve_cluster_problem) == 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.code }}: run `varve status` for the culprits and the remedy"
      - alert: VarveWritesRefused
        expr: max(varve_cluster_problem{code="WRITES_REFUSED"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Writes have no place. Bring stores back, or add some
      - alert: VarveOneLossFromUnreadable
        expr: min(varve_cluster_margin{of="pack"}) == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A pack can lose no more shards. Stop no node
      - alert: VarveOneLossFromNoMajority
        expr: min(varve_cluster_margin{of="group"}) == 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: A group can lose no more replicas, and has not been given a new one. Stop no node
      - alert: VarveHealthUnknown
        expr: absent(varve_cluster_problem)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No gateway gives the cluster's health, so the other alerts are blind
      - alert: VarveWritesFailing
        expr: >-
          sum(rate(varve_request_failures_total{op="write", code=~"unavailable|unknown"}[5m]))
          > 0.05 * sum(rate(varve_request_seconds_count{op="write"}[5m]))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: More than one attempt to write in twenty fails

      - alert: VarveHealthWarning
        expr: max by (code) (varve_cluster_problem{code!~"WRITES_REFUSED|NODE_DRAINING|NODE_MAINTENANCE|PROTECTION_RISING|META_FILLING|STORES_FILLING"}) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.code }}: run `varve status` for the culprits and the remedy"
      - alert: VarveRepairStalled
        expr: sum(varve_repair_needs) > 0 and sum(rate(varve_repaired_shards_total[10m])) == 0
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: Packs are due for repair, and none is being repaired
      - alert: VarveFillingUp
        expr: min(varve_cluster_free_bytes / (varve_cluster_free_bytes + varve_cluster_raw_bytes)) < 0.15
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Less than 15% is free, and repair needs room too
      - alert: VarveFullWithinAWeek
        expr: max by (code) (varve_cluster_problem{code=~"META_FILLING|STORES_FILLING"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.code }}: at the present rate the disks are full within a week; `varve status` names what grows most"
      - alert: VarveUpkeepBehind
        expr: varve_upkeep_overdue_seconds > 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Collection or re-coding on {{ $labels.instance }} is over an hour behind"
      - alert: VarveBackupBehind
        expr: varve_backup_lag_seconds > 30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The backup of a namespace that {{ $labels.instance }} leads has stalled"
      - alert: VarveDiskRotting
        expr: increase(varve_shard_faults_total[1h]) > 10 or increase(varve_meta_damage_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} finds damage on its disk. That is repaired, but the disk may be dying"
      - alert: VarveOverloaded
        expr: sum by (reason) (rate(varve_refusals_total[5m])) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Work is being refused for {{ $labels.reason }}; `varve status` names the hot namespaces"
      - alert: VarveMixedBuilds
        expr: count(count by (version) (varve_build_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: An upgrade has not been finished
