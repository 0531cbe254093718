# shop-16 at half its rates, with the same quotas and images. See journal/measurements/shop-on-one-machine.md. Run with --standby on.
name: shop-half-16
seed: 61
fleet:
  sites: [4, 4, 4, 4]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 16
  node_memory_mb: 5120
  standby_mb: 1536
functions:
  - {name: checkout, runtime: java, priority: 10, heap_mb: 600, incompressible: 0.4, service_ms: 3, writes: 2, quota: 20,
     concurrency: 8, payment_ms: 40, calls: [pricing, seats, fraud], start: {instances: 2, where: spread},
     traffic: {rps: [[0, 19], [8, 19], [11, 480], [24, 480]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [8]}}
  - {name: pricing, runtime: node, priority: 10, heap_mb: 500, incompressible: 0.4, service_ms: 4, writes: 2, quota: 15,
     calls: [rates], start: {instances: 2, where: spread}}
  - {name: seats, runtime: java, priority: 10, heap_mb: 400, incompressible: 0.4, service_ms: 8, writes: 2, quota: 17,
     start: {instances: 2, where: spread}}
  - {name: fraud, runtime: node, priority: 10, heap_mb: 250, incompressible: 0.4, service_ms: 15, writes: 2, quota: 31,
     start: {instances: 2, where: spread}}
  - {name: rates, runtime: wasm, priority: 10, heap_mb: 100, incompressible: 0.4, service_ms: 2, writes: 2, quota: 8,
     start: {instances: 2, where: spread}}
  - {name: queue, runtime: wasm, priority: 5, heap_mb: 120, incompressible: 0.4, service_ms: 2, writes: 2, quota: 26,
     start: {instances: 2, where: spread},
     traffic: {rps: [[0, 96], [8.5, 96], [11.5, 2400], [24, 2400]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [8.5]}}
  - {name: seatmap, runtime: wasm, priority: 5, heap_mb: 900, incompressible: 0.4, service_ms: 12, writes: 2, quota: 41,
     start: {instances: 2, where: spread},
     traffic: {rps: [[0, 32], [8.8, 32], [11.8, 800], [24, 800]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [8.8]}}
  - {name: browse, runtime: node, priority: 0, heap_mb: 300, incompressible: 0.4, service_ms: 25, writes: 2, quota: 83,
     start: {instances: 3, where: spread},
     traffic: {rps: [[0, 32], [8.1, 32], [11.1, 800], [24, 800]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [8.1]}}
  - {name: account, runtime: node, priority: 5, heap_mb: 350, incompressible: 0.4, service_ms: 5, writes: 2, quota: 26,
     start: {instances: 2, where: spread}, traffic: {rps: [[0, 20], [24, 20]], key_skew: 1.1, site_skew: 0.8}}
  - {name: refunds, runtime: wasm, priority: 5, heap_mb: 700, incompressible: 0.4, service_ms: 5, writes: 2, quota: 26,
     start: {instances: 2, where: spread}, traffic: {rps: [[0, 20], [24, 20]], key_skew: 1.1, site_skew: 0.8}}
  - {name: reports, runtime: java, priority: 5, heap_mb: 500, incompressible: 0.4, service_ms: 5, writes: 2, quota: 26,
     start: {instances: 2, where: spread}, traffic: {rps: [[0, 20], [24, 20]], key_skew: 1.1, site_skew: 0.8}}
  - {name: help, runtime: wasm, priority: 5, heap_mb: 600, incompressible: 0.4, service_ms: 5, writes: 2, quota: 26,
     start: {instances: 2, where: spread}, traffic: {rps: [[0, 20], [24, 20]], key_skew: 1.1, site_skew: 0.8}}
deadline_ms: 250
score: [8, 18]
events: []
