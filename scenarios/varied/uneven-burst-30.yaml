# A scale request on a fleet with slow links. The fast nodes have room for all of it.
name: uneven-burst-30
seed: 63
fleet:
  sites: [14, 10, 6]
  node_link_mbit: 5000
  slow_nodes: {count: 10, link_mbit: 600}
  instances_per_node: 4
functions:
  - name: checkout
    heap_mb: 300
    incompressible: 0.9
    service_ms: 6
    quota: 64
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 100], [1, 100], [1.01, 6500], [9, 6500]]
deadline_ms: 250
score: [1, 9]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 52}
