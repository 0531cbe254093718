# Twice the heap, read evenly: there are no hot pages to send first. Requests are slower, with a tail.
name: big-heap-12
seed: 43
fleet:
  sites: [4, 4, 4]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 1200
    incompressible: 0.5
    cold_start_s: 8
    service_ms: 6
    service_p99_ms: 24
    lookups: 40
    writes: 4
    quota: 80
    start: {instances: 3, where: spread}
    traffic:
      rps: [[0, 300], [2, 300], [5, 8000], [12, 8000]]
      key_skew: 0
      site_skew: 0.5
deadline_ms: 250
score: [2, 12]
