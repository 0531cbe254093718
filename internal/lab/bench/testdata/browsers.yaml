# Browsers call one function and a plain client another, while a node is starved.
name: browsers
seed: 5
fleet: {sites: [2]}
functions:
  - {name: checkout, heap_mb: 8, service_ms: 2, compute_ms: 1, quota: 2, traffic: {rps: [[0, 40], [3, 40]], buyers: {requests: 3, think_s: 0.5}}}
  - {name: plain, heap_mb: 8, service_ms: 2, quota: 2, traffic: {rps: [[0, 20], [3, 20]]}}
deadline_ms: 5000
events:
  - {at_s: 1, do: starve, target: any-node, cores: 0.5, for_s: 1}
