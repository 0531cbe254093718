# A release came while the last was still being started, whose image was dropped. Every fork then failed, so the node never got the newest.
name: schedule-3583
seed: 3583
fleet:
  fence_after_s: 1
  sites: [5, 3, 2]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 20]
  node_rtt_ms: 0.2
  link_slots: 1
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 50
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 40
    lookups: 20
    quota: 75
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 19], [1.26, 19], [4.26, 386], [28, 386]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 1}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 2.35, do: publish, function: first}
  - {at_s: 0.16, do: kill, target: any-node, count: 2, for_s: 0.03}
  - {at_s: 0.55, do: partition, target: any-node, for_s: 0.05, one_way: false}
  - {at_s: 2.77, do: kill, target: any-site, for_s: 1.60}
  - {at_s: 3.35, do: kill, target: publisher, count: 2, for_s: 4.05, disk: empty}
  - {at_s: 4.67, do: publish, function: first}
  - {at_s: 4.32, do: publish, function: first}
  - {at_s: 1.65, do: kill, target: planner, for_s: 0.53}
  - {at_s: 0.65, do: stop, target: leader, for_s: 0.37}
  - {at_s: 0.09, do: scale, function: first, instances: 1000}
