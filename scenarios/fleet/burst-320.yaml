# burst-800 at two fifths of its size.
name: burst-320
seed: 22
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
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 3
    lookups: 20
    writes: 2
    quota: 1600
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 300], [1, 300], [1.01, 312000], [11, 312000]]
      key_skew: 1.1
      site_skew: 0.3
      hot_set_moves_at_s: [1]
deadline_ms: 250
score: [1, 11]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 1202}
