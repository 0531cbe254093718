# A spike that needs more instances than the two starting nodes have room for.
name: spike
seed: 5
fleet:
  sites: [2, 2]
  site_link_mbit: 1000
  node_link_mbit: 1000
  site_rtt_ms: [4, 10]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 3
functions:
  - name: checkout
    heap_mb: 16
    incompressible: 0.9
    cold_start_s: 1
    service_ms: 20
    lookups: 20
    quota: 12
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 30], [0.5, 30], [1, 350], [4, 350]]
deadline_ms: 250
