# A small heap, and the whole rise in half a second. Refused buyers try again.
name: steep-16
seed: 44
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
    heap_mb: 100
    incompressible: 0.3
    cold_start_s: 1
    service_ms: 3
    lookups: 20
    writes: 2
    request_kb: 2
    quota: 96
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 600], [2, 600], [2.5, 17000], [10, 17000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
      retry: {after_ms: 50, max: 3}
deadline_ms: 250
score: [2, 10]
