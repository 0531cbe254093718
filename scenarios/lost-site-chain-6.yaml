# A chain of three functions, with the quotas and the room that operations.md advises, loses its busiest site.
# It is scored from 10 s after that. Run with --standby on.
name: lost-site-chain-6
seed: 1
fleet:
  sites: [2, 2, 2]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 40]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 9
functions:
  - {name: checkout, heap_mb: 20, service_ms: 140, quota: 34, calls: [pricing, seats], start: {instances: 2, where: spread},
     traffic: {rps: [[0, 5], [5, 60], [35, 60]], key_skew: 1.1, site_skew: 0.8}}
  - {name: pricing, heap_mb: 20, service_ms: 80, quota: 10, start: {instances: 2, where: spread}}
  - {name: seats, heap_mb: 20, service_ms: 80, quota: 10, start: {instances: 2, where: spread}}
deadline_ms: 1000
score: [25, 35]
events:
  - {at_s: 15, do: kill, target: busiest-site}
