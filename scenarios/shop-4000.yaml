# shop-800's functions on 4,000 nodes, to 5,000,000 calls/s, and only through the ramp. It shows what planning costs. For the simulator.
name: shop-4000
seed: 65
fleet:
  sites: {count: 200, nodes: 20}
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 24
  node_memory_mb: 12288
  standby_mb: 2560
  disk_cache_mb: 4096
functions:
  - {name: checkout, runtime: java, priority: 10, heap_mb: 600, incompressible: 0.4, service_ms: 3, writes: 2, quota: 6055,
     concurrency: 8, payment_ms: 40, calls: [pricing, seats, fraud], start: {instances: 170, where: spread},
     traffic: {rps: [[0, 12000], [1, 12000], [4, 300000], [6, 300000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1]}}
  - {name: pricing, runtime: node, priority: 10, heap_mb: 500, incompressible: 0.4, service_ms: 4, writes: 2, quota: 4620,
     calls: [rates], start: {instances: 130, where: spread}}
  - {name: seats, runtime: java, priority: 10, heap_mb: 400, incompressible: 0.4, service_ms: 8, writes: 2, quota: 5220,
     start: {instances: 150, where: spread}}
  - {name: fraud, runtime: node, priority: 10, heap_mb: 250, incompressible: 0.4, service_ms: 15, writes: 2, quota: 9420,
     start: {instances: 265, where: spread}}
  - {name: rates, runtime: wasm, priority: 10, heap_mb: 100, incompressible: 0.4, service_ms: 2, writes: 2, quota: 1620,
     start: {instances: 50, where: spread}}
  - {name: queue, runtime: wasm, priority: 5, heap_mb: 120, incompressible: 0.4, service_ms: 2, writes: 2, quota: 8100,
     start: {instances: 230, where: spread},
     traffic: {rps: [[0, 60000], [1.5, 60000], [4.5, 1500000], [6, 1500000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.5]}}
  - {name: seatmap, runtime: wasm, priority: 5, heap_mb: 900, incompressible: 0.4, service_ms: 12, writes: 2, quota: 12700,
     start: {instances: 360, where: spread},
     traffic: {rps: [[0, 20000], [1.8, 20000], [4.8, 500000], [6, 500000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.8]}}
  - {name: browse, runtime: node, priority: 0, heap_mb: 300, incompressible: 0.4, service_ms: 25, writes: 2, quota: 25700,
     start: {instances: 720, where: spread},
     traffic: {rps: [[0, 20000], [1.1, 20000], [4.1, 500000], [6, 500000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.1]}}
  - {name: search, runtime: java, priority: 0, heap_mb: 2000, incompressible: 0.4, service_ms: 20, writes: 2, quota: 10350,
     start: {instances: 290, where: spread},
     traffic: {rps: [[0, 10000], [1.4, 10000], [4.4, 250000], [6, 250000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.4]}}
  - {name: login, runtime: java, priority: 5, heap_mb: 300, incompressible: 0.4, service_ms: 6, writes: 2, quota: 3350,
     start: {instances: 95, where: spread},
     traffic: {rps: [[0, 10000], [1.7, 10000], [4.7, 250000], [6, 250000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.7]}}
  - {name: basket, runtime: node, priority: 5, heap_mb: 200, incompressible: 0.4, service_ms: 4, writes: 2, quota: 2350,
     start: {instances: 70, where: spread},
     traffic: {rps: [[0, 10000], [1, 10000], [4, 250000], [6, 250000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1]}}
  - {name: offers, runtime: node, priority: 0, heap_mb: 500, incompressible: 0.4, service_ms: 6, writes: 2, quota: 3350,
     start: {instances: 95, where: spread},
     traffic: {rps: [[0, 10000], [1.3, 10000], [4.3, 250000], [6, 250000]], key_skew: 1.1, site_skew: 0.8, hot_set_moves_at_s: [1.3]}}
  - {name: account, runtime: node, priority: 5, heap_mb: 350, incompressible: 0.4, service_ms: 5, writes: 2, quota: 8000,
     start: {instances: 125, where: spread}, traffic: {rps: [[0, 12500], [6, 12500]], key_skew: 1.1, site_skew: 0.8}}
  - {name: refunds, runtime: wasm, priority: 5, heap_mb: 700, incompressible: 0.4, service_ms: 5, writes: 2, quota: 8000,
     start: {instances: 125, where: spread}, traffic: {rps: [[0, 12500], [6, 12500]], key_skew: 1.1, site_skew: 0.8}}
  - {name: reports, runtime: java, priority: 5, heap_mb: 500, incompressible: 0.4, service_ms: 5, writes: 2, quota: 8000,
     start: {instances: 125, where: spread}, traffic: {rps: [[0, 12500], [6, 12500]], key_skew: 1.1, site_skew: 0.8}}
  - {name: help, runtime: wasm, priority: 5, heap_mb: 600, incompressible: 0.4, service_ms: 5, writes: 2, quota: 8000,
     start: {instances: 125, where: spread}, traffic: {rps: [[0, 12500], [6, 12500]], key_skew: 1.1, site_skew: 0.8}}
deadline_ms: 250
score: [1, 6]
events: []
