cores: 4
speed: 1.07
idle_wake: 9µs
node_mbit: 3881
standing_queue: 7.527ms
tunnel_message: 68µs
tunnel_mb: 3.345ms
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
node_rtt: 1.007ms
site_rtts:
    - - 1.007ms
      - 19.321ms
      - 39.465ms
      - 59.407ms
      - 29.145ms
    - - 19.321ms
      - 1.007ms
      - 29.343ms
      - 49.486ms
      - 39.5ms
    - - 39.465ms
      - 29.343ms
      - 1.007ms
      - 9.387ms
      - 29.401ms
    - - 59.407ms
      - 49.486ms
      - 9.387ms
      - 1.007ms
      - 39.339ms
    - - 29.145ms
      - 39.5ms
      - 29.401ms
      - 39.339ms
      - 1.007ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 6, speed: 0.96, idle_wake: 11µs, node_mbit: 3200, standing_queue: 13.785ms, tunnel_message: 61µs, tunnel_mb: 4.025ms}
    s0-n1: {cores: 6, speed: 0.99, idle_wake: 7µs, node_mbit: 3252, standing_queue: 15.841ms, tunnel_message: 66µs, tunnel_mb: 4.109ms}
    s0-n2: {cores: 6, speed: 0.73, idle_wake: 10µs, node_mbit: 2352, standing_queue: 11.318ms, tunnel_message: 135µs, tunnel_mb: 4.805ms}
    s0-n3: {cores: 6, speed: 1.15, idle_wake: 11µs, node_mbit: 3429, standing_queue: 10.574ms, tunnel_message: 81µs, tunnel_mb: 3.43ms}
    s0-n4: {cores: 6, speed: 1.13, idle_wake: 9µs, node_mbit: 3568, standing_queue: 6.288ms, tunnel_message: 77µs, tunnel_mb: 3.762ms}
    s0-n5: {cores: 6, speed: 1.29, idle_wake: 13µs, node_mbit: 3911, standing_queue: 13.527ms, tunnel_message: 50µs, tunnel_mb: 4.144ms}
    s0-n6: {cores: 6, speed: 1.03, idle_wake: 4µs, node_mbit: 3468, standing_queue: 10.088ms, tunnel_message: 91µs, tunnel_mb: 3.913ms}
    s0-n7: {cores: 6, speed: 0.98, idle_wake: 11µs, node_mbit: 3267, standing_queue: 11.505ms, tunnel_message: 81µs, tunnel_mb: 3.744ms}
    s0-n8: {cores: 6, speed: 1.25, idle_wake: 9µs, node_mbit: 3410, standing_queue: 12.139ms, tunnel_message: 43µs, tunnel_mb: 4.084ms}
    s0-n9: {cores: 6, speed: 1.12, idle_wake: 28µs, node_mbit: 3807, standing_queue: 11.333ms, tunnel_message: 102µs, tunnel_mb: 2.691ms}
    s0-n10: {cores: 6, speed: 1.31, idle_wake: 11µs, node_mbit: 3017, standing_queue: 8.918ms, tunnel_message: 65µs, tunnel_mb: 4.653ms}
    s0-n11: {cores: 6, speed: 0.49, idle_wake: 8µs, node_mbit: 2896, standing_queue: 12.253ms, tunnel_message: 85µs, tunnel_mb: 4.516ms}
    s0-n12: {cores: 6, speed: 0.83, idle_wake: 23µs, node_mbit: 2461, standing_queue: 10.327ms, tunnel_message: 117µs, tunnel_mb: 5.934ms}
    s0-n13: {cores: 6, speed: 0.72, idle_wake: 11µs, node_mbit: 3294, standing_queue: 9.229ms, tunnel_message: 96µs, tunnel_mb: 4.317ms}
    s0-n14: {cores: 6, speed: 1.13, idle_wake: 11µs, node_mbit: 2952, standing_queue: 8.159ms, tunnel_message: 70µs, tunnel_mb: 4.154ms}
    s0-n15: {cores: 6, speed: 1.16, idle_wake: 11µs, node_mbit: 3010, standing_queue: 7.282ms, tunnel_message: 66µs, tunnel_mb: 4.092ms}
    s0-n16: {cores: 6, speed: 1.1, idle_wake: 9µs, node_mbit: 2813, standing_queue: 10.708ms, tunnel_message: 59µs, tunnel_mb: 4.316ms}
    s0-n17: {cores: 6, speed: 1.25, idle_wake: 4µs, node_mbit: 2760, standing_queue: 7.527ms, tunnel_message: 53µs, tunnel_mb: 4.492ms}
    s0-n18: {cores: 6, speed: 1.22, idle_wake: 1µs, node_mbit: 3033, standing_queue: 7.882ms, tunnel_message: 43µs, tunnel_mb: 4.144ms}
    s0-n19: {cores: 6, speed: 1.3, idle_wake: 9µs, node_mbit: 3139, standing_queue: 15.247ms, tunnel_message: 51µs, tunnel_mb: 4.638ms}
    s1-n0: {cores: 4, speed: 1.04, idle_wake: 7µs, node_mbit: 3485, standing_queue: 6.527ms, tunnel_message: 82µs, tunnel_mb: 3.631ms}
    s1-n1: {cores: 4, speed: 1.14, idle_wake: 8µs, node_mbit: 4591, standing_queue: 5.893ms, tunnel_message: 72µs, tunnel_mb: 2.911ms}
    s1-n2: {cores: 4, speed: 1.08, idle_wake: 13µs, node_mbit: 3769, standing_queue: 12.719ms, tunnel_message: 55µs, tunnel_mb: 3.377ms}
    s1-n3: {cores: 4, speed: 0.99, idle_wake: 11µs, node_mbit: 3786, standing_queue: 13.308ms, tunnel_message: 83µs, tunnel_mb: 3.424ms}
    s1-n4: {cores: 4, speed: 0.92, idle_wake: 12µs, node_mbit: 3604, standing_queue: 13.435ms, tunnel_message: 94µs, tunnel_mb: 3.409ms}
    s1-n5: {cores: 4, speed: 0.47, idle_wake: 9µs, node_mbit: 3403, standing_queue: 8.745ms, tunnel_message: 92µs, tunnel_mb: 3.741ms}
    s1-n6: {cores: 4, speed: 1.03, idle_wake: 8µs, node_mbit: 3885, standing_queue: 5.132ms, tunnel_message: 83µs, tunnel_mb: 3.77ms}
    s1-n7: {cores: 4, speed: 1.17, idle_wake: 10µs, node_mbit: 4470, standing_queue: 5.443ms, tunnel_message: 71µs, tunnel_mb: 2.893ms}
    s1-n8: {cores: 4, speed: 1.12, idle_wake: 7µs, node_mbit: 3846, standing_queue: 6.093ms, tunnel_message: 54µs, tunnel_mb: 3.216ms}
    s1-n9: {cores: 4, speed: 1.1, idle_wake: 12µs, node_mbit: 4170, standing_queue: 6.952ms, tunnel_message: 65µs, tunnel_mb: 3.179ms}
    s1-n10: {cores: 4, speed: 1.15, idle_wake: 9µs, node_mbit: 4218, standing_queue: 4.69ms, tunnel_message: 59µs, tunnel_mb: 3.308ms}
    s1-n11: {cores: 4, speed: 0.75, idle_wake: 7µs, node_mbit: 3541, standing_queue: 5.515ms, tunnel_message: 67µs, tunnel_mb: 3.359ms}
    s1-n12: {cores: 4, speed: 0.69, idle_wake: 4µs, node_mbit: 4286, standing_queue: 6.574ms, tunnel_message: 56µs, tunnel_mb: 2.885ms}
    s1-n13: {cores: 4, speed: 0.41, idle_wake: 5µs, node_mbit: 3193, standing_queue: 8.962ms, tunnel_message: 65µs, tunnel_mb: 3.761ms}
    s1-n14: {cores: 4, speed: 0.98, idle_wake: 5µs, node_mbit: 3288, standing_queue: 8.168ms, tunnel_message: 97µs, tunnel_mb: 3.679ms}
    s1-n15: {cores: 4, speed: 1, idle_wake: 4µs, node_mbit: 3362, standing_queue: 10.436ms, tunnel_message: 62µs, tunnel_mb: 3.182ms}
    s1-n16: {cores: 4, speed: 1, idle_wake: 15µs, node_mbit: 3493, standing_queue: 7.356ms, tunnel_message: 72µs, tunnel_mb: 3.47ms}
    s1-n17: {cores: 4, speed: 0.76, idle_wake: 12µs, node_mbit: 3714, standing_queue: 15.631ms, tunnel_message: 85µs, tunnel_mb: 3.448ms}
    s1-n18: {cores: 4, speed: 0.94, idle_wake: 12µs, node_mbit: 3101, standing_queue: 10.321ms, tunnel_message: 84µs, tunnel_mb: 3.414ms}
    s1-n19: {cores: 4, speed: 1.02, idle_wake: 9µs, node_mbit: 4144, standing_queue: 9.68ms, tunnel_message: 77µs, tunnel_mb: 3.108ms}
    s2-n0: {cores: 4, speed: 0.51, idle_wake: 20µs, node_mbit: 2962, standing_queue: 11.838ms, tunnel_message: 75µs, tunnel_mb: 4.032ms}
    s2-n1: {cores: 4, speed: 1.02, idle_wake: 14µs, node_mbit: 4421, standing_queue: 7.131ms, tunnel_message: 57µs, tunnel_mb: 3.068ms}
    s2-n2: {cores: 4, speed: 1.07, idle_wake: 5µs, node_mbit: 4857, standing_queue: 6.642ms, tunnel_message: 59µs, tunnel_mb: 2.912ms}
    s2-n3: {cores: 4, speed: 1.28, idle_wake: 9µs, node_mbit: 3716, standing_queue: 4.523ms, tunnel_message: 79µs, tunnel_mb: 3.422ms}
    s2-n4: {cores: 4, speed: 1.16, idle_wake: 14µs, node_mbit: 3858, standing_queue: 3.745ms, tunnel_message: 70µs, tunnel_mb: 3.582ms}
    s2-n5: {cores: 4, speed: 1.19, idle_wake: 4µs, node_mbit: 4420, standing_queue: 4.462ms, tunnel_message: 58µs, tunnel_mb: 2.775ms}
    s2-n6: {cores: 4, speed: 1.03, idle_wake: 11µs, node_mbit: 4202, standing_queue: 5.821ms, tunnel_message: 85µs, tunnel_mb: 3.345ms}
    s2-n7: {cores: 4, speed: 0.88, idle_wake: 12µs, node_mbit: 4094, standing_queue: 5.304ms, tunnel_message: 58µs, tunnel_mb: 3.178ms}
    s2-n8: {cores: 4, speed: 1.38, idle_wake: 12µs, node_mbit: 5255, standing_queue: 3.712ms, tunnel_message: 48µs, tunnel_mb: 2.056ms}
    s2-n9: {cores: 4, speed: 1.22, idle_wake: 5µs, node_mbit: 5403, standing_queue: 3.361ms, tunnel_message: 44µs, tunnel_mb: 2.417ms}
    s2-n10: {cores: 4, speed: 1.19, idle_wake: 6µs, node_mbit: 4251, standing_queue: 5.578ms, tunnel_message: 50µs, tunnel_mb: 3.173ms}
    s2-n11: {cores: 4, speed: 1.17, idle_wake: 7µs, node_mbit: 3789, standing_queue: 11.04ms, tunnel_message: 54µs, tunnel_mb: 3.388ms}
    s2-n12: {cores: 4, speed: 0.88, idle_wake: 3µs, node_mbit: 2919, standing_queue: 12.084ms, tunnel_message: 84µs, tunnel_mb: 2.814ms}
    s2-n13: {cores: 4, speed: 1.01, idle_wake: 10µs, node_mbit: 3335, standing_queue: 7.041ms, tunnel_message: 83µs, tunnel_mb: 3.979ms}
    s2-n14: {cores: 4, speed: 1.33, idle_wake: 9µs, node_mbit: 4101, standing_queue: 10.757ms, tunnel_message: 46µs, tunnel_mb: 2.877ms}
    s2-n15: {cores: 4, speed: 0.45, idle_wake: 6µs, node_mbit: 3137, standing_queue: 9.296ms, tunnel_message: 118µs, tunnel_mb: 4.007ms}
    s2-n16: {cores: 4, speed: 1.08, idle_wake: 11µs, node_mbit: 3385, standing_queue: 11.155ms, tunnel_message: 64µs, tunnel_mb: 3.578ms}
    s2-n17: {cores: 4, speed: 0.71, idle_wake: 12µs, node_mbit: 3985, standing_queue: 11.313ms, tunnel_message: 88µs, tunnel_mb: 3.501ms}
    s2-n18: {cores: 4, speed: 0.74, idle_wake: 267µs, node_mbit: 2268, standing_queue: 10.262ms, tunnel_message: 410µs, tunnel_mb: 7.225ms}
    s2-n19: {cores: 4, speed: 1.04, idle_wake: 6µs, node_mbit: 4796, standing_queue: 11.442ms, tunnel_message: 75µs, tunnel_mb: 2.999ms}
    s3-n0: {cores: 4, speed: 0.46, idle_wake: 3µs, node_mbit: 3334, standing_queue: 11.728ms, tunnel_message: 108µs, tunnel_mb: 3.866ms}
    s3-n1: {cores: 4, speed: 1.06, idle_wake: 12µs, node_mbit: 4620, standing_queue: 9.056ms, tunnel_message: 67µs, tunnel_mb: 2.707ms}
    s3-n2: {cores: 4, speed: 1.18, idle_wake: 3µs, node_mbit: 5572, standing_queue: 4.598ms, tunnel_message: 52µs, tunnel_mb: 2.359ms}
    s3-n3: {cores: 4, speed: 1.08, idle_wake: 17µs, node_mbit: 3881, standing_queue: 5.095ms, tunnel_message: 61µs, tunnel_mb: 3.842ms}
    s3-n4: {cores: 4, speed: 0.88, idle_wake: 15µs, node_mbit: 3888, standing_queue: 6.606ms, tunnel_message: 97µs, tunnel_mb: 3.946ms}
    s3-n5: {cores: 4, speed: 1.01, idle_wake: 7µs, node_mbit: 4458, standing_queue: 6.561ms, tunnel_message: 70µs, tunnel_mb: 3.118ms}
    s3-n6: {cores: 4, speed: 0.96, idle_wake: 5µs, node_mbit: 3579, standing_queue: 15.404ms, tunnel_message: 85µs, tunnel_mb: 4.087ms}
    s3-n7: {cores: 4, speed: 0.97, idle_wake: 13µs, node_mbit: 3957, standing_queue: 14.097ms, tunnel_message: 59µs, tunnel_mb: 3.347ms}
    s3-n8: {cores: 4, speed: 1.16, idle_wake: 10µs, node_mbit: 6145, standing_queue: 4.722ms, tunnel_message: 43µs, tunnel_mb: 2.155ms}
    s3-n9: {cores: 4, speed: 1.22, idle_wake: 10µs, node_mbit: 5359, standing_queue: 6.458ms, tunnel_message: 58µs, tunnel_mb: 2.212ms}
    s3-n10: {cores: 4, speed: 0.52, idle_wake: 7µs, node_mbit: 4429, standing_queue: 6.452ms, tunnel_message: 68µs, tunnel_mb: 2.794ms}
    s3-n11: {cores: 4, speed: 1.06, idle_wake: 7µs, node_mbit: 3787, standing_queue: 12.333ms, tunnel_message: 80µs, tunnel_mb: 3.505ms}
    s3-n12: {cores: 4, speed: 0.48, idle_wake: 19µs, node_mbit: 2607, standing_queue: 5.911ms, tunnel_message: 72µs, tunnel_mb: 5.2ms}
    s3-n13: {cores: 4, speed: 1.25, idle_wake: 11µs, node_mbit: 5162, standing_queue: 4.655ms, tunnel_message: 51µs, tunnel_mb: 2.827ms}
    s3-n14: {cores: 4, speed: 1.16, idle_wake: 11µs, node_mbit: 4366, standing_queue: 2.397ms, tunnel_message: 57µs, tunnel_mb: 2.67ms}
    s3-n15: {cores: 4, speed: 1.02, idle_wake: 12µs, node_mbit: 3952, standing_queue: 8.529ms, tunnel_message: 69µs, tunnel_mb: 3.313ms}
    s3-n16: {cores: 4, speed: 1.2, idle_wake: 6µs, node_mbit: 5118, standing_queue: 6.311ms, tunnel_message: 50µs, tunnel_mb: 2.534ms}
    s3-n17: {cores: 4, speed: 1.04, idle_wake: 10µs, node_mbit: 3385, standing_queue: 4.581ms, tunnel_message: 105µs, tunnel_mb: 3.383ms}
    s3-n18: {cores: 4, speed: 1.23, idle_wake: 14µs, node_mbit: 4634, standing_queue: 4.933ms, tunnel_message: 47µs, tunnel_mb: 2.548ms}
    s3-n19: {cores: 4, speed: 1.16, idle_wake: 8µs, node_mbit: 5283, standing_queue: 9.026ms, tunnel_message: 81µs, tunnel_mb: 2.638ms}
    s4-n0: {cores: 4, speed: 1.36, idle_wake: 10µs, node_mbit: 5999, standing_queue: 7.484ms, tunnel_message: 38µs, tunnel_mb: 2.352ms}
    s4-n1: {cores: 4, speed: 1.14, idle_wake: 14µs, node_mbit: 4456, standing_queue: 6.575ms, tunnel_message: 72µs, tunnel_mb: 2.958ms}
    s4-n2: {cores: 4, speed: 1.05, idle_wake: 10µs, node_mbit: 3987, standing_queue: 8.05ms, tunnel_message: 78µs, tunnel_mb: 3.331ms}
    s4-n3: {cores: 4, speed: 1.34, idle_wake: 8µs, node_mbit: 5299, standing_queue: 7.896ms, tunnel_message: 50µs, tunnel_mb: 2.511ms}
    s4-n4: {cores: 4, speed: 1.04, idle_wake: 11µs, node_mbit: 4050, standing_queue: 9.664ms, tunnel_message: 69µs, tunnel_mb: 3.075ms}
    s4-n5: {cores: 4, speed: 1.12, idle_wake: 9µs, node_mbit: 4178, standing_queue: 7.282ms, tunnel_message: 69µs, tunnel_mb: 3.06ms}
    s4-n6: {cores: 4, speed: 1.15, idle_wake: 6µs, node_mbit: 4775, standing_queue: 4.924ms, tunnel_message: 68µs, tunnel_mb: 2.785ms}
    s4-n7: {cores: 4, speed: 1.13, idle_wake: 6µs, node_mbit: 4452, standing_queue: 5.703ms, tunnel_message: 82µs, tunnel_mb: 2.942ms}
    s4-n8: {cores: 4, speed: 1.28, idle_wake: 12µs, node_mbit: 5034, standing_queue: 7.513ms, tunnel_message: 56µs, tunnel_mb: 2.547ms}
    s4-n9: {cores: 4, speed: 1.18, idle_wake: 10µs, node_mbit: 3671, standing_queue: 6.39ms, tunnel_message: 85µs, tunnel_mb: 4.005ms}
    s4-n10: {cores: 4, speed: 1.06, idle_wake: 7µs, node_mbit: 4325, standing_queue: 12.627ms, tunnel_message: 69µs, tunnel_mb: 3.503ms}
    s4-n11: {cores: 4, speed: 1.12, idle_wake: 9µs, node_mbit: 4422, standing_queue: 5.501ms, tunnel_message: 62µs, tunnel_mb: 2.981ms}
    s4-n12: {cores: 4, speed: 1.21, idle_wake: 8µs, node_mbit: 5264, standing_queue: 6.689ms, tunnel_message: 48µs, tunnel_mb: 2.445ms}
    s4-n13: {cores: 4, speed: 1, idle_wake: 13µs, node_mbit: 4147, standing_queue: 8.365ms, tunnel_message: 66µs, tunnel_mb: 3.196ms}
    s4-n14: {cores: 4, speed: 1.06, idle_wake: 12µs, node_mbit: 3736, standing_queue: 6.733ms, tunnel_message: 63µs, tunnel_mb: 3.193ms}
    s4-n15: {cores: 4, speed: 1.19, idle_wake: 7µs, node_mbit: 3867, standing_queue: 8.583ms, tunnel_message: 56µs, tunnel_mb: 3.181ms}
    s4-n16: {cores: 4, speed: 1.09, idle_wake: 7µs, node_mbit: 4041, standing_queue: 5.81ms, tunnel_message: 77µs, tunnel_mb: 3.205ms}
    s4-n17: {cores: 4, speed: 1.25, idle_wake: 4µs, node_mbit: 4622, standing_queue: 4.907ms, tunnel_message: 60µs, tunnel_mb: 2.619ms}
    s4-n18: {cores: 4, speed: 1.2, idle_wake: 2µs, node_mbit: 4319, standing_queue: 9.694ms, tunnel_message: 32µs, tunnel_mb: 2.68ms}
    s4-n19: {cores: 4, speed: 1.07, idle_wake: 8µs, node_mbit: 4084, standing_queue: 5.379ms, tunnel_message: 55µs, tunnel_mb: 2.901ms}
