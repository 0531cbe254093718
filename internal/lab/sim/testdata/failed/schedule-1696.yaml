# A planner that had been frozen called a scale-out ready, on reports that had waited 2.5 s to be read.
name: schedule-1696
seed: 1696
fleet:
  sites: [3, 2]
  site_link_mbit: 2000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 2
  instances_per_node: 4
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 50
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 10
    service_p99_ms: 20
    lookups: 20
    quota: 6
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 10], [2.41, 10], [3.41, 190], [28, 190]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 2}
  - name: second
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 10
    service_p99_ms: 20
    lookups: 20
    quota: 8
    start: {instances: 1, where: publishers}
    traffic:
      rps: [[0, 4], [2.21, 4], [2.23, 87], [28, 87]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 1}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 1.81, do: partition, target: any-node, count: 2, for_s: 0.14, one_way: true}
  - {at_s: 4.48, do: pause, target: publisher, count: 2, for_s: 2.54}
  - {at_s: 2.37, do: kill, target: any-node, for_s: 0.11, disk: corrupt}
  - {at_s: 7.78, do: pause, target: any-instance, for_s: 1.06}
  - {at_s: 7.47, do: scale, function: first, instances: 17}
  - {at_s: 4.74, do: kill, target: publisher, count: 2, for_s: 0.29}
  - {at_s: 3.95, do: pause, target: busiest-parent, for_s: 0.09}
