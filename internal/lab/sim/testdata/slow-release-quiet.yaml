# slow-release with more sites and so few buyers that some sites never get the old image.
name: slow-release-quiet
seed: 1
fleet:
  sites: [4, 4, 4, 4, 4, 4]
  instances_per_node: 8
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.9
    service_ms: 3
    quota: 32
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 3], [20, 3]]
deadline_ms: 250
score: [1, 20]
events:
  - {at_s: 1, do: publish, function: checkout}
  - {at_s: 4, do: slow_link, target: all, mbit: 100, for_s: 40}
  - {at_s: 8, do: scale, function: checkout, instances: 16}
