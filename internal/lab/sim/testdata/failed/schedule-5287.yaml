# Lost 2% for good: a node died with 8 of the 17 rights, and 2 more were given to it before that was noticed.
name: schedule-5287
seed: 5287
fleet:
  sites: [2, 5]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 20]
  node_rtt_ms: 0.2
  link_slots: 1
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 40
    service_p99_ms: 40
    lookups: 20
    quota: 17
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 8], [2.01, 8], [2.03, 160], [28, 160]]
      key_skew: 1.1
      site_skew: 2
      retry: {after_ms: 100, max: 2}
  - name: second
    heap_mb: 600
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 20
    lookups: 20
    quota: 25
    start: {instances: 0, where: spread}
    traffic:
      rps: [[0, 18], [4.21, 18], [5.21, 359], [28, 359]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 2}
deadline_ms: 250
score: [25, 28]
events:
  - {at_s: 0.23, do: partition, target: any-node, count: 2, for_s: 1.76, one_way: false}
  - {at_s: 4.86, do: slow_link, target: busiest-parent, count: 2, for_s: 1.33, mbit: 1000}
  - {at_s: 2.17, do: kill, target: busiest-parent}
