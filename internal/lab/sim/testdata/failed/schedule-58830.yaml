# Reports that a partition had held back ended an automatic scale-out as ready, on instances that were gone.
name: schedule-58830
seed: 58830
fleet:
  fence_after_s: 0.2
  sites: [4]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 20
    lookups: 20
    quota: 28
    start: {instances: 0, where: spread}
    traffic:
      rps: [[0, 11], [2.45, 11], [3.45, 224], [28, 224]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 1}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 6.91, do: slow_link, target: busiest-site, for_s: 0.23, mbit: 100}
  - {at_s: 7.45, do: kill, target: planner, for_s: 0.35}
  - {at_s: 3.51, do: pause, target: leader, for_s: 0.26}
  - {at_s: 5.01, do: partition, target: busiest-site, for_s: 1.81, one_way: true}
  - {at_s: 6.72, do: pause, target: busiest-parent, count: 2, for_s: 0.28}
  - {at_s: 1.01, do: partition, target: planner, for_s: 1.28, one_way: false}
  - {at_s: 2.26, do: kill, target: planner, for_s: 0.18}
  - {at_s: 0.66, do: kill, target: busiest-parent, count: 2, for_s: 1.99}
  - {at_s: 4.54, do: stop, target: any-node, for_s: 4.91}
  - {at_s: 6.93, do: partition, target: voter, for_s: 3.22}
  - {at_s: 2.19, do: scale, function: first, instances: 1000}
