# For 32 separate machines, with --standby on: a release under the load before an on-sale, which
# then refills every node's standby memory. Without its event it gives the latency to compare with.
name: release-32
seed: 2731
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
      rps: [[0, 1600], [65, 1600]]
      key_skew: 1.0
      site_skew: 0.7
deadline_ms: 250
score: [5, 65]
events:
  - {at_s: 5, do: publish, function: checkout}
