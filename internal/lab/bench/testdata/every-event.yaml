# Every kind of event and of target, under a light load.
name: every-event
seed: 5
fleet:
  sites: [3, 3]
  site_link_mbit: 1000
  node_link_mbit: 1000
  site_rtt_ms: [4, 10]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 4
functions:
  - name: checkout
    heap_mb: 16
    incompressible: 0.9
    cold_start_s: 1
    service_ms: 20
    lookups: 20
    quota: 16
    start: {instances: 2, where: spread}
    traffic:
      rps: [[0, 100], [16, 100]]
deadline_ms: 250
events:
  - {at_s: 0.5, do: kill, target: leader, for_s: 1, disk: empty}
  - {at_s: 0.6, do: stale_heat, target: all, for_s: 2}
  - {at_s: 0.7, do: fill_slots, target: any-node, count: 2, for_s: 2}
  - {at_s: 1, do: scale, function: checkout, instances: 8}
  - {at_s: 2, do: slow_link, target: busiest-site, mbit: 50, for_s: 1}
  - {at_s: 4, do: kill, target: any-instance}
  - {at_s: 4.1, do: pause, target: any-instance, for_s: 1}
  - {at_s: 5, do: publish, function: checkout}
  - {at_s: 7, do: pause, target: planner, for_s: 1}
  - {at_s: 9, do: partition, target: any-site, for_s: 1}
  - {at_s: 10.5, do: partition, target: any-node, one_way: true, for_s: 0.5}
  - {at_s: 12, do: kill, target: busiest-parent, for_s: 0.5, disk: kept}
