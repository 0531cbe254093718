# For bench, with the prestarted policy: steady requests, and no copy or fork.
fleet: {sites: [4, 4, 4, 4]}
functions:
  - name: checkout
    heap_mb: 100
    service_ms: 3
    writes: 2
    quota: 96
    start: {instances: 2, where: publishers}
    traffic: {rps: [[0, 8000], [5, 8000]]}
score: [1, 5]
