# One checkout in each runtime, all calling the payment provider.
name: payments
seed: 5
fleet: {sites: [2, 1], site_rtt_ms: [4, 10]}
functions:
  - {name: go, runtime: wasm, heap_mb: 16, service_ms: 2, payment_ms: 20, quota: 4, traffic: {rps: [[0, 40], [3, 40]]}}
  - {name: node, runtime: node, concurrency: 8, heap_mb: 16, service_ms: 2, payment_ms: 40, quota: 2, traffic: {rps: [[0, 80], [3, 80]]}}
  - {name: java, runtime: java, concurrency: 8, heap_mb: 16, service_ms: 2, payment_ms: 40, quota: 2, traffic: {rps: [[0, 80], [3, 80]]}}
  - {name: free, runtime: wasm, heap_mb: 16, service_ms: 2, quota: 2, traffic: {rps: [[0, 20], [3, 20]]}}
deadline_ms: 2000
