# 200,000 buyers in 20 s, for a function that serves 2,000 requests a second, and 1,500 once its busiest site has died.
name: queue-16
seed: 11
fleet:
  sites: [4, 4, 4, 4]
  instances_per_node: 3
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 600
    service_ms: 24
    lookups: 20
    writes: 2
    quota: 48
    waiting_room: true
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 30], [2, 30], [5, 10000], [23.5, 10000], [23.5, 0], [480, 0]]
      purchase: {steps: 3, think_s: 2}
      key_skew: 1.1
      site_skew: 0.8
deadline_ms: 250
events:
  - {at_s: 15, do: kill, target: busiest-site}
