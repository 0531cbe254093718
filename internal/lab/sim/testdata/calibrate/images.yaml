# For bench: fourteen copies of an image and 96 forks, with next to no requests.
fleet: {sites: [4, 4, 4, 4]}
functions:
  - name: checkout
    heap_mb: 600
    incompressible: 0.9
    service_ms: 3
    quota: 96
    start: {instances: 2, where: publishers}
    traffic: {rps: [[0, 50], [5, 50]]}
score: [1, 5]
events:
  - {at_s: 1, do: scale, function: checkout, instances: 96}
