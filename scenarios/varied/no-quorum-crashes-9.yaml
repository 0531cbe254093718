# etcd loses its quorum for good, and then a third of the nodes crash and restart in turn. Each is
# the one with the most rights, which it cannot use again. The load needs 15 of the 72 instances.
name: no-quorum-crashes-9
seed: 72
fleet:
  sites: [3, 3, 3]
  site_rtt_ms: [10, 60]
  instances_per_node: 8
functions:
  - name: checkout
    heap_mb: 100
    service_ms: 10
    service_p99_ms: 25
    writes: 2
    quota: 72
    start: {instances: 18, where: spread}
    traffic:
      rps: [[0, 1400], [25, 1400]]
      key_skew: 1.1
      site_skew: 0.8
deadline_ms: 250
score: [4, 25]
events:
  - {at_s: 4, do: kill, target: voter, count: 2}
  - {at_s: 7, do: kill, target: most-rights, for_s: 0.5}
  - {at_s: 12, do: kill, target: most-rights, for_s: 0.5, disk: empty}
  - {at_s: 17, do: kill, target: most-rights, for_s: 0.5, disk: old}
