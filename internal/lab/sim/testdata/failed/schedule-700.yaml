# On one machine: a site's only holder was full with a right to spare, and no second node was given the image, for want of rights.
name: schedule-700
seed: 700
fleet:
  sites: [2, 2, 2, 3]
  site_link_mbit: 2000
  node_link_mbit: 10000
  site_rtt_ms: [10, 20]
  node_rtt_ms: 0.2
  link_slots: 2
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 40
    service_p99_ms: 80
    lookups: 20
    quota: 42
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 8], [2.82, 8], [5.82, 165], [28, 165]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 2}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 3.19, do: pause, target: busiest-parent, for_s: 3.88}
  - {at_s: 1.60, do: scale, function: first, instances: 69}
