# Links like those of small rented machines: an image takes seconds to cross, and sites are far apart.
name: slow-links-16
seed: 42
fleet:
  sites: [4, 4, 4, 4]
  site_link_mbit: 1000
  node_link_mbit: 1000
  site_rtt_ms: [40, 140]
  node_rtt_ms: 1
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
    quota: 72
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 600], [2, 600], [5, 12000], [12, 12000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
