# The on-sale at one twentieth of its size, with the same load on each node.
name: onsale-40
seed: 31
fleet:
  sites: {count: 2, nodes: 20}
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
    quota: 200
    start: {instances: 8, where: spread}
    traffic:
      rps: [[0, 2000], [2, 2000], [5, 45000], [12, 45000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
deadline_ms: 250
score: [2, 12]
events: []
