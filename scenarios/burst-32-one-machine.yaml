# The hot parent on twice the nodes. Requests take twice as long, so one machine can offer a load that needs them all.
name: burst-32-one-machine
seed: 16
fleet:
  sites: [8, 8, 8, 8]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 8
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.9
    cold_start_s: 4
    service_ms: 6
    lookups: 20
    writes: 2
    quota: 192
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 300], [1, 300], [1.01, 16000], [11, 16000]]
      key_skew: 1.1
      site_skew: 0.3
      hot_set_moves_at_s: [1]
deadline_ms: 250
score: [1, 11]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 128}
