# Rights were recalled for a site's own buyers although it had no room, and lay unused.
name: schedule-1283
seed: 1283
fleet:
  sites: [2, 5]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 300
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 10
    service_p99_ms: 10
    lookups: 20
    quota: 28
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 53], [2.70, 53], [3.70, 1065], [28, 1065]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 1}
  - name: second
    heap_mb: 600
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 20
    lookups: 20
    quota: 14
    start: {instances: 1, where: publishers}
    traffic:
      rps: [[0, 13], [1.90, 13], [1.92, 259], [28, 259]]
      key_skew: 1.1
      site_skew: 0.8
      retry: {after_ms: 100, max: 2}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 2.09, do: kill, target: leader, for_s: 4.61}
  - {at_s: 6.72, do: kill, target: planner}
