# The on-sale when only the two publishers hold the image and nobody asks for instances.
name: few-holders-20
seed: 47
fleet:
  sites: [4, 4, 4, 4, 4]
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
    incompressible: 0.6
    cold_start_s: 4
    service_ms: 3
    lookups: 20
    writes: 2
    quota: 96
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 300], [2, 300], [5, 15000], [12, 15000]]
      key_skew: 1.1
      site_skew: 0.3
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
