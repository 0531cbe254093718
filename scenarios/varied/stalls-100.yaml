# Slow links, and nodes that stall for 0.1 to 0.6 s while the image travels, as they do when short of CPU. Nothing dies.
name: stalls-100
seed: 32
fleet:
  sites: {count: 5, nodes: 20}
  site_link_mbit: 10000
  node_link_mbit: 1000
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
    service_ms: 3
    lookups: 20
    writes: 2
    quota: 500
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 300], [1, 300], [1.01, 30000], [11, 30000]]
      key_skew: 1.1
      site_skew: 0.3
      hot_set_moves_at_s: [1]
deadline_ms: 250
score: [1, 11]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 377}
  - {at_s: 1.1, do: pause, target: any-node, count: 3, for_s: 0.17}
  - {at_s: 1.3, do: pause, target: any-node, count: 3, for_s: 0.52}
  - {at_s: 1.5, do: pause, target: any-node, count: 3, for_s: 0.48}
  - {at_s: 1.7, do: pause, target: any-node, count: 3, for_s: 0.23}
  - {at_s: 1.9, do: pause, target: any-node, count: 3, for_s: 0.35}
  - {at_s: 2.1, do: pause, target: any-node, count: 3, for_s: 0.32}
  - {at_s: 2.3, do: pause, target: any-node, count: 3, for_s: 0.43}
  - {at_s: 2.5, do: pause, target: any-node, count: 3, for_s: 0.49}
  - {at_s: 2.7, do: pause, target: any-node, count: 3, for_s: 0.15}
  - {at_s: 2.9, do: pause, target: any-node, count: 3, for_s: 0.11}
  - {at_s: 3.1, do: pause, target: any-node, count: 3, for_s: 0.52}
  - {at_s: 3.3, do: pause, target: any-node, count: 3, for_s: 0.32}
  - {at_s: 3.5, do: pause, target: any-node, count: 3, for_s: 0.48}
  - {at_s: 3.7, do: pause, target: any-node, count: 3, for_s: 0.10}
  - {at_s: 3.9, do: pause, target: any-node, count: 3, for_s: 0.32}
  - {at_s: 4.1, do: pause, target: any-node, count: 3, for_s: 0.46}
  - {at_s: 4.3, do: pause, target: any-node, count: 3, for_s: 0.21}
  - {at_s: 4.5, do: pause, target: any-node, count: 3, for_s: 0.57}
  - {at_s: 4.7, do: pause, target: any-node, count: 3, for_s: 0.55}
  - {at_s: 4.9, do: pause, target: any-node, count: 3, for_s: 0.12}
  - {at_s: 5.1, do: pause, target: any-node, count: 3, for_s: 0.11}
  - {at_s: 5.3, do: pause, target: any-node, count: 3, for_s: 0.37}
  - {at_s: 5.5, do: pause, target: any-node, count: 3, for_s: 0.57}
  - {at_s: 5.7, do: pause, target: any-node, count: 3, for_s: 0.29}
  - {at_s: 5.9, do: pause, target: any-node, count: 3, for_s: 0.21}
  - {at_s: 6.1, do: pause, target: any-node, count: 3, for_s: 0.31}
  - {at_s: 6.3, do: pause, target: any-node, count: 3, for_s: 0.11}
  - {at_s: 6.5, do: pause, target: any-node, count: 3, for_s: 0.21}
  - {at_s: 6.7, do: pause, target: any-node, count: 3, for_s: 0.32}
  - {at_s: 6.9, do: pause, target: any-node, count: 3, for_s: 0.35}
