# A scale-out to the whole quota stopped short: rights stayed on nodes that had not been asked for an instance.
name: schedule-68
seed: 68
fleet:
  sites: [3]
  site_link_mbit: 2000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 2
  instances_per_node: 4
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 40
    lookups: 20
    quota: 5
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 3], [1.70, 3], [1.72, 69], [28, 69]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 2}
  - name: second
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 40
    service_p99_ms: 80
    lookups: 20
    quota: 4
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 2], [3.92, 2], [4.92, 31], [28, 31]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 1}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 7.35, do: partition, target: planner, for_s: 0.72, one_way: true}
  - {at_s: 0.05, do: partition, target: busiest-parent, count: 2, for_s: 0.13, one_way: false}
