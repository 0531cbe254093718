cores: 2
speed: 0.96
idle_wake: 17µs
node_mbit: 2909
standing_queue: 14.077ms
tunnel_message: 122µs
tunnel_mb: 3.628ms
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
node_rtt: 910µs
site_rtts:
    - - 910µs
      - 29.46ms
    - - 29.46ms
      - 910µs
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 4, speed: 0.87, idle_wake: 6µs, node_mbit: 3199, standing_queue: 4.682ms, tunnel_message: 75µs, tunnel_mb: 4.058ms}
    s0-n1: {cores: 4, speed: 1.21, idle_wake: 5µs, node_mbit: 4349, standing_queue: 6.155ms, tunnel_message: 63µs, tunnel_mb: 2.8ms}
    s0-n2: {cores: 4, speed: 0.7, idle_wake: 20µs, node_mbit: 3325, standing_queue: 14.756ms, tunnel_message: 183µs, tunnel_mb: 4.907ms}
    s0-n3: {cores: 4, speed: 0.78, idle_wake: 26µs, node_mbit: 3849, standing_queue: 10.971ms, tunnel_message: 152µs, tunnel_mb: 3.523ms}
    s0-n4: {cores: 2, speed: 0.98, idle_wake: 19µs, node_mbit: 2875, standing_queue: 15.789ms, tunnel_message: 128µs, tunnel_mb: 3.082ms}
    s0-n5: {cores: 2, speed: 1.1, idle_wake: 22µs, node_mbit: 3089, standing_queue: 12.893ms, tunnel_message: 141µs, tunnel_mb: 3.041ms}
    s0-n6: {cores: 2, speed: 1.15, idle_wake: 14µs, node_mbit: 2670, standing_queue: 12.815ms, tunnel_message: 133µs, tunnel_mb: 3.299ms}
    s0-n7: {cores: 2, speed: 0.95, idle_wake: 116µs, node_mbit: 2954, standing_queue: 20.285ms, tunnel_message: 165µs, tunnel_mb: 3.64ms}
    s0-n8: {cores: 2, speed: 0.94, idle_wake: 15µs, node_mbit: 2850, standing_queue: 12.463ms, tunnel_message: 90µs, tunnel_mb: 3.964ms}
    s0-n9: {cores: 2, speed: 1.11, idle_wake: 19µs, node_mbit: 3666, standing_queue: 11.794ms, tunnel_message: 106µs, tunnel_mb: 2.303ms}
    s0-n10: {cores: 2, speed: 0.88, idle_wake: 16µs, node_mbit: 3114, standing_queue: 12.487ms, tunnel_message: 170µs, tunnel_mb: 2.943ms}
    s0-n11: {cores: 2, speed: 0.76, idle_wake: 12µs, node_mbit: 2244, standing_queue: 29.269ms, tunnel_message: 93µs, tunnel_mb: 5.211ms}
    s0-n12: {cores: 2, speed: 1.02, idle_wake: 28µs, node_mbit: 2301, standing_queue: 15.199ms, tunnel_message: 152µs, tunnel_mb: 4.008ms}
    s0-n13: {cores: 2, speed: 1.28, idle_wake: 19µs, node_mbit: 3362, standing_queue: 6.725ms, tunnel_message: 116µs, tunnel_mb: 2.606ms}
    s0-n14: {cores: 2, speed: 1.06, idle_wake: 11µs, node_mbit: 2977, standing_queue: 24.826ms, tunnel_message: 62µs, tunnel_mb: 3.492ms}
    s0-n15: {cores: 2, speed: 0.95, idle_wake: 21µs, node_mbit: 2348, standing_queue: 24.242ms, tunnel_message: 166µs, tunnel_mb: 4.428ms}
    s0-n16: {cores: 2, speed: 0.74, idle_wake: 37µs, node_mbit: 2623, standing_queue: 28.614ms, tunnel_message: 168µs, tunnel_mb: 3.882ms}
    s0-n17: {cores: 2, speed: 0.93, idle_wake: 13µs, node_mbit: 2731, standing_queue: 27.808ms, tunnel_message: 91µs, tunnel_mb: 4.674ms}
    s0-n18: {cores: 2, speed: 0.99, idle_wake: 20µs, node_mbit: 3334, standing_queue: 13.923ms, tunnel_message: 149µs, tunnel_mb: 2.938ms}
    s0-n19: {cores: 2, speed: 1.29, idle_wake: 8µs, node_mbit: 2803, standing_queue: 15.383ms, tunnel_message: 117µs, tunnel_mb: 2.811ms}
    s1-n0: {cores: 4, speed: 0.63, idle_wake: 6µs, node_mbit: 3485, standing_queue: 5.383ms, tunnel_message: 90µs, tunnel_mb: 3.872ms}
    s1-n1: {cores: 4, speed: 1.16, idle_wake: 2µs, node_mbit: 4625, standing_queue: 5.588ms, tunnel_message: 65µs, tunnel_mb: 3.107ms}
    s1-n2: {cores: 4, speed: 0.85, idle_wake: 22µs, node_mbit: 3622, standing_queue: 8.463ms, tunnel_message: 170µs, tunnel_mb: 3.674ms}
    s1-n3: {cores: 4, speed: 0.71, idle_wake: 25µs, node_mbit: 3561, standing_queue: 13.737ms, tunnel_message: 163µs, tunnel_mb: 3.77ms}
    s1-n4: {cores: 2, speed: 0.99, idle_wake: 14µs, node_mbit: 2697, standing_queue: 14.639ms, tunnel_message: 97µs, tunnel_mb: 4.924ms}
    s1-n5: {cores: 2, speed: 0.81, idle_wake: 34µs, node_mbit: 2214, standing_queue: 25.459ms, tunnel_message: 161µs, tunnel_mb: 4.035ms}
    s1-n6: {cores: 2, speed: 0.93, idle_wake: 14µs, node_mbit: 2355, standing_queue: 21.41ms, tunnel_message: 98µs, tunnel_mb: 4.441ms}
    s1-n7: {cores: 2, speed: 0.96, idle_wake: 15µs, node_mbit: 2591, standing_queue: 15.263ms, tunnel_message: 86µs, tunnel_mb: 4.054ms}
    s1-n8: {cores: 2, speed: 1.02, idle_wake: 9µs, node_mbit: 2698, standing_queue: 14.743ms, tunnel_message: 132µs, tunnel_mb: 3.178ms}
    s1-n9: {cores: 2, speed: 1.1, idle_wake: 23µs, node_mbit: 2568, standing_queue: 22.177ms, tunnel_message: 139µs, tunnel_mb: 3.556ms}
    s1-n10: {cores: 2, speed: 0.97, idle_wake: 9µs, node_mbit: 2614, standing_queue: 17.985ms, tunnel_message: 89µs, tunnel_mb: 4.098ms}
    s1-n11: {cores: 2, speed: 1.12, idle_wake: 13µs, node_mbit: 2838, standing_queue: 19.77ms, tunnel_message: 65µs, tunnel_mb: 3.664ms}
    s1-n12: {cores: 2, speed: 1.02, idle_wake: 8µs, node_mbit: 3016, standing_queue: 10.034ms, tunnel_message: 85µs, tunnel_mb: 3.905ms}
    s1-n13: {cores: 2, speed: 0.91, idle_wake: 13µs, node_mbit: 2777, standing_queue: 12.66ms, tunnel_message: 99µs, tunnel_mb: 4.3ms}
    s1-n14: {cores: 2, speed: 1.09, idle_wake: 17µs, node_mbit: 3202, standing_queue: 11.347ms, tunnel_message: 138µs, tunnel_mb: 2.771ms}
    s1-n15: {cores: 2, speed: 1.04, idle_wake: 10µs, node_mbit: 3300, standing_queue: 23.212ms, tunnel_message: 73µs, tunnel_mb: 3.472ms}
    s1-n16: {cores: 2, speed: 0.91, idle_wake: 18µs, node_mbit: 2968, standing_queue: 20.888ms, tunnel_message: 98µs, tunnel_mb: 4.005ms}
    s1-n17: {cores: 2, speed: 0.81, idle_wake: 23µs, node_mbit: 2789, standing_queue: 15.206ms, tunnel_message: 156µs, tunnel_mb: 3.619ms}
    s1-n18: {cores: 2, speed: 0.93, idle_wake: 51µs, node_mbit: 2859, standing_queue: 20.61ms, tunnel_message: 138µs, tunnel_mb: 3.376ms}
    s1-n19: {cores: 2, speed: 0.88, idle_wake: 25µs, node_mbit: 3618, standing_queue: 13.621ms, tunnel_message: 149µs, tunnel_mb: 2.865ms}
