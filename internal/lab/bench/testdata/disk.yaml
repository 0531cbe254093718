# A publisher comes back with a spoilt disk; the test says how.
name: disk
seed: 5
fleet:
  sites: [2, 2]
  site_link_mbit: 1000
  node_link_mbit: 1000
  site_rtt_ms: [4, 10]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 4
functions:
  - name: checkout
    heap_mb: 16
    incompressible: 0.9
    cold_start_s: 1
    service_ms: 20
    lookups: 20
    quota: 8
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 50], [3, 50]]
deadline_ms: 250
events:
  - {at_s: 0.5, do: kill, target: publisher, for_s: 0.5}
