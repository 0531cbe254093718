# For the simulator: the on-sale over a quarter of the bandwidth, with round trips that span continents.
name: slow-links-800
seed: 52
fleet:
  sites: {count: 40, nodes: 20}
  site_link_mbit: 2500
  node_link_mbit: 2500
  site_rtt_ms: [20, 160]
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
    service_p99_ms: 12
    lookups: 20
    writes: 2
    quota: 4000
    start: {instances: 160, where: spread}
    traffic:
      rps: [[0, 40000], [2, 40000], [5, 900000], [12, 900000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
