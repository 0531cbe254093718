# A spike, a lull long enough to scale in, and a steeper second spike on other keys.
name: second-wave-16
seed: 46
fleet:
  sites: [4, 4, 4, 4]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 3
    lookups: 20
    writes: 2
    quota: 96
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 600], [2, 600], [5, 12000], [8, 12000], [9, 600], [21, 600], [22, 17000], [27, 17000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2, 21]
deadline_ms: 250
score: [2, 27]
