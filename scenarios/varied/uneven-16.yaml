# Uneven sites: the busiest has room for half of its own load, so it must spill to the others.
name: uneven-16
seed: 41
fleet:
  sites: [2, 8, 1, 5]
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
      rps: [[0, 700], [2, 700], [5, 16000], [12, 16000]]
      key_skew: 1.1
      site_skew: 1.5
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
