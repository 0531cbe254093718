# Waves of load and a deploy every few seconds, for faults that an operator inflicts by hand.
name: power-16
seed: 13
fleet:
  sites: [4, 4, 4, 4]
  node_memory_mb: 4096
functions:
  - name: checkout
    heap_mb: 200
    service_ms: 3
    writes: 2
    quota: 28
    start: {instances: 4, where: spread}
    traffic:
      rps: [[0, 1000], [8, 1000], [10, 5000], [16, 5000], [17, 1000], [28, 1000], [30, 5000], [36, 5000], [37, 1000], [48, 1000], [50, 5000], [56, 5000], [57, 1000], [68, 1000], [70, 5000], [76, 5000], [77, 1000], [88, 1000], [90, 5000], [96, 5000], [97, 1000], [108, 1000], [110, 5000], [116, 5000], [117, 1000], [128, 1000], [130, 5000], [136, 5000], [137, 1000], [150, 1000]]
      key_skew: 1.1
      site_skew: 0.8
deadline_ms: 250
events:
  - {at_s: 2, do: publish, function: checkout}
  - {at_s: 8, do: publish, function: checkout}
  - {at_s: 14, do: publish, function: checkout}
  - {at_s: 20, do: publish, function: checkout}
  - {at_s: 26, do: publish, function: checkout}
  - {at_s: 32, do: publish, function: checkout}
  - {at_s: 38, do: publish, function: checkout}
  - {at_s: 44, do: publish, function: checkout}
  - {at_s: 50, do: publish, function: checkout}
  - {at_s: 56, do: publish, function: checkout}
  - {at_s: 62, do: publish, function: checkout}
  - {at_s: 68, do: publish, function: checkout}
  - {at_s: 74, do: publish, function: checkout}
  - {at_s: 80, do: publish, function: checkout}
  - {at_s: 86, do: publish, function: checkout}
  - {at_s: 92, do: publish, function: checkout}
  - {at_s: 98, do: publish, function: checkout}
  - {at_s: 104, do: publish, function: checkout}
  - {at_s: 110, do: publish, function: checkout}
  - {at_s: 116, do: publish, function: checkout}
  - {at_s: 122, do: publish, function: checkout}
  - {at_s: 128, do: publish, function: checkout}
  - {at_s: 5, do: scale, function: checkout, instances: 24}
  - {at_s: 35, do: scale, function: checkout, instances: 24}
  - {at_s: 65, do: scale, function: checkout, instances: 24}
  - {at_s: 95, do: scale, function: checkout, instances: 24}
  - {at_s: 125, do: scale, function: checkout, instances: 24}
