# onsale-800 at two fifths of its size.
name: onsale-320
seed: 21
fleet:
  sites: {count: 16, nodes: 20}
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
    quota: 1600
    start: {instances: 64, where: spread}
    traffic:
      rps: [[0, 16000], [2, 16000], [5, 360000], [12, 360000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
events: []
