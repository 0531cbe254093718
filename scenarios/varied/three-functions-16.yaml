# Three functions whose peaks overlap. Their quotas exceed the fleet's room, and a node cannot hold all three images.
name: three-functions-16
seed: 45
fleet:
  sites: [6, 5, 5]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 6
  node_memory_mb: 1400
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 3
    lookups: 20
    writes: 2
    quota: 56
    start: {instances: 3, where: spread}
    traffic:
      rps: [[0, 400], [2, 400], [4, 10000], [8, 10000], [10, 400], [16, 400]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
  - name: seat-map
    heap_mb: 300
    incompressible: 0.6
    cold_start_s: 2
    service_ms: 8
    service_p99_ms: 20
    lookups: 10
    writes: 2
    quota: 56
    start: {instances: 3, where: spread}
    traffic:
      rps: [[0, 150], [6, 150], [8, 4000], [16, 4000]]
      key_skew: 0.7
      site_skew: 0
  - name: resale
    heap_mb: 400
    incompressible: 0.1
    cold_start_s: 3
    service_ms: 2
    lookups: 20
    writes: 2
    quota: 24
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 50], [10, 50], [11, 6000], [16, 6000]]
      key_skew: 1.4
      site_skew: 2
deadline_ms: 250
score: [2, 16]
