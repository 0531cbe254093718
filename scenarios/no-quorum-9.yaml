# etcd loses its quorum for good, and then a third of the nodes drain and restart in turn. Each is
# the one with the most rights, which it cannot use again. The load needs 15 of the 72 instances.
name: no-quorum-9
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
      rps: [[0, 1400], [30, 1400]]
      key_skew: 1.1
      site_skew: 0.8
deadline_ms: 250
score: [4, 30]
events:
  - {at_s: 4, do: kill, target: voter, count: 2}
  - {at_s: 7, do: stop, target: most-rights, for_s: 0.5}
  - {at_s: 14, do: stop, target: most-rights, for_s: 0.5}
  - {at_s: 21, do: stop, target: most-rights, for_s: 0.5}
