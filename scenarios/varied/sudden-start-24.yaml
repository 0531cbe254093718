# A steady load begins after a silence, and lasts. The holders have room for it.
name: sudden-start-24
seed: 64
fleet:
  sites: [12, 12]
  instances_per_node: 8
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.6
    service_ms: 3
    quota: 160
    start: {instances: 10, where: spread}
    traffic:
      rps: [[0, 0], [2, 0], [2.01, 9000], [18, 9000]]
deadline_ms: 250
score: [2, 18]
