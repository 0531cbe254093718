# A third of the nodes are lost for good at a full quota: the load needs 24 of the 28 instances.
# They fall silent, as in a loss of power. The score begins 10 s later.
name: lost-third-9
seed: 71
fleet:
  sites: [3, 3, 3]
  site_rtt_ms: [10, 60]
  instances_per_node: 8
  fence_after_s: 3
functions:
  - name: checkout
    heap_mb: 100
    service_ms: 10
    service_p99_ms: 25
    writes: 2
    quota: 28
    start: {instances: 27, where: spread}
    traffic:
      rps: [[0, 2300], [25, 2300]]
      key_skew: 1.1
      site_skew: 0.8
deadline_ms: 250
score: [15, 25]
events:
  - {at_s: 5, do: pause, target: voter}
  - {at_s: 5, do: pause, target: most-rights, count: 2}
