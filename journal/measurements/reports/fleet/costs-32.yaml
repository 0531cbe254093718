cores: 4
speed: 0.69
idle_wake: 10µs
node_mbit: 3559
peer_mbit: 2384
standing_queue: 6.742ms
tunnel_message: 92µs
tunnel_mb: 3.724ms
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
node_rtt: 1.25ms
site_rtts:
    - - 1.25ms
      - 14.085ms
      - 34.062ms
      - 54.338ms
    - - 14.085ms
      - 1.25ms
      - 24.11ms
      - 44.912ms
    - - 34.062ms
      - 24.11ms
      - 1.25ms
      - 29.319ms
    - - 54.338ms
      - 44.912ms
      - 29.319ms
      - 1.25ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 4, speed: 0.92, idle_wake: 1µs, node_mbit: 4137, peer_mbit: 3270, standing_queue: 5.661ms, tunnel_message: 76µs, tunnel_mb: 3.207ms}
    s0-n1: {cores: 4, speed: 0.65, idle_wake: 19µs, node_mbit: 3423, peer_mbit: 2361, standing_queue: 6.103ms, tunnel_message: 93µs, tunnel_mb: 4.044ms}
    s0-n2: {cores: 4, speed: 0.69, idle_wake: 9µs, node_mbit: 3559, peer_mbit: 1778, standing_queue: 5.785ms, tunnel_message: 98µs, tunnel_mb: 3.684ms}
    s0-n3: {cores: 4, speed: 0.64, idle_wake: 6µs, node_mbit: 3752, peer_mbit: 1540, standing_queue: 5.117ms, tunnel_message: 68µs, tunnel_mb: 3.616ms}
    s0-n4: {cores: 4, speed: 1.16, idle_wake: 2µs, node_mbit: 4672, peer_mbit: 2665, standing_queue: 6.809ms, tunnel_message: 53µs, tunnel_mb: 2.85ms}
    s0-n5: {cores: 4, speed: 0.68, idle_wake: 2µs, node_mbit: 2715, peer_mbit: 2552, standing_queue: 9.453ms, tunnel_message: 94µs, tunnel_mb: 4.851ms}
    s0-n6: {cores: 4, speed: 0.63, idle_wake: 21µs, node_mbit: 3514, peer_mbit: 2717, standing_queue: 8.19ms, tunnel_message: 104µs, tunnel_mb: 3.955ms}
    s0-n7: {cores: 4, speed: 0.64, idle_wake: 13µs, node_mbit: 3097, peer_mbit: 1783, standing_queue: 6.892ms, tunnel_message: 96µs, tunnel_mb: 3.633ms}
    s1-n0: {cores: 4, speed: 0.68, idle_wake: 13µs, node_mbit: 3360, peer_mbit: 1527, standing_queue: 5.441ms, tunnel_message: 80µs, tunnel_mb: 4.02ms}
    s1-n1: {cores: 4, speed: 0.64, idle_wake: 15µs, node_mbit: 3805, peer_mbit: 1773, standing_queue: 9.503ms, tunnel_message: 66µs, tunnel_mb: 3.293ms}
    s1-n2: {cores: 4, speed: 0.77, idle_wake: 10µs, node_mbit: 3250, peer_mbit: 1692, standing_queue: 7.441ms, tunnel_message: 65µs, tunnel_mb: 4.187ms}
    s1-n3: {cores: 4, speed: 0.95, idle_wake: 9µs, node_mbit: 4153, peer_mbit: 4351, standing_queue: 4.718ms, tunnel_message: 95µs, tunnel_mb: 3.401ms}
    s1-n4: {cores: 4, speed: 0.94, idle_wake: 1µs, node_mbit: 4231, peer_mbit: 3125, standing_queue: 6.003ms, tunnel_message: 73µs, tunnel_mb: 3.431ms}
    s1-n5: {cores: 4, speed: 0.66, idle_wake: 11µs, node_mbit: 3527, peer_mbit: 3158, standing_queue: 6.721ms, tunnel_message: 92µs, tunnel_mb: 4.048ms}
    s1-n6: {cores: 4, speed: 0.69, idle_wake: 1µs, node_mbit: 3816, peer_mbit: 2993, standing_queue: 6.274ms, tunnel_message: 64µs, tunnel_mb: 3.7ms}
    s1-n7: {cores: 4, speed: 0.69, idle_wake: 17µs, node_mbit: 3648, peer_mbit: 2922, standing_queue: 7.139ms, tunnel_message: 82µs, tunnel_mb: 3.897ms}
    s2-n0: {cores: 4, speed: 0.89, idle_wake: 12µs, node_mbit: 3019, peer_mbit: 2384, standing_queue: 6.742ms, tunnel_message: 119µs, tunnel_mb: 4.462ms}
    s2-n1: {cores: 4, speed: 0.69, idle_wake: 17µs, node_mbit: 4008, peer_mbit: 2792, standing_queue: 7.303ms, tunnel_message: 95µs, tunnel_mb: 3.695ms}
    s2-n2: {cores: 4, speed: 0.62, idle_wake: 10µs, node_mbit: 2546, peer_mbit: 1428, standing_queue: 8.016ms, tunnel_message: 364µs, tunnel_mb: 6.287ms}
    s2-n3: {cores: 4, speed: 0.9, idle_wake: 9µs, node_mbit: 3152, peer_mbit: 1538, standing_queue: 3.144ms, tunnel_message: 80µs, tunnel_mb: 3.736ms}
    s2-n4: {cores: 4, speed: 0.72, idle_wake: 17µs, node_mbit: 3420, peer_mbit: 2814, standing_queue: 5.914ms, tunnel_message: 95µs, tunnel_mb: 3.903ms}
    s2-n5: {cores: 4, speed: 0.69, idle_wake: 6µs, node_mbit: 3951, peer_mbit: 3434, standing_queue: 3.722ms, tunnel_message: 88µs, tunnel_mb: 3.48ms}
    s2-n6: {cores: 4, speed: 0.99, idle_wake: 3µs, node_mbit: 4138, peer_mbit: 3197, standing_queue: 3.502ms, tunnel_message: 78µs, tunnel_mb: 3.371ms}
    s2-n7: {cores: 4, speed: 0.69, idle_wake: 5µs, node_mbit: 3631, peer_mbit: 2436, standing_queue: 9.386ms, tunnel_message: 98µs, tunnel_mb: 3.724ms}
    s3-n0: {cores: 4, speed: 0.68, idle_wake: 12µs, node_mbit: 3816, peer_mbit: 2131, standing_queue: 7.868ms, tunnel_message: 111µs, tunnel_mb: 3.739ms}
    s3-n1: {cores: 4, speed: 0.58, idle_wake: 10µs, node_mbit: 2565, peer_mbit: 1575, standing_queue: 7.717ms, tunnel_message: 284µs, tunnel_mb: 6.071ms}
    s3-n2: {cores: 4, speed: 1.04, idle_wake: 6µs, node_mbit: 4137, peer_mbit: 1957, standing_queue: 10.713ms, tunnel_message: 87µs, tunnel_mb: 3.242ms}
    s3-n3: {cores: 4, speed: 0.66, idle_wake: 11µs, node_mbit: 2879, peer_mbit: 1750, standing_queue: 14.214ms, tunnel_message: 82µs, tunnel_mb: 3.557ms}
    s3-n4: {cores: 4, speed: 0.71, idle_wake: 10µs, node_mbit: 2596, peer_mbit: 2634, standing_queue: 5.789ms, tunnel_message: 118µs, tunnel_mb: 5.548ms}
    s3-n5: {cores: 4, speed: 0.67, idle_wake: 18µs, node_mbit: 3824, peer_mbit: 3231, standing_queue: 4.69ms, tunnel_message: 101µs, tunnel_mb: 3.738ms}
    s3-n6: {cores: 4, speed: 0.65, idle_wake: 8µs, node_mbit: 3855, peer_mbit: 862, standing_queue: 8.878ms, tunnel_message: 85µs, tunnel_mb: 3.72ms}
    s3-n7: {cores: 4, speed: 0.63, idle_wake: 9µs, node_mbit: 2686, peer_mbit: 874, standing_queue: 7.618ms, tunnel_message: 221µs, tunnel_mb: 6.009ms}
