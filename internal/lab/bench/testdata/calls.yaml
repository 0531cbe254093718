# Each runtime calls and is called. A callee pays, another has buyers of its own, and a third gets new prices.
name: calls
seed: 5
fleet: {sites: [2, 1], site_rtt_ms: [4, 10]}
functions:
  - {name: go, runtime: wasm, priority: 10, concurrency: 8, heap_mb: 16, service_ms: 2, calls: [java, rates], quota: 3,
     traffic: {rps: [[0, 20], [5, 20]]}}
  - {name: java, runtime: java, concurrency: 8, heap_mb: 16, service_ms: 2, payment_ms: 10, calls: [node], quota: 2}
  - {name: node, runtime: node, concurrency: 8, heap_mb: 17, service_ms: 2, calls: [rates], quota: 2, traffic: {rps: [[0, 20], [5, 20]]}}
  - {name: rates, runtime: wasm, heap_mb: 18, service_ms: 2, quota: 6}
deadline_ms: 2000
events:
  - {at_s: 0.5, do: publish, function: rates, changed: 0.5, warmed: true}
