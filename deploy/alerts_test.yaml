rule_files: [alerts.yaml]
tests:
  - name: a node restarts and nobody is told; later packs are lost, and repair stalls
    interval: 1m
    input_series:
      - {series: 'varve_cluster_problem{code="NODE_DOWN", instance="a"}', values: 0x4 1x4 0x60}
      - {series: 'varve_cluster_problem{code="PACKS_LOST", instance="a"}', values: 0x19 2x50}
      - {series: 'varve_cluster_problem{code="PACKS_LOST", instance="b"}', values: 0x19 2x50}
      - {series: 'varve_cluster_margin{of="group", instance="a"}', values: 1x4 0x4 1x60}
      - {series: 'varve_repair_needs{instance="a"}', values: 0x19 7x50}
      - {series: 'varve_repaired_shards_total{instance="a"}', values: 0x19 0+5x10 50x40}
    promql_expr_test:
      - {eval_time: 19m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 25m
        expr: ALERTS{alertstate="firing"}
        exp_samples:
          - {labels: 'ALERTS{alertname="VarveHealthError", alertstate="firing", code="PACKS_LOST", severity="page"}', value: 1}
      - eval_time: 65m
        expr: ALERTS{alertstate="firing", severity="ticket"}
        exp_samples:
          - {labels: 'ALERTS{alertname="VarveRepairStalled", alertstate="firing", severity="ticket"}', value: 1}

  - name: the health cannot be had, and every write fails
    interval: 1m
    input_series:
      - {series: 'varve_request_failures_total{op="write", code="unavailable"}', values: 0+60x20}
      - {series: 'varve_request_seconds_count{op="write"}', values: 9x20}
    promql_expr_test:
      - eval_time: 15m
        expr: ALERTS{alertstate="firing"}
        exp_samples:
          - {labels: 'ALERTS{alertname="VarveHealthUnknown", alertstate="firing", severity="page"}', value: 1}
          - {labels: 'ALERTS{alertname="VarveWritesFailing", alertstate="firing", severity="page"}', value: 1}

  - name: growth that fills the stores within a week
    interval: 1m
    input_series:
      - series: varve_cluster_problem{code="STORES_FILLING"}
        values: 0x10 1x60
    alert_rule_test:
      - alertname: VarveFullWithinAWeek
        eval_time: 30m
      - alertname: VarveFullWithinAWeek
        eval_time: 45m
        exp_alerts:
          - exp_labels: {code: STORES_FILLING, severity: ticket}
            exp_annotations:
              summary: "STORES_FILLING: at the present rate the disks are full within a week; `varve status` names what grows most"
      - alertname: VarveHealthWarning
        eval_time: 45m
