# Demand triples in half a second and stays there. The holders have room for it, so every copy is wasted.
name: false-alarm-40
seed: 62
fleet:
  sites: [20, 20]
  instances_per_node: 8
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.6
    service_ms: 3
    quota: 300
    start: {instances: 8, where: spread}
    traffic:
      rps: [[0, 2000], [2, 2000], [2.5, 6000], [8, 6000]]
deadline_ms: 250
score: [2, 8]
