# 1.2 times the 2,000 requests a second that the quota can serve. A site of two nodes has half of the buyers,
# and one node restarts. A loss of 22.5% means that timely answers were 93% of what the quota could give.
name: full-quota-1.2x
seed: 1
fleet:
  sites: [2, 3, 5, 2]
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 60]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 6
functions:
  - name: checkout
    heap_mb: 100
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 20
    service_p99_ms: 45
    lookups: 20
    quota: 40
    start: {instances: 12, where: spread}
    traffic:
      rps: [[0, 300], [1, 300], [3, 2400], [35, 2400]]
      key_skew: 1.1
      site_skew: 1.1
deadline_ms: 250
score: [5, 35]
events:
  - {at_s: 15, do: kill, target: any-node, for_s: 2, disk: kept}
