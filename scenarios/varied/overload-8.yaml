# Three times what the quota can serve (20 / 4 ms = 5,000 a second). Good answers should stay near that, and the rest be refused early.
name: overload-8
seed: 48
fleet:
  sites: [4, 4]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 200
    incompressible: 0.3
    cold_start_s: 2
    service_ms: 4
    lookups: 20
    writes: 2
    quota: 20
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 500], [2, 500], [4, 15000], [12, 15000], [13, 2000], [16, 2000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 16]
