# A spike into a fleet where another function already fills half the nodes' room and memory. Where a fork goes matters.
name: crowded-24
seed: 55
fleet:
  sites: [12, 12]
  node_memory_mb: 1600
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.6
    service_ms: 3
    writes: 2
    quota: 96
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 400], [3, 400], [3.5, 12000], [8, 12000]]
      key_skew: 1.1
      site_skew: 0.5
  - name: catalogue
    heap_mb: 900
    incompressible: 0.9
    service_ms: 20
    quota: 80
    start: {instances: 12, where: spread}
    traffic:
      rps: [[0, 2400], [8, 2400]]
deadline_ms: 250
score: [3, 8]
