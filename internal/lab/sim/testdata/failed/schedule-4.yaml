# A scale-out to the whole quota stopped short: rights stayed on nodes that had not been asked for an instance.
name: schedule-4
seed: 4
fleet:
  sites: [5, 1]
  site_link_mbit: 2000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 1
  instances_per_node: 4
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 300
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 10
    service_p99_ms: 20
    lookups: 20
    quota: 10
    start: {instances: 0, where: publishers}
    traffic:
      rps: [[0, 18], [1.25, 18], [1.27, 356], [28, 356]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 2}
  - name: second
    heap_mb: 300
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 40
    service_p99_ms: 40
    lookups: 20
    quota: 12
    start: {instances: 0, where: spread}
    traffic:
      rps: [[0, 2], [1.47, 2], [2.47, 45], [28, 45]]
      key_skew: 1.1
      site_skew: 0.8
      retry: {after_ms: 100, max: 2}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 4.99, do: kill, target: planner, for_s: 5.51}
  - {at_s: 7.31, do: pause, target: any-node, for_s: 1.22}
  - {at_s: 1.88, do: partition, target: any-node, count: 2, for_s: 0.49, one_way: false}
  - {at_s: 6.57, do: kill, target: publisher, count: 2, for_s: 0.20}
  - {at_s: 2.29, do: kill, target: busiest-parent, for_s: 0.22}
  - {at_s: 7.78, do: pause, target: busiest-parent, count: 2, for_s: 2.69}
  - {at_s: 2.42, do: slow_link, target: any-node, count: 2, for_s: 0.13, mbit: 1000}
