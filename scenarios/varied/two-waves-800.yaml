# For the simulator: two functions go on sale one after the other, with faults on both ramps.
name: two-waves-800
seed: 53
fleet:
  sites: {count: 40, nodes: 20}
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
    quota: 3000
    start: {instances: 160, where: spread}
    traffic:
      rps: [[0, 40000], [2, 40000], [4, 700000], [8, 700000], [10, 40000], [16, 40000]]
      key_skew: 1.1
      site_skew: 0.8
      hot_set_moves_at_s: [2]
      retry: {after_ms: 100, max: 2}
  - name: seat-map
    heap_mb: 1200
    incompressible: 0.5
    cold_start_s: 8
    service_ms: 6
    lookups: 20
    writes: 2
    quota: 3000
    start: {instances: 40, where: spread}
    traffic:
      rps: [[0, 4000], [8, 4000], [10, 350000], [16, 350000]]
      key_skew: 0.7
      site_skew: 0.4
      hot_set_moves_at_s: [8]
deadline_ms: 250
score: [2, 16]
events:
  - {at_s: 2.5, do: kill, target: busiest-parent, count: 10, for_s: 5}
  - {at_s: 8.3, do: partition, target: any-site, count: 2, for_s: 3}
  - {at_s: 8.6, do: pause, target: planner, for_s: 2}
