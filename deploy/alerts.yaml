# Prometheus alert rules. They expect the nodes in a scrape job named "forktree".
# Give that job `honor_labels: true`, or a scraper that has a label site or node of its own renames ours.
groups:
  - name: forktree-requests
    rules:
      - alert: ForktreeRequestsLost
        expr: |
          (
            sum by (function) (rate(forktree_requests_total{outcome!="answered"}[1m]))
            + sum by (function) (rate(forktree_requests_late_total[1m]))
          ) / sum by (function) (rate(forktree_requests_total[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.function }} loses {{ $value | humanizePercentage }} of its requests"
          description: They are refused, failed or late. The dashboard's scale-outs say what is short.
      - alert: ForktreeRevisionFails
        expr: |
          sum by (function, revision) (rate(forktree_revision_requests_total{code="5xx"}[2m]))
          / sum by (function, revision) (rate(forktree_revision_requests_total[2m])) > 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Revision {{ $labels.revision }} of {{ $labels.function }} fails {{ $value | humanizePercentage }} of its requests"
          description: "`forktree logs` may say why. If the revision is new, run `forktree rollback`."
      - alert: ForktreeQuotaNearlySpent
        expr: sum by (function) (forktree_instances) > 0.9 * max by (function) (forktree_quota)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} has no quota left for a spike"
          description: Raise it with `forktree set FUNCTION --quota N`.
      - alert: ForktreeScaleOutsFail
        expr: sum by (function, site) (increase(forktree_scale_outs_total{outcome="failed"}[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} cannot scale out in {{ $labels.site }}"
          description: "`forktree events` gives the reason."
      - alert: ForktreeClonesKilled
        expr: sum by (site) (increase(forktree_orphans_total{fate="killed"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Clones in {{ $labels.site }} found no holder of their pages"
          description: Look at the site's link to the others.

  # Standby fills slowly after a deploy or a restart, so these wait for longer than that takes.
  - name: forktree-readiness
    rules:
      - alert: ForktreeNotReadyForSale
        expr: |
          sum by (function) (forktree_instances_at_once) < max by (function) (forktree_quota)
          and sum by (function) (forktree_instances_at_once) < sum by (function) (forktree_instances_possible)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} instances of {{ $labels.function }} could start at once, which is under its quota"
          description: The rest would wait for the image, and `forktree status` says how long. Raise --standby-mb, or schedule the sale.
      - alert: ForktreeQuotaOutOfReach
        expr: sum by (function) (forktree_instances_possible) < max by (function) (forktree_quota)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The fleet can run only {{ $value }} instances of {{ $labels.function }}, which is under its quota"
          description: Nodes are full, unfit, draining or down. Add nodes, or lower the quota.

  - name: forktree-fleet
    rules:
      - alert: ForktreeNodeDown
        expr: up{job="forktree"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down"
          description: Restart it. If it is gone for good, run `forktree node remove`.
      - alert: ForktreeCatalogDown
        expr: avg by (site) (forktree_catalog_up) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} cannot reach etcd"
          description: Sales go on, but nothing can be deployed and no quota can move. A node that restarts meanwhile only forwards requests.
      - alert: ForktreeQuotaStranded
        expr: max by (function) (forktree_quota) - sum by (function) (forktree_quota_rights) > 0.1 * max by (function) (forktree_quota)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} instances of the quota of {{ $labels.function }} are stranded on dead nodes"
          description: "`forktree status` names them. Restart each, or once its machine is off run `forktree node remove NODE`. With --fence-command the fleet does that itself."
      - alert: ForktreeSnapshotAtRisk
        expr: sum by (function) (forktree_stored_copy) < 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two live nodes store the snapshot of {{ $labels.function }}"
          description: It should have been copied again by now. Look for full disks.
      - alert: ForktreeLinkSlotsExhausted
        expr: forktree_link_slots_used >= forktree_link_slots
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has had no free link slot for two minutes"
          description: A lazy link should last seconds. Look for a slow link.
      - alert: ForktreeNodeLeftDrained
        expr: forktree_draining == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has been out of service for an hour"
          description: Run `forktree node resume`, or stop and remove it.
      - alert: ForktreeCertificateExpiring
        expr: min by (site) (forktree_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A gateway's certificate in {{ $labels.site }} runs out within 14 days"
          description: Replace its files. No restart is needed.
