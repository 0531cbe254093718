# One checkout in each runtime. Each gets two partial changes of its data, warmed before the run.
name: reprice
seed: 5
fleet: {sites: [2, 1], site_rtt_ms: [4, 10]}
functions:
  - {name: go, runtime: wasm, heap_mb: 16, service_ms: 2, quota: 6, start: {instances: 3}, traffic: {rps: [[0, 40], [25, 40]]}}
  - {name: node, runtime: node, heap_mb: 16, service_ms: 2, quota: 6, start: {instances: 3}, traffic: {rps: [[0, 40], [25, 40]]}}
  - {name: java, runtime: java, heap_mb: 16, service_ms: 2, quota: 6, start: {instances: 3}, traffic: {rps: [[0, 40], [25, 40]]}}
deadline_ms: 2000
events:
  - {at_s: 1, do: publish, function: go, changed: 0.3, warmed: true}
  - {at_s: 1, do: publish, function: node, changed: 0.3, warmed: true}
  - {at_s: 1, do: publish, function: java, changed: 0.3, warmed: true}
  - {at_s: 8, do: publish, function: go, changed: 0.1, warmed: true}
  - {at_s: 8, do: publish, function: node, changed: 0.1, warmed: true}
  - {at_s: 8, do: publish, function: java, changed: 0.1, warmed: true}
