# A scale-out that fills one site, over links so slow that lazy forks overlap.
name: bugs
seed: 5
fleet:
  sites: [5]
  site_link_mbit: 200
  node_link_mbit: 200
  site_rtt_ms: [4, 10]
  node_rtt_ms: 0.2
  link_slots: 1
  instances_per_node: 2
functions:
  - name: checkout
    heap_mb: 16
    incompressible: 0.9
    cold_start_s: 1
    service_ms: 20
    lookups: 20
    quota: 10
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 50], [3, 50]]
deadline_ms: 250
events:
  - {at_s: 0.5, do: scale, function: checkout, instances: 10}
