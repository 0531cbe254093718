# A burst into many small sites, where the tree between sites decides. For the simulator.
name: many-sites-160
seed: 54
fleet:
  sites: {count: 40, nodes: 4}
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.9
    service_ms: 3
    writes: 2
    quota: 800
    start: {instances: 2, where: publishers}
    traffic:
      rps: [[0, 300], [1, 300], [1.01, 150000], [5, 150000]]
      key_skew: 1.1
      site_skew: 0.3
deadline_ms: 250
score: [1, 5]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 600}
