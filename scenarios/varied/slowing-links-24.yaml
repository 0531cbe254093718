# A third of the links slow down just as the ramp begins, so that no test at rest has seen it.
name: slowing-links-24
seed: 61
fleet:
  sites: [12, 12]
  instances_per_node: 6
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 500
    incompressible: 0.8
    service_ms: 5
    lookups: 40
    quota: 72
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 600], [2, 600], [4.5, 11000], [12, 11000]]
      site_skew: 0.3
deadline_ms: 250
score: [2, 12]
events:
  - {at_s: 2, do: slow_link, target: any-node, count: 8, mbit: 500}
