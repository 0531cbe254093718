# For 32 separate machines: onsale-32, while heat goes stale and link slots are taken as in slots-24.
name: stale-32
seed: 5521
fleet:
  sites: [8, 8, 8, 8]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [15, 55]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.6
    cold_start_s: 4
    service_ms: 3
    lookups: 24
    writes: 2
    quota: 160
    start: {instances: 7, where: spread}
    traffic:
      rps: [[0, 1600], [2.4, 1600], [3.4, 15000], [5.4, 36000], [12.4, 34000]]
      key_skew: 1.0
      site_skew: 0.7
      hot_set_moves_at_s: [2.4]
deadline_ms: 250
score: [2.4, 12.4]
events:
  - {at_s: 2.2, do: stale_heat, target: all, for_s: 5}
  - {at_s: 2.3, do: fill_slots, target: publisher, count: 2, for_s: 5}
  - {at_s: 2.5, do: fill_slots, target: any-node, count: 8, for_s: 4}
