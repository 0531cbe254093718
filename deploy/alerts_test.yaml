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
              summary: 50 instances of the quota of checkout are stranded on dead nodes
              description: "`forktree status` names them. Restart each, or once its machine is off run `forktree node remove NODE`. With --fence-command the fleet does that itself."
  - interval: 1m
    input_series:
      # deployed: its standby fills within three minutes of each deploy.
      - {series: 'forktree_quota{function="deployed", node="a"}', values: 96x30}
      - {series: 'forktree_instances_at_once{function="deployed", node="a"}', values: 48x30}
      - {series: 'forktree_instances_possible{function="deployed", node="a"}', values: 48x30}
      - {series: 'forktree_instances_at_once{function="deployed", node="b"}', values: 0x2 48x5 0x2 48x18}
      - {series: 'forktree_instances_possible{function="deployed", node="b"}', values: 48x30}
      # evicted: one node never has the image.
      - {series: 'forktree_quota{function="evicted", node="a"}', values: 96x30}
      - {series: 'forktree_instances_at_once{function="evicted", node="a"}', values: 48x30}
      - {series: 'forktree_instances_possible{function="evicted", node="a"}', values: 48x30}
      - {series: 'forktree_instances_at_once{function="evicted", node="b"}', values: 0x30}
      - {series: 'forktree_instances_possible{function="evicted", node="b"}', values: 48x30}
      # cramped: every node has the image, and too little room.
      - {series: 'forktree_quota{function="cramped", node="a"}', values: 96x30}
      - {series: 'forktree_instances_at_once{function="cramped", node="a"}', values: 48x30}
      - {series: 'forktree_instances_possible{function="cramped", node="a"}', values: 48x30}
      - {series: 'forktree_instances_at_once{function="cramped", node="b"}', values: 12x30}
      - {series: 'forktree_instances_possible{function="cramped", node="b"}', values: 12x30}
    alert_rule_test:
      - {eval_time: 2m, alertname: ForktreeNotReadyForSale}
      - {eval_time: 2m, alertname: ForktreeQuotaOutOfReach}
      - eval_time: 11m
        alertname: ForktreeNotReadyForSale
        exp_alerts:
          - exp_labels: {function: evicted, severity: warning}
            exp_annotations:
              summary: Only 48 instances of evicted could start at once, which is under its quota
              description: The rest would wait for the image, and `forktree status` says how long. Raise --standby-mb, or schedule the sale.
      - eval_time: 11m
        alertname: ForktreeQuotaOutOfReach
        exp_alerts:
          - exp_labels: {function: cramped, severity: warning}
            exp_annotations:
              summary: The fleet can run only 60 instances of cramped, which is under its quota
              description: Nodes are full, unfit, draining or down. Add nodes, or lower the quota.

  - name: a canary that fails shows, however small its share
    interval: 15s
    input_series:
      - {series: 'forktree_revision_requests_total{function="shop",revision="1",code="2xx"}', values: 0+10000x20}
      - {series: 'forktree_revision_requests_total{function="shop",revision="1",code="5xx"}', values: 0+10x20}
      - {series: 'forktree_revision_requests_total{function="shop",revision="2",code="2xx"}', values: 0+10x20}
      - {series: 'forktree_revision_requests_total{function="shop",revision="2",code="5xx"}', values: 0+10x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: ForktreeRevisionFails
        exp_alerts:
          - exp_labels: {severity: critical, function: shop, revision: "2"}
            exp_annotations:
              summary: Revision 2 of shop fails 50% of its requests
              description: "`forktree logs` may say why. If the revision is new, run `forktree rollback`."
