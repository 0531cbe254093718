# A request for the whole quota comes while a release crawls to the nodes, some of which have no image at all.
name: slow-release
seed: 1
fleet:
  sites: [4, 4, 4]
  instances_per_node: 8
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.9
    service_ms: 3
    quota: 40
    start: {instances: 6, where: spread}
    traffic:
      rps: [[0, 3000], [20, 3000]]
deadline_ms: 250
score: [1, 20]
events:
  - {at_s: 1, do: publish, function: checkout}
  - {at_s: 4, do: slow_link, target: all, mbit: 100, for_s: 40}
  - {at_s: 8, do: scale, function: checkout, instances: 40}
