cores: 2
speed: 0.92
idle_wake: 18µs
node_mbit: 2917
peer_mbit: 1876
standing_queue: 8.786ms
tunnel_message: 80µs
tunnel_mb: 3.528ms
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
node_rtt: 912µs
site_rtts:
    - - 912µs
      - 30.527ms
    - - 30.527ms
      - 912µs
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 4, speed: 0.8, idle_wake: 11µs, node_mbit: 3879, peer_mbit: 3305, standing_queue: 4.894ms, tunnel_message: 77µs, tunnel_mb: 3.181ms}
    s0-n1: {cores: 4, speed: 0.66, idle_wake: 18µs, node_mbit: 3872, peer_mbit: 3097, standing_queue: 3.456ms, tunnel_message: 81µs, tunnel_mb: 3.567ms}
    s0-n2: {cores: 4, speed: 1.19, idle_wake: 5µs, node_mbit: 5500, peer_mbit: 4607, standing_queue: 1.349ms, tunnel_message: 43µs, tunnel_mb: 2.309ms}
    s0-n3: {cores: 4, speed: 1.28, idle_wake: 7µs, node_mbit: 5676, peer_mbit: 1669, standing_queue: 4.931ms, tunnel_message: 40µs, tunnel_mb: 2.56ms}
    s0-n4: {cores: 2, speed: 0.86, idle_wake: 18µs, node_mbit: 2305, peer_mbit: 1742, standing_queue: 15.421ms, tunnel_message: 99µs, tunnel_mb: 4.316ms}
    s0-n5: {cores: 2, speed: 0.87, idle_wake: 24µs, node_mbit: 2456, peer_mbit: 1529, standing_queue: 14.534ms, tunnel_message: 102µs, tunnel_mb: 4.131ms}
    s0-n6: {cores: 2, speed: 0.91, idle_wake: 20µs, node_mbit: 2788, peer_mbit: 2642, standing_queue: 5.968ms, tunnel_message: 98µs, tunnel_mb: 3.584ms}
    s0-n7: {cores: 2, speed: 1.13, idle_wake: 12µs, node_mbit: 3286, peer_mbit: 1603, standing_queue: 12.296ms, tunnel_message: 60µs, tunnel_mb: 2.788ms}
    s0-n8: {cores: 2, speed: 0.82, idle_wake: 19µs, node_mbit: 2102, peer_mbit: 1576, standing_queue: 10.018ms, tunnel_message: 88µs, tunnel_mb: 4.504ms}
    s0-n9: {cores: 2, speed: 0.97, idle_wake: 1µs, node_mbit: 2997, peer_mbit: 2111, standing_queue: 7.924ms, tunnel_message: 92µs, tunnel_mb: 3.359ms}
    s0-n10: {cores: 2, speed: 0.75, idle_wake: 19µs, node_mbit: 2604, peer_mbit: 1685, standing_queue: 12ms, tunnel_message: 115µs, tunnel_mb: 4.033ms}
    s0-n11: {cores: 2, speed: 0.77, idle_wake: 19µs, node_mbit: 2443, peer_mbit: 1876, standing_queue: 10.148ms, tunnel_message: 105µs, tunnel_mb: 3.643ms}
    s0-n12: {cores: 2, speed: 1.09, idle_wake: 18µs, node_mbit: 2629, peer_mbit: 1613, standing_queue: 8.731ms, tunnel_message: 65µs, tunnel_mb: 3.85ms}
    s0-n13: {cores: 2, speed: 1.03, idle_wake: 12µs, node_mbit: 2935, peer_mbit: 2451, standing_queue: 14.087ms, tunnel_message: 101µs, tunnel_mb: 3.369ms}
    s0-n14: {cores: 2, speed: 1.06, idle_wake: 30µs, node_mbit: 2798, peer_mbit: 1798, standing_queue: 10.796ms, tunnel_message: 133µs, tunnel_mb: 3.379ms}
    s0-n15: {cores: 2, speed: 0.92, idle_wake: 22µs, node_mbit: 2954, peer_mbit: 1378, standing_queue: 11.345ms, tunnel_message: 68µs, tunnel_mb: 3.837ms}
    s0-n16: {cores: 2, speed: 0.72, idle_wake: 22µs, node_mbit: 2575, peer_mbit: 1521, standing_queue: 12.634ms, tunnel_message: 104µs, tunnel_mb: 4.043ms}
    s0-n17: {cores: 2, speed: 0.75, idle_wake: 22µs, node_mbit: 2475, peer_mbit: 2176, standing_queue: 9.85ms, tunnel_message: 100µs, tunnel_mb: 4.458ms}
    s0-n18: {cores: 2, speed: 1.39, idle_wake: 11µs, node_mbit: 4779, peer_mbit: 2496, standing_queue: 8.563ms, tunnel_message: 49µs, tunnel_mb: 2.282ms}
    s0-n19: {cores: 2, speed: 0.77, idle_wake: 24µs, node_mbit: 2447, peer_mbit: 825, standing_queue: 4.506ms, tunnel_message: 96µs, tunnel_mb: 4.512ms}
    s1-n0: {cores: 4, speed: 0.68, idle_wake: 19µs, node_mbit: 3497, peer_mbit: 2899, standing_queue: 5.897ms, tunnel_message: 76µs, tunnel_mb: 3.778ms}
    s1-n1: {cores: 4, speed: 0.75, idle_wake: 4µs, node_mbit: 4090, peer_mbit: 2963, standing_queue: 3.934ms, tunnel_message: 93µs, tunnel_mb: 3.485ms}
    s1-n2: {cores: 4, speed: 0.97, idle_wake: 3µs, node_mbit: 3888, peer_mbit: 1794, standing_queue: 2.557ms, tunnel_message: 74µs, tunnel_mb: 3.867ms}
    s1-n3: {cores: 4, speed: 1.16, idle_wake: 7µs, node_mbit: 4457, peer_mbit: 2345, standing_queue: 4.621ms, tunnel_message: 66µs, tunnel_mb: 2.638ms}
    s1-n4: {cores: 2, speed: 1.18, idle_wake: 22µs, node_mbit: 3236, peer_mbit: 2208, standing_queue: 4.744ms, tunnel_message: 74µs, tunnel_mb: 2.997ms}
    s1-n5: {cores: 2, speed: 1.27, idle_wake: 21µs, node_mbit: 3548, peer_mbit: 3157, standing_queue: 4.089ms, tunnel_message: 59µs, tunnel_mb: 2.7ms}
    s1-n6: {cores: 2, speed: 1.24, idle_wake: 10µs, node_mbit: 3723, peer_mbit: 2467, standing_queue: 7.893ms, tunnel_message: 42µs, tunnel_mb: 2.853ms}
    s1-n7: {cores: 2, speed: 1, idle_wake: 20µs, node_mbit: 2779, peer_mbit: 1936, standing_queue: 9.486ms, tunnel_message: 77µs, tunnel_mb: 3.516ms}
    s1-n8: {cores: 2, speed: 1.03, idle_wake: 12µs, node_mbit: 3154, peer_mbit: 2132, standing_queue: 10.488ms, tunnel_message: 69µs, tunnel_mb: 2.893ms}
    s1-n9: {cores: 2, speed: 0.69, idle_wake: 20µs, node_mbit: 2192, peer_mbit: 1487, standing_queue: 11.383ms, tunnel_message: 110µs, tunnel_mb: 4.42ms}
    s1-n10: {cores: 2, speed: 0.79, idle_wake: 20µs, node_mbit: 2170, peer_mbit: 1741, standing_queue: 9.129ms, tunnel_message: 114µs, tunnel_mb: 4.095ms}
    s1-n11: {cores: 2, speed: 0.84, idle_wake: 19µs, node_mbit: 2590, peer_mbit: 2097, standing_queue: 6.627ms, tunnel_message: 91µs, tunnel_mb: 3.771ms}
    s1-n12: {cores: 2, speed: 0.86, idle_wake: 13µs, node_mbit: 2425, peer_mbit: 1456, standing_queue: 8.878ms, tunnel_message: 84µs, tunnel_mb: 4.468ms}
    s1-n13: {cores: 2, speed: 1.16, idle_wake: 8µs, node_mbit: 3443, peer_mbit: 2714, standing_queue: 8.698ms, tunnel_message: 59µs, tunnel_mb: 2.773ms}
    s1-n14: {cores: 2, speed: 0.97, idle_wake: 24µs, node_mbit: 2723, peer_mbit: 1340, standing_queue: 16.667ms, tunnel_message: 78µs, tunnel_mb: 3.504ms}
    s1-n15: {cores: 2, speed: 0.72, idle_wake: 26µs, node_mbit: 1556, peer_mbit: 876, standing_queue: 10.79ms, tunnel_message: 131µs, tunnel_mb: 6.031ms}
    s1-n16: {cores: 2, speed: 1.03, idle_wake: 11µs, node_mbit: 3746, peer_mbit: 2785, standing_queue: 11.988ms, tunnel_message: 80µs, tunnel_mb: 3.125ms}
    s1-n17: {cores: 2, speed: 1.17, idle_wake: 17µs, node_mbit: 3122, peer_mbit: 1699, standing_queue: 9.904ms, tunnel_message: 68µs, tunnel_mb: 3.528ms}
    s1-n18: {cores: 2, speed: 1.07, idle_wake: 17µs, node_mbit: 2413, peer_mbit: 1623, standing_queue: 8.786ms, tunnel_message: 72µs, tunnel_mb: 3.874ms}
    s1-n19: {cores: 2, speed: 0.82, idle_wake: 21µs, node_mbit: 2917, peer_mbit: 2234, standing_queue: 7.182ms, tunnel_message: 82µs, tunnel_mb: 3.447ms}
