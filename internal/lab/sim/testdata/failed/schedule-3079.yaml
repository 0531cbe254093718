# A site never took a new snapshot: its planner waited for requests to speed up, and the lead waited for the site.
name: schedule-3079
seed: 3079
fleet:
  sites: [2, 2, 1, 5]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 1
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 50
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 40
    lookups: 20
    quota: 29
    start: {instances: 0, where: publishers}
    traffic:
      rps: [[0, 26], [2.77, 26], [2.79, 525], [28, 525]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 2}
  - name: second
    heap_mb: 300
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 10
    service_p99_ms: 20
    lookups: 20
    quota: 21
    start: {instances: 0, where: publishers}
    traffic:
      rps: [[0, 16], [2.15, 16], [3.15, 319], [28, 319]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 1}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 3.10, do: publish, function: first}
  - {at_s: 7.78, do: kill, target: publisher, for_s: 0.69}
  - {at_s: 3.62, do: kill, target: any-node, count: 2, for_s: 0.31, disk: empty}
  - {at_s: 1.86, do: kill, target: publisher, count: 2, for_s: 0.96, disk: corrupt}
