cores: 2
speed: 1.13
idle_wake: 11µs
node_mbit: 3297
peer_mbit: 1801
standing_queue: 7.628ms
tunnel_message: 69µs
tunnel_mb: 3.391ms
shared_cores: false
fleet_run: true
crowded_wake: 1.2ms
wake_share: 0.5
background_cores: 0.11
gateway_cpu: 140µs
forward_cpu: 150µs
instance_cpu: 360µs
generator_cpu: 62µs
first_run_cpu: 1.1ms
hand_over: 226µs
request_bytes: 300
reply_bytes: 900
fork: 4ms
waiting: 2
spawn: 7ms
fork_cpu: 8ms
exit: 3ms
private_mb: 42
overhead_mb: 42
code_mb: 22
heap_packed: 0.58
rest_packed: 0.36
send_mb: 1.2ms
receive_mb: 650µs
unpack_mb: 160µs
fill_mb: 416.666µs
fetch_threads: 8
hot_chunks: 60
fault: 260µs
handshake_cpu: 500µs
initial_window: 14480
max_window: 1.28e+08
note_bytes: 600
note_cpu: 30µs
site_mbit: 0
node_rtt: 973µs
site_rtts:
    - - 973µs
      - 30.086ms
    - - 30.086ms
      - 973µs
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 4, speed: 1.2, idle_wake: 4µs, node_mbit: 5342, peer_mbit: 2179, standing_queue: 1.805ms, tunnel_message: 64µs, tunnel_mb: 2.68ms}
    s0-n1: {cores: 4, speed: 1.27, idle_wake: 2µs, node_mbit: 4891, peer_mbit: 2053, standing_queue: 1.897ms, tunnel_message: 66µs, tunnel_mb: 2.519ms}
    s0-n2: {cores: 4, speed: 1.32, idle_wake: 4µs, node_mbit: 5930, peer_mbit: 1573, standing_queue: 4.26ms, tunnel_message: 44µs, tunnel_mb: 2.433ms}
    s0-n3: {cores: 4, speed: 0.76, idle_wake: 9µs, node_mbit: 3485, peer_mbit: 1383, standing_queue: 13.477ms, tunnel_message: 82µs, tunnel_mb: 4.618ms}
    s0-n4: {cores: 2, speed: 0.9, idle_wake: 15µs, node_mbit: 2979, peer_mbit: 2309, standing_queue: 9.526ms, tunnel_message: 77µs, tunnel_mb: 3.595ms}
    s0-n5: {cores: 2, speed: 1.15, idle_wake: 7µs, node_mbit: 3013, peer_mbit: 2176, standing_queue: 6.21ms, tunnel_message: 68µs, tunnel_mb: 3.597ms}
    s0-n6: {cores: 2, speed: 1.3, idle_wake: 8µs, node_mbit: 3974, peer_mbit: 1825, standing_queue: 9.871ms, tunnel_message: 53µs, tunnel_mb: 2.905ms}
    s0-n7: {cores: 2, speed: 0.96, idle_wake: 21µs, node_mbit: 2413, peer_mbit: 1460, standing_queue: 11.902ms, tunnel_message: 82µs, tunnel_mb: 4.344ms}
    s0-n8: {cores: 2, speed: 0.67, idle_wake: 31µs, node_mbit: 2297, peer_mbit: 2113, standing_queue: 9.604ms, tunnel_message: 93µs, tunnel_mb: 4.524ms}
    s0-n9: {cores: 2, speed: 1.02, idle_wake: 9µs, node_mbit: 2607, peer_mbit: 1801, standing_queue: 8.585ms, tunnel_message: 75µs, tunnel_mb: 3.974ms}
    s0-n10: {cores: 2, speed: 1.13, idle_wake: 11µs, node_mbit: 2887, peer_mbit: 1896, standing_queue: 7.39ms, tunnel_message: 71µs, tunnel_mb: 3.523ms}
    s0-n11: {cores: 2, speed: 1.19, idle_wake: 9µs, node_mbit: 3295, peer_mbit: 2467, standing_queue: 7.995ms, tunnel_message: 73µs, tunnel_mb: 2.963ms}
    s0-n12: {cores: 2, speed: 0.99, idle_wake: 11µs, node_mbit: 2933, peer_mbit: 2166, standing_queue: 9.993ms, tunnel_message: 69µs, tunnel_mb: 3.742ms}
    s0-n13: {cores: 2, speed: 0.94, idle_wake: 12µs, node_mbit: 2380, peer_mbit: 1401, standing_queue: 10.31ms, tunnel_message: 111µs, tunnel_mb: 4.03ms}
    s0-n14: {cores: 2, speed: 0.99, idle_wake: 13µs, node_mbit: 2507, peer_mbit: 1386, standing_queue: 6.398ms, tunnel_message: 107µs, tunnel_mb: 4.069ms}
    s0-n15: {cores: 2, speed: 1.37, idle_wake: 7µs, node_mbit: 3325, peer_mbit: 1409, standing_queue: 13.154ms, tunnel_message: 65µs, tunnel_mb: 3.31ms}
    s0-n16: {cores: 2, speed: 1.09, idle_wake: 8µs, node_mbit: 3341, peer_mbit: 2248, standing_queue: 7.704ms, tunnel_message: 79µs, tunnel_mb: 3.467ms}
    s0-n17: {cores: 2, speed: 1.33, idle_wake: 12µs, node_mbit: 3624, peer_mbit: 1527, standing_queue: 7.409ms, tunnel_message: 67µs, tunnel_mb: 2.931ms}
    s0-n18: {cores: 2, speed: 1.24, idle_wake: 11µs, node_mbit: 3350, peer_mbit: 1549, standing_queue: 7.68ms, tunnel_message: 53µs, tunnel_mb: 3.47ms}
    s0-n19: {cores: 2, speed: 1.21, idle_wake: 10µs, node_mbit: 3974, peer_mbit: 1434, standing_queue: 6.331ms, tunnel_message: 57µs, tunnel_mb: 2.953ms}
    s1-n0: {cores: 4, speed: 1.23, idle_wake: 4µs, node_mbit: 5733, peer_mbit: 1452, standing_queue: 3.517ms, tunnel_message: 67µs, tunnel_mb: 2.547ms}
    s1-n1: {cores: 4, speed: 1.17, idle_wake: 1µs, node_mbit: 2988, peer_mbit: 1805, standing_queue: 3.482ms, tunnel_message: 70µs, tunnel_mb: 5.175ms}
    s1-n2: {cores: 4, speed: 1.31, idle_wake: 1µs, node_mbit: 4544, peer_mbit: 2678, standing_queue: 2.802ms, tunnel_message: 68µs, tunnel_mb: 2.525ms}
    s1-n3: {cores: 4, speed: 1.15, idle_wake: 1µs, node_mbit: 4795, peer_mbit: 1701, standing_queue: 5.264ms, tunnel_message: 73µs, tunnel_mb: 2.411ms}
    s1-n4: {cores: 2, speed: 1.09, idle_wake: 11µs, node_mbit: 3232, peer_mbit: 2690, standing_queue: 5.478ms, tunnel_message: 67µs, tunnel_mb: 3.393ms}
    s1-n5: {cores: 2, speed: 1.28, idle_wake: 19µs, node_mbit: 3420, peer_mbit: 2259, standing_queue: 8.846ms, tunnel_message: 45µs, tunnel_mb: 3.064ms}
    s1-n6: {cores: 2, speed: 1.11, idle_wake: 11µs, node_mbit: 2765, peer_mbit: 2556, standing_queue: 7.412ms, tunnel_message: 86µs, tunnel_mb: 3.546ms}
    s1-n7: {cores: 2, speed: 1.14, idle_wake: 12µs, node_mbit: 3377, peer_mbit: 1843, standing_queue: 11.352ms, tunnel_message: 66µs, tunnel_mb: 2.845ms}
    s1-n8: {cores: 2, speed: 0.9, idle_wake: 20µs, node_mbit: 2709, peer_mbit: 2671, standing_queue: 9.719ms, tunnel_message: 90µs, tunnel_mb: 3.808ms}
    s1-n9: {cores: 2, speed: 0.75, idle_wake: 12µs, node_mbit: 3728, peer_mbit: 1504, standing_queue: 9.401ms, tunnel_message: 70µs, tunnel_mb: 2.908ms}
    s1-n10: {cores: 2, speed: 1.24, idle_wake: 8µs, node_mbit: 3571, peer_mbit: 1489, standing_queue: 6.482ms, tunnel_message: 50µs, tunnel_mb: 2.897ms}
    s1-n11: {cores: 2, speed: 1.15, idle_wake: 11µs, node_mbit: 3529, peer_mbit: 1930, standing_queue: 4.567ms, tunnel_message: 56µs, tunnel_mb: 3.015ms}
    s1-n12: {cores: 2, speed: 1.05, idle_wake: 13µs, node_mbit: 3297, peer_mbit: 1918, standing_queue: 7.336ms, tunnel_message: 67µs, tunnel_mb: 2.777ms}
    s1-n13: {cores: 2, speed: 0.82, idle_wake: 9µs, node_mbit: 3139, peer_mbit: 1385, standing_queue: 7.394ms, tunnel_message: 60µs, tunnel_mb: 3.198ms}
    s1-n14: {cores: 2, speed: 1.18, idle_wake: 11µs, node_mbit: 3103, peer_mbit: 995, standing_queue: 7.816ms, tunnel_message: 76µs, tunnel_mb: 3.838ms}
    s1-n15: {cores: 2, speed: 1.19, idle_wake: 6µs, node_mbit: 3850, peer_mbit: 1957, standing_queue: 8.615ms, tunnel_message: 76µs, tunnel_mb: 3.198ms}
    s1-n16: {cores: 2, speed: 1.13, idle_wake: 13µs, node_mbit: 3475, peer_mbit: 1752, standing_queue: 9.489ms, tunnel_message: 66µs, tunnel_mb: 3.391ms}
    s1-n17: {cores: 2, speed: 1.08, idle_wake: 17µs, node_mbit: 2089, peer_mbit: 1783, standing_queue: 9.393ms, tunnel_message: 98µs, tunnel_mb: 4.761ms}
    s1-n18: {cores: 2, speed: 0.99, idle_wake: 12µs, node_mbit: 2975, peer_mbit: 473, standing_queue: 7.628ms, tunnel_message: 69µs, tunnel_mb: 4.13ms}
    s1-n19: {cores: 2, speed: 1.04, idle_wake: 12µs, node_mbit: 2457, peer_mbit: 1139, standing_queue: 6.488ms, tunnel_message: 73µs, tunnel_mb: 4.594ms}
