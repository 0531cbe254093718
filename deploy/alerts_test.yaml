# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 15s
    input_series:
      - {series: 'forktree_requests_total{function="checkout", node="a", outcome="answered"}', values: 0+950x40}
      - {series: 'forktree_requests_total{function="checkout", node="a", outcome="refused"}', values: 0+50x40}
      - {series: 'forktree_requests_late_total{function="checkout", node="a"}', values: 0+50x40}
      - {series: 'forktree_requests_total{function="search", node="a", outcome="answered"}', values: 0+1000x40}
      - {series: 'forktree_requests_total{function="search", node="a", outcome="refused"}', values: 0+1x40}
      - {series: 'forktree_requests_late_total{function="search", node="a"}', values: 0+0x40}
      - {series: 'forktree_quota{function="checkout", node="a"}', values: 100+0x40}
      - {series: 'forktree_quota_rights{function="checkout", node="a"}', values: 50+0x40}
      - {series: 'forktree_quota_rights{function="checkout", node="b"}', values: 50+0x8 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: ForktreeRequestsLost
        exp_alerts:
          - exp_labels: {function: checkout, severity: critical}
            exp_annotations:
              summary: checkout loses 10% of its requests
              description: They are refused, failed or late. The dashboard's scale-outs say what is short.
      - {eval_time: 6m, alertname: ForktreeQuotaStranded}
      - eval_time: 9m
        alertname: ForktreeQuotaStranded
        exp_alerts:
          - exp_labels: {function: checkout, severity: warning}
            exp_annotations:
              summary: Dead nodes hold over a tenth of the quota of checkout
              description: "`forktree status` names them. Restart them, or remove them."
