cores: 4
speed: 0.87
idle_wake: 14µs
node_mbit: 3212
peer_mbit: 1556
standing_queue: 7.284ms
tunnel_message: 86µs
tunnel_mb: 3.311ms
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
node_rtt: 1.113ms
site_rtts:
    - - 1.113ms
      - 9.416ms
      - 19.556ms
      - 29.612ms
      - 39.538ms
      - 49.455ms
      - 59.221ms
      - 59.466ms
      - 802µs
      - 9.246ms
      - 19.418ms
      - 29.687ms
      - 39.874ms
      - 49.747ms
      - 59.734ms
      - 59.569ms
    - - 9.416ms
      - 1.113ms
      - 9.545ms
      - 19.615ms
      - 29.644ms
      - 39.757ms
      - 49.751ms
      - 59.561ms
      - 9.101ms
      - 1.186ms
      - 8.749ms
      - 19.66ms
      - 29.905ms
      - 39.636ms
      - 49.279ms
      - 59.207ms
    - - 19.556ms
      - 9.545ms
      - 1.113ms
      - 9.607ms
      - 19.75ms
      - 29.346ms
      - 39.576ms
      - 49.983ms
      - 19.867ms
      - 9.458ms
      - 1.049ms
      - 9.699ms
      - 19.855ms
      - 29.738ms
      - 39.469ms
      - 49.64ms
    - - 29.612ms
      - 19.615ms
      - 9.607ms
      - 1.113ms
      - 9.756ms
      - 19.465ms
      - 29.614ms
      - 39.709ms
      - 29.365ms
      - 19.182ms
      - 8.987ms
      - 824µs
      - 9.015ms
      - 19.765ms
      - 29.344ms
      - 39.623ms
    - - 39.538ms
      - 29.644ms
      - 19.75ms
      - 9.756ms
      - 1.113ms
      - 9.434ms
      - 19.314ms
      - 29.662ms
      - 39.569ms
      - 29.216ms
      - 19.599ms
      - 9.765ms
      - 843µs
      - 9.396ms
      - 19.687ms
      - 29.64ms
    - - 49.455ms
      - 39.757ms
      - 29.346ms
      - 19.465ms
      - 9.434ms
      - 1.113ms
      - 9.475ms
      - 19.489ms
      - 49.33ms
      - 39.428ms
      - 29.334ms
      - 19.518ms
      - 9.239ms
      - 1.359ms
      - 9.147ms
      - 19.541ms
    - - 59.221ms
      - 49.751ms
      - 39.576ms
      - 29.614ms
      - 19.314ms
      - 9.475ms
      - 1.113ms
      - 9.785ms
      - 59.222ms
      - 49.388ms
      - 39.573ms
      - 29.82ms
      - 19.639ms
      - 9.186ms
      - 1.266ms
      - 9.489ms
    - - 59.466ms
      - 59.561ms
      - 49.983ms
      - 39.709ms
      - 29.662ms
      - 19.489ms
      - 9.785ms
      - 1.113ms
      - 60.255ms
      - 59.201ms
      - 49.532ms
      - 39.26ms
      - 30.057ms
      - 19.805ms
      - 9.337ms
      - 1.578ms
    - - 802µs
      - 9.101ms
      - 19.867ms
      - 29.365ms
      - 39.569ms
      - 49.33ms
      - 59.222ms
      - 60.255ms
      - 1.113ms
      - 9.265ms
      - 19.729ms
      - 29.181ms
      - 39.697ms
      - 49.579ms
      - 59.386ms
      - 59.606ms
    - - 9.246ms
      - 1.186ms
      - 9.458ms
      - 19.182ms
      - 29.216ms
      - 39.428ms
      - 49.388ms
      - 59.201ms
      - 9.265ms
      - 1.113ms
      - 9.232ms
      - 19.564ms
      - 29.314ms
      - 39.4ms
      - 49.498ms
      - 59.044ms
    - - 19.418ms
      - 8.749ms
      - 1.049ms
      - 8.987ms
      - 19.599ms
      - 29.334ms
      - 39.573ms
      - 49.532ms
      - 19.729ms
      - 9.232ms
      - 1.113ms
      - 9.444ms
      - 19.982ms
      - 29.64ms
      - 39.625ms
      - 49.603ms
    - - 29.687ms
      - 19.66ms
      - 9.699ms
      - 824µs
      - 9.765ms
      - 19.518ms
      - 29.82ms
      - 39.26ms
      - 29.181ms
      - 19.564ms
      - 9.444ms
      - 1.113ms
      - 9.449ms
      - 19.511ms
      - 29.5ms
      - 39.247ms
    - - 39.874ms
      - 29.905ms
      - 19.855ms
      - 9.015ms
      - 843µs
      - 9.239ms
      - 19.639ms
      - 30.057ms
      - 39.697ms
      - 29.314ms
      - 19.982ms
      - 9.449ms
      - 1.113ms
      - 9.389ms
      - 20.02ms
      - 29.471ms
    - - 49.747ms
      - 39.636ms
      - 29.738ms
      - 19.765ms
      - 9.396ms
      - 1.359ms
      - 9.186ms
      - 19.805ms
      - 49.579ms
      - 39.4ms
      - 29.64ms
      - 19.511ms
      - 9.389ms
      - 1.113ms
      - 9.795ms
      - 19.537ms
    - - 59.734ms
      - 49.279ms
      - 39.469ms
      - 29.344ms
      - 19.687ms
      - 9.147ms
      - 1.266ms
      - 9.337ms
      - 59.386ms
      - 49.498ms
      - 39.625ms
      - 29.5ms
      - 20.02ms
      - 9.795ms
      - 1.113ms
      - 10.303ms
    - - 59.569ms
      - 59.207ms
      - 49.64ms
      - 39.623ms
      - 29.64ms
      - 19.541ms
      - 9.489ms
      - 1.578ms
      - 59.606ms
      - 59.044ms
      - 49.603ms
      - 39.247ms
      - 29.471ms
      - 19.537ms
      - 10.303ms
      - 1.113ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 8, speed: 0.62, idle_wake: 11µs, node_mbit: 1682, peer_mbit: 1260, standing_queue: 14.715ms, tunnel_message: 103µs, tunnel_mb: 9.624ms}
    s0-n1: {cores: 8, speed: 0.71, idle_wake: 13µs, node_mbit: 1963, peer_mbit: 1954, standing_queue: 13.034ms, tunnel_message: 112µs, tunnel_mb: 4.336ms}
    s0-n2: {cores: 8, speed: 0.94, idle_wake: 19µs, node_mbit: 2082, peer_mbit: 1314, standing_queue: 14.787ms, tunnel_message: 47µs, tunnel_mb: 4.478ms}
    s0-n3: {cores: 8, speed: 0.84, idle_wake: 17µs, node_mbit: 2119, peer_mbit: 1371, standing_queue: 9.438ms, tunnel_message: 71µs, tunnel_mb: 4.681ms}
    s0-n4: {cores: 8, speed: 0.94, idle_wake: 15µs, node_mbit: 2577, peer_mbit: 1892, standing_queue: 10.348ms, tunnel_message: 83µs, tunnel_mb: 4.404ms}
    s0-n5: {cores: 8, speed: 0.66, idle_wake: 13µs, node_mbit: 2300, peer_mbit: 1979, standing_queue: 7.712ms, tunnel_message: 105µs, tunnel_mb: 3.622ms}
    s0-n6: {cores: 8, speed: 0.96, idle_wake: 21µs, node_mbit: 2495, peer_mbit: 1699, standing_queue: 12.591ms, tunnel_message: 68µs, tunnel_mb: 4.237ms}
    s0-n7: {cores: 8, speed: 1.06, idle_wake: 15µs, node_mbit: 2379, peer_mbit: 1918, standing_queue: 9.159ms, tunnel_message: 70µs, tunnel_mb: 4.455ms}
    s0-n8: {cores: 8, speed: 0.88, idle_wake: 21µs, node_mbit: 2517, peer_mbit: 1541, standing_queue: 7.767ms, tunnel_message: 86µs, tunnel_mb: 4.363ms}
    s0-n9: {cores: 8, speed: 0.92, idle_wake: 9µs, node_mbit: 2566, peer_mbit: 1472, standing_queue: 7.997ms, tunnel_message: 84µs, tunnel_mb: 4.111ms}
    s0-n10: {cores: 8, speed: 0.9, idle_wake: 9µs, node_mbit: 2604, peer_mbit: 2152, standing_queue: 7.748ms, tunnel_message: 116µs, tunnel_mb: 4.341ms}
    s0-n11: {cores: 8, speed: 0.8, idle_wake: 15µs, node_mbit: 2615, peer_mbit: 1796, standing_queue: 9.063ms, tunnel_message: 75µs, tunnel_mb: 4.344ms}
    s0-n12: {cores: 8, speed: 0.82, idle_wake: 13µs, node_mbit: 2449, peer_mbit: 1857, standing_queue: 8.522ms, tunnel_message: 153µs, tunnel_mb: 6.135ms}
    s0-n13: {cores: 8, speed: 0.89, idle_wake: 15µs, node_mbit: 2471, peer_mbit: 1736, standing_queue: 9.845ms, tunnel_message: 51µs, tunnel_mb: 4.109ms}
    s0-n14: {cores: 8, speed: 0.84, idle_wake: 17µs, node_mbit: 2207, peer_mbit: 1364, standing_queue: 7.7ms, tunnel_message: 74µs, tunnel_mb: 4.267ms}
    s0-n15: {cores: 8, speed: 0.89, idle_wake: 13µs, node_mbit: 2727, peer_mbit: 1402, standing_queue: 10.91ms, tunnel_message: 84µs, tunnel_mb: 4.256ms}
    s0-n16: {cores: 8, speed: 0.82, idle_wake: 11µs, node_mbit: 2143, peer_mbit: 1239, standing_queue: 10.012ms, tunnel_message: 91µs, tunnel_mb: 4.52ms}
    s0-n17: {cores: 8, speed: 0.98, idle_wake: 11µs, node_mbit: 2297, peer_mbit: 1291, standing_queue: 10.143ms, tunnel_message: 65µs, tunnel_mb: 4.966ms}
    s0-n18: {cores: 8, speed: 0.86, idle_wake: 16µs, node_mbit: 2253, peer_mbit: 1280, standing_queue: 11.799ms, tunnel_message: 86µs, tunnel_mb: 4.412ms}
    s0-n19: {cores: 8, speed: 0.87, idle_wake: 15µs, node_mbit: 1981, peer_mbit: 911, standing_queue: 17.57ms, tunnel_message: 98µs, tunnel_mb: 5.166ms}
    s1-n0: {cores: 6, speed: 0.73, idle_wake: 21µs, node_mbit: 2629, peer_mbit: 2043, standing_queue: 6.509ms, tunnel_message: 100µs, tunnel_mb: 4.146ms}
    s1-n1: {cores: 6, speed: 0.76, idle_wake: 14µs, node_mbit: 3316, peer_mbit: 1387, standing_queue: 11.088ms, tunnel_message: 50µs, tunnel_mb: 3.539ms}
    s1-n2: {cores: 6, speed: 1, idle_wake: 12µs, node_mbit: 2260, peer_mbit: 1321, standing_queue: 10.408ms, tunnel_message: 88µs, tunnel_mb: 4.347ms}
    s1-n3: {cores: 6, speed: 0.68, idle_wake: 14µs, node_mbit: 2813, peer_mbit: 1333, standing_queue: 10.645ms, tunnel_message: 84µs, tunnel_mb: 3.928ms}
    s1-n4: {cores: 6, speed: 0.66, idle_wake: 16µs, node_mbit: 2746, peer_mbit: 1234, standing_queue: 8.017ms, tunnel_message: 108µs, tunnel_mb: 4.531ms}
    s1-n5: {cores: 6, speed: 0.71, idle_wake: 17µs, node_mbit: 3125, peer_mbit: 1971, standing_queue: 5.486ms, tunnel_message: 110µs, tunnel_mb: 4.037ms}
    s1-n6: {cores: 6, speed: 1.15, idle_wake: 11µs, node_mbit: 3437, peer_mbit: 1872, standing_queue: 6.809ms, tunnel_message: 51µs, tunnel_mb: 3.153ms}
    s1-n7: {cores: 6, speed: 0.89, idle_wake: 12µs, node_mbit: 2841, peer_mbit: 1132, standing_queue: 10.424ms, tunnel_message: 82µs, tunnel_mb: 3.647ms}
    s1-n8: {cores: 6, speed: 0.68, idle_wake: 20µs, node_mbit: 2605, peer_mbit: 1988, standing_queue: 8.748ms, tunnel_message: 70µs, tunnel_mb: 3.791ms}
    s1-n9: {cores: 6, speed: 0.85, idle_wake: 14µs, node_mbit: 3268, peer_mbit: 1431, standing_queue: 7.712ms, tunnel_message: 85µs, tunnel_mb: 3.548ms}
    s1-n10: {cores: 6, speed: 0.83, idle_wake: 16µs, node_mbit: 2935, peer_mbit: 1192, standing_queue: 6.954ms, tunnel_message: 64µs, tunnel_mb: 3.035ms}
    s1-n11: {cores: 6, speed: 1.13, idle_wake: 16µs, node_mbit: 3212, peer_mbit: 1502, standing_queue: 5.779ms, tunnel_message: 67µs, tunnel_mb: 3.591ms}
    s1-n12: {cores: 6, speed: 1.02, idle_wake: 16µs, node_mbit: 3247, peer_mbit: 2167, standing_queue: 5.608ms, tunnel_message: 71µs, tunnel_mb: 3.479ms}
    s1-n13: {cores: 6, speed: 0.87, idle_wake: 11µs, node_mbit: 3233, peer_mbit: 1871, standing_queue: 7.284ms, tunnel_message: 87µs, tunnel_mb: 3.715ms}
    s1-n14: {cores: 6, speed: 0.95, idle_wake: 10µs, node_mbit: 2925, peer_mbit: 1350, standing_queue: 8.684ms, tunnel_message: 127µs, tunnel_mb: 4.168ms}
    s1-n15: {cores: 6, speed: 0.65, idle_wake: 20µs, node_mbit: 2686, peer_mbit: 1462, standing_queue: 4.955ms, tunnel_message: 80µs, tunnel_mb: 3.483ms}
    s1-n16: {cores: 6, speed: 1.16, idle_wake: 14µs, node_mbit: 4228, peer_mbit: 1469, standing_queue: 6.542ms, tunnel_message: 47µs, tunnel_mb: 3.368ms}
    s1-n17: {cores: 6, speed: 1.14, idle_wake: 11µs, node_mbit: 3171, peer_mbit: 1568, standing_queue: 7.931ms, tunnel_message: 66µs, tunnel_mb: 3.862ms}
    s1-n18: {cores: 6, speed: 0.78, idle_wake: 16µs, node_mbit: 2746, peer_mbit: 1575, standing_queue: 9.98ms, tunnel_message: 81µs, tunnel_mb: 3.754ms}
    s1-n19: {cores: 6, speed: 0.76, idle_wake: 13µs, node_mbit: 2368, peer_mbit: 1142, standing_queue: 9.382ms, tunnel_message: 86µs, tunnel_mb: 4.555ms}
    s2-n0: {cores: 4, speed: 0.93, idle_wake: 11µs, node_mbit: 3245, peer_mbit: 1893, standing_queue: 6.297ms, tunnel_message: 69µs, tunnel_mb: 3.331ms}
    s2-n1: {cores: 4, speed: 1.06, idle_wake: 13µs, node_mbit: 3327, peer_mbit: 1519, standing_queue: 5.658ms, tunnel_message: 68µs, tunnel_mb: 3.286ms}
    s2-n2: {cores: 4, speed: 1.2, idle_wake: 13µs, node_mbit: 3576, peer_mbit: 1294, standing_queue: 9.803ms, tunnel_message: 49µs, tunnel_mb: 2.936ms}
    s2-n3: {cores: 4, speed: 0.68, idle_wake: 14µs, node_mbit: 2417, peer_mbit: 1077, standing_queue: 9.181ms, tunnel_message: 113µs, tunnel_mb: 5.172ms}
    s2-n4: {cores: 4, speed: 0.94, idle_wake: 14µs, node_mbit: 3277, peer_mbit: 1296, standing_queue: 6.597ms, tunnel_message: 96µs, tunnel_mb: 3.194ms}
    s2-n5: {cores: 4, speed: 0.78, idle_wake: 23µs, node_mbit: 2947, peer_mbit: 1327, standing_queue: 7.191ms, tunnel_message: 103µs, tunnel_mb: 3.328ms}
    s2-n6: {cores: 4, speed: 0.73, idle_wake: 31µs, node_mbit: 3559, peer_mbit: 1578, standing_queue: 6.194ms, tunnel_message: 160µs, tunnel_mb: 2.947ms}
    s2-n7: {cores: 4, speed: 0.69, idle_wake: 25µs, node_mbit: 3235, peer_mbit: 1788, standing_queue: 6.226ms, tunnel_message: 107µs, tunnel_mb: 3.333ms}
    s2-n8: {cores: 4, speed: 0.78, idle_wake: 15µs, node_mbit: 3439, peer_mbit: 1714, standing_queue: 6.731ms, tunnel_message: 83µs, tunnel_mb: 3.015ms}
    s2-n9: {cores: 4, speed: 0.7, idle_wake: 19µs, node_mbit: 3233, peer_mbit: 1644, standing_queue: 8.066ms, tunnel_message: 99µs, tunnel_mb: 3.634ms}
    s2-n10: {cores: 4, speed: 0.74, idle_wake: 1µs, node_mbit: 2945, peer_mbit: 1649, standing_queue: 8.829ms, tunnel_message: 66µs, tunnel_mb: 3.226ms}
    s2-n11: {cores: 4, speed: 0.75, idle_wake: 12µs, node_mbit: 2680, peer_mbit: 1331, standing_queue: 9.104ms, tunnel_message: 99µs, tunnel_mb: 4.203ms}
    s2-n12: {cores: 4, speed: 0.7, idle_wake: 9µs, node_mbit: 2986, peer_mbit: 1575, standing_queue: 10.713ms, tunnel_message: 90µs, tunnel_mb: 3.559ms}
    s2-n13: {cores: 4, speed: 0.71, idle_wake: 21µs, node_mbit: 2481, peer_mbit: 1386, standing_queue: 10.337ms, tunnel_message: 84µs, tunnel_mb: 4.235ms}
    s2-n14: {cores: 4, speed: 0.92, idle_wake: 5µs, node_mbit: 3248, peer_mbit: 1805, standing_queue: 7.796ms, tunnel_message: 81µs, tunnel_mb: 3.203ms}
    s2-n15: {cores: 4, speed: 0.97, idle_wake: 18µs, node_mbit: 2687, peer_mbit: 982, standing_queue: 6.371ms, tunnel_message: 76µs, tunnel_mb: 3.21ms}
    s2-n16: {cores: 4, speed: 0.89, idle_wake: 16µs, node_mbit: 3589, peer_mbit: 1411, standing_queue: 5.338ms, tunnel_message: 91µs, tunnel_mb: 3.091ms}
    s2-n17: {cores: 4, speed: 0.88, idle_wake: 8µs, node_mbit: 3359, peer_mbit: 1426, standing_queue: 7.908ms, tunnel_message: 84µs, tunnel_mb: 2.942ms}
    s2-n18: {cores: 4, speed: 0.68, idle_wake: 12µs, node_mbit: 2839, peer_mbit: 1239, standing_queue: 6.93ms, tunnel_message: 133µs, tunnel_mb: 3.974ms}
    s2-n19: {cores: 4, speed: 0.78, idle_wake: 20µs, node_mbit: 3451, peer_mbit: 1366, standing_queue: 6.048ms, tunnel_message: 98µs, tunnel_mb: 2.975ms}
    s3-n0: {cores: 4, speed: 0.77, idle_wake: 18µs, node_mbit: 2839, peer_mbit: 1259, standing_queue: 9.386ms, tunnel_message: 111µs, tunnel_mb: 3.724ms}
    s3-n1: {cores: 4, speed: 0.66, idle_wake: 13µs, node_mbit: 2563, peer_mbit: 1267, standing_queue: 10.042ms, tunnel_message: 122µs, tunnel_mb: 4.427ms}
    s3-n2: {cores: 4, speed: 0.73, idle_wake: 20µs, node_mbit: 3148, peer_mbit: 1313, standing_queue: 8.669ms, tunnel_message: 99µs, tunnel_mb: 3.353ms}
    s3-n3: {cores: 4, speed: 0.89, idle_wake: 6µs, node_mbit: 3340, peer_mbit: 1444, standing_queue: 5.625ms, tunnel_message: 82µs, tunnel_mb: 3.367ms}
    s3-n4: {cores: 4, speed: 1.03, idle_wake: 13µs, node_mbit: 3909, peer_mbit: 1773, standing_queue: 5.427ms, tunnel_message: 54µs, tunnel_mb: 2.661ms}
    s3-n5: {cores: 4, speed: 0.92, idle_wake: 13µs, node_mbit: 3404, peer_mbit: 1340, standing_queue: 5.596ms, tunnel_message: 78µs, tunnel_mb: 2.923ms}
    s3-n6: {cores: 4, speed: 1.13, idle_wake: 17µs, node_mbit: 3890, peer_mbit: 1112, standing_queue: 5.669ms, tunnel_message: 53µs, tunnel_mb: 2.482ms}
    s3-n7: {cores: 4, speed: 1.08, idle_wake: 14µs, node_mbit: 3471, peer_mbit: 1266, standing_queue: 7.619ms, tunnel_message: 96µs, tunnel_mb: 2.749ms}
    s3-n8: {cores: 4, speed: 0.76, idle_wake: 29µs, node_mbit: 2867, peer_mbit: 1031, standing_queue: 11.07ms, tunnel_message: 115µs, tunnel_mb: 4.023ms}
    s3-n9: {cores: 4, speed: 0.92, idle_wake: 11µs, node_mbit: 2393, peer_mbit: 1151, standing_queue: 9.522ms, tunnel_message: 113µs, tunnel_mb: 4.991ms}
    s3-n10: {cores: 4, speed: 0.99, idle_wake: 18µs, node_mbit: 3927, peer_mbit: 1624, standing_queue: 5.495ms, tunnel_message: 76µs, tunnel_mb: 2.746ms}
    s3-n11: {cores: 4, speed: 0.86, idle_wake: 17µs, node_mbit: 3736, peer_mbit: 1225, standing_queue: 4.941ms, tunnel_message: 86µs, tunnel_mb: 2.959ms}
    s3-n12: {cores: 4, speed: 0.93, idle_wake: 18µs, node_mbit: 3725, peer_mbit: 1420, standing_queue: 4.94ms, tunnel_message: 78µs, tunnel_mb: 3.009ms}
    s3-n13: {cores: 4, speed: 0.89, idle_wake: 20µs, node_mbit: 3683, peer_mbit: 1279, standing_queue: 6.469ms, tunnel_message: 106µs, tunnel_mb: 3.076ms}
    s3-n14: {cores: 4, speed: 0.39, idle_wake: 15µs, node_mbit: 3167, peer_mbit: 1371, standing_queue: 5.523ms, tunnel_message: 99µs, tunnel_mb: 3.332ms}
    s3-n15: {cores: 4, speed: 0.9, idle_wake: 9µs, node_mbit: 3736, peer_mbit: 1932, standing_queue: 4.538ms, tunnel_message: 80µs, tunnel_mb: 2.885ms}
    s3-n16: {cores: 4, speed: 0.91, idle_wake: 15µs, node_mbit: 4100, peer_mbit: 1765, standing_queue: 7.058ms, tunnel_message: 83µs, tunnel_mb: 2.849ms}
    s3-n17: {cores: 4, speed: 0.75, idle_wake: 4µs, node_mbit: 2870, peer_mbit: 1689, standing_queue: 8.365ms, tunnel_message: 117µs, tunnel_mb: 3.799ms}
    s3-n18: {cores: 4, speed: 0.72, idle_wake: 21µs, node_mbit: 3229, peer_mbit: 1485, standing_queue: 7.223ms, tunnel_message: 81µs, tunnel_mb: 3.089ms}
    s3-n19: {cores: 4, speed: 0.84, idle_wake: 16µs, node_mbit: 3204, peer_mbit: 1716, standing_queue: 9.222ms, tunnel_message: 93µs, tunnel_mb: 3.273ms}
    s4-n0: {cores: 4, speed: 0.97, idle_wake: 15µs, node_mbit: 2869, peer_mbit: 1475, standing_queue: 6.909ms, tunnel_message: 76µs, tunnel_mb: 3.391ms}
    s4-n1: {cores: 4, speed: 0.98, idle_wake: 14µs, node_mbit: 3250, peer_mbit: 1881, standing_queue: 8.532ms, tunnel_message: 87µs, tunnel_mb: 3.259ms}
    s4-n2: {cores: 4, speed: 0.76, idle_wake: 11µs, node_mbit: 2886, peer_mbit: 1816, standing_queue: 8.61ms, tunnel_message: 97µs, tunnel_mb: 3.668ms}
    s4-n3: {cores: 4, speed: 0.75, idle_wake: 18µs, node_mbit: 2843, peer_mbit: 1520, standing_queue: 7.558ms, tunnel_message: 129µs, tunnel_mb: 3.871ms}
    s4-n4: {cores: 4, speed: 0.81, idle_wake: 14µs, node_mbit: 3247, peer_mbit: 1350, standing_queue: 9.43ms, tunnel_message: 96µs, tunnel_mb: 3.773ms}
    s4-n5: {cores: 4, speed: 0.64, idle_wake: 19µs, node_mbit: 2777, peer_mbit: 1537, standing_queue: 7.928ms, tunnel_message: 228µs, tunnel_mb: 4.473ms}
    s4-n6: {cores: 4, speed: 0.73, idle_wake: 21µs, node_mbit: 3325, peer_mbit: 1762, standing_queue: 4.711ms, tunnel_message: 81µs, tunnel_mb: 3.055ms}
    s4-n7: {cores: 4, speed: 1.02, idle_wake: 13µs, node_mbit: 3842, peer_mbit: 1395, standing_queue: 6.309ms, tunnel_message: 73µs, tunnel_mb: 2.923ms}
    s4-n8: {cores: 4, speed: 0.75, idle_wake: 12µs, node_mbit: 2977, peer_mbit: 1303, standing_queue: 7.364ms, tunnel_message: 199µs, tunnel_mb: 3.467ms}
    s4-n9: {cores: 4, speed: 0.75, idle_wake: 10µs, node_mbit: 3557, peer_mbit: 1163, standing_queue: 8.301ms, tunnel_message: 87µs, tunnel_mb: 3.084ms}
    s4-n10: {cores: 4, speed: 0.77, idle_wake: 16µs, node_mbit: 2431, peer_mbit: 1122, standing_queue: 9.11ms, tunnel_message: 109µs, tunnel_mb: 4.789ms}
    s4-n11: {cores: 4, speed: 0.85, idle_wake: 10µs, node_mbit: 3176, peer_mbit: 1563, standing_queue: 9.611ms, tunnel_message: 88µs, tunnel_mb: 3.416ms}
    s4-n12: {cores: 4, speed: 0.79, idle_wake: 10µs, node_mbit: 2652, peer_mbit: 1451, standing_queue: 8.023ms, tunnel_message: 81µs, tunnel_mb: 4.067ms}
    s4-n13: {cores: 4, speed: 0.93, idle_wake: 15µs, node_mbit: 3263, peer_mbit: 1339, standing_queue: 6.54ms, tunnel_message: 88µs, tunnel_mb: 3.114ms}
    s4-n14: {cores: 4, speed: 0.38, idle_wake: 14µs, node_mbit: 3259, peer_mbit: 1245, standing_queue: 9.777ms, tunnel_message: 91µs, tunnel_mb: 3.415ms}
    s4-n15: {cores: 4, speed: 0.7, idle_wake: 21µs, node_mbit: 2379, peer_mbit: 1358, standing_queue: 8.86ms, tunnel_message: 194µs, tunnel_mb: 5.078ms}
    s4-n16: {cores: 4, speed: 0.71, idle_wake: 25µs, node_mbit: 3445, peer_mbit: 1645, standing_queue: 6.159ms, tunnel_message: 84µs, tunnel_mb: 3.05ms}
    s4-n17: {cores: 4, speed: 0.75, idle_wake: 13µs, node_mbit: 3149, peer_mbit: 1805, standing_queue: 7.287ms, tunnel_message: 110µs, tunnel_mb: 3.334ms}
    s4-n18: {cores: 4, speed: 0.8, idle_wake: 15µs, node_mbit: 2863, peer_mbit: 1139, standing_queue: 7.998ms, tunnel_message: 95µs, tunnel_mb: 3.855ms}
    s4-n19: {cores: 4, speed: 0.81, idle_wake: 21µs, node_mbit: 3198, peer_mbit: 1920, standing_queue: 7.584ms, tunnel_message: 93µs, tunnel_mb: 3.415ms}
    s5-n0: {cores: 4, speed: 1, idle_wake: 13µs, node_mbit: 3075, peer_mbit: 1769, standing_queue: 7.94ms, tunnel_message: 72µs, tunnel_mb: 3.483ms}
    s5-n1: {cores: 4, speed: 0.87, idle_wake: 10µs, node_mbit: 2702, peer_mbit: 1882, standing_queue: 9.47ms, tunnel_message: 85µs, tunnel_mb: 3.489ms}
    s5-n2: {cores: 4, speed: 0.78, idle_wake: 16µs, node_mbit: 2876, peer_mbit: 1712, standing_queue: 9.564ms, tunnel_message: 91µs, tunnel_mb: 3.689ms}
    s5-n3: {cores: 4, speed: 0.94, idle_wake: 6µs, node_mbit: 2954, peer_mbit: 1784, standing_queue: 7.553ms, tunnel_message: 115µs, tunnel_mb: 3.351ms}
    s5-n4: {cores: 4, speed: 0.72, idle_wake: 9µs, node_mbit: 3275, peer_mbit: 1681, standing_queue: 9.851ms, tunnel_message: 129µs, tunnel_mb: 3.238ms}
    s5-n5: {cores: 4, speed: 0.6, idle_wake: 38µs, node_mbit: 2966, peer_mbit: 1713, standing_queue: 8.106ms, tunnel_message: 116µs, tunnel_mb: 3.536ms}
    s5-n6: {cores: 4, speed: 0.82, idle_wake: 9µs, node_mbit: 3170, peer_mbit: 1501, standing_queue: 8.039ms, tunnel_message: 95µs, tunnel_mb: 3.472ms}
    s5-n7: {cores: 4, speed: 0.76, idle_wake: 15µs, node_mbit: 3383, peer_mbit: 1642, standing_queue: 8.471ms, tunnel_message: 114µs, tunnel_mb: 3.372ms}
    s5-n8: {cores: 4, speed: 1.03, idle_wake: 12µs, node_mbit: 2965, peer_mbit: 948, standing_queue: 7.5ms, tunnel_message: 79µs, tunnel_mb: 3.834ms}
    s5-n9: {cores: 4, speed: 0.84, idle_wake: 17µs, node_mbit: 3674, peer_mbit: 1526, standing_queue: 4.684ms, tunnel_message: 84µs, tunnel_mb: 3.12ms}
    s5-n10: {cores: 4, speed: 1.13, idle_wake: 11µs, node_mbit: 4065, peer_mbit: 1956, standing_queue: 4.609ms, tunnel_message: 57µs, tunnel_mb: 2.713ms}
    s5-n11: {cores: 4, speed: 0.97, idle_wake: 25µs, node_mbit: 3858, peer_mbit: 1668, standing_queue: 7.455ms, tunnel_message: 141µs, tunnel_mb: 2.518ms}
    s5-n12: {cores: 4, speed: 0.79, idle_wake: 9µs, node_mbit: 2758, peer_mbit: 1394, standing_queue: 9.302ms, tunnel_message: 99µs, tunnel_mb: 3.627ms}
    s5-n13: {cores: 4, speed: 0.89, idle_wake: 13µs, node_mbit: 3103, peer_mbit: 1284, standing_queue: 6.655ms, tunnel_message: 84µs, tunnel_mb: 3.044ms}
    s5-n14: {cores: 4, speed: 0.94, idle_wake: 14µs, node_mbit: 3514, peer_mbit: 952, standing_queue: 8.412ms, tunnel_message: 89µs, tunnel_mb: 3.537ms}
    s5-n15: {cores: 4, speed: 0.94, idle_wake: 8µs, node_mbit: 3066, peer_mbit: 1629, standing_queue: 7.33ms, tunnel_message: 88µs, tunnel_mb: 3.177ms}
    s5-n16: {cores: 4, speed: 0.83, idle_wake: 20µs, node_mbit: 3103, peer_mbit: 1809, standing_queue: 5.724ms, tunnel_message: 85µs, tunnel_mb: 3.311ms}
    s5-n17: {cores: 4, speed: 0.86, idle_wake: 18µs, node_mbit: 3788, peer_mbit: 1548, standing_queue: 6.018ms, tunnel_message: 86µs, tunnel_mb: 2.984ms}
    s5-n18: {cores: 4, speed: 0.91, idle_wake: 15µs, node_mbit: 3282, peer_mbit: 1860, standing_queue: 5.533ms, tunnel_message: 101µs, tunnel_mb: 3.238ms}
    s5-n19: {cores: 4, speed: 1.05, idle_wake: 12µs, node_mbit: 3615, peer_mbit: 1763, standing_queue: 6.362ms, tunnel_message: 93µs, tunnel_mb: 3.185ms}
    s6-n0: {cores: 4, speed: 0.79, idle_wake: 22µs, node_mbit: 2951, peer_mbit: 1857, standing_queue: 5.526ms, tunnel_message: 74µs, tunnel_mb: 3.428ms}
    s6-n1: {cores: 4, speed: 1.13, idle_wake: 11µs, node_mbit: 3681, peer_mbit: 1861, standing_queue: 9.169ms, tunnel_message: 64µs, tunnel_mb: 2.776ms}
    s6-n2: {cores: 4, speed: 0.65, idle_wake: 17µs, node_mbit: 2535, peer_mbit: 1093, standing_queue: 9.172ms, tunnel_message: 80µs, tunnel_mb: 3.717ms}
    s6-n3: {cores: 4, speed: 0.95, idle_wake: 13µs, node_mbit: 3068, peer_mbit: 1393, standing_queue: 6.349ms, tunnel_message: 86µs, tunnel_mb: 3.213ms}
    s6-n4: {cores: 4, speed: 0.86, idle_wake: 7µs, node_mbit: 3443, peer_mbit: 1293, standing_queue: 8.522ms, tunnel_message: 100µs, tunnel_mb: 3.204ms}
    s6-n5: {cores: 4, speed: 0.77, idle_wake: 1µs, node_mbit: 2641, peer_mbit: 1323, standing_queue: 8.589ms, tunnel_message: 167µs, tunnel_mb: 4.527ms}
    s6-n6: {cores: 4, speed: 0.87, idle_wake: 15µs, node_mbit: 3701, peer_mbit: 1877, standing_queue: 4.917ms, tunnel_message: 83µs, tunnel_mb: 2.896ms}
    s6-n7: {cores: 4, speed: 0.93, idle_wake: 16µs, node_mbit: 3777, peer_mbit: 1122, standing_queue: 10.037ms, tunnel_message: 72µs, tunnel_mb: 2.907ms}
    s6-n8: {cores: 4, speed: 0.73, idle_wake: 14µs, node_mbit: 2287, peer_mbit: 1163, standing_queue: 9.383ms, tunnel_message: 92µs, tunnel_mb: 5.294ms}
    s6-n9: {cores: 4, speed: 1.18, idle_wake: 10µs, node_mbit: 3877, peer_mbit: 1578, standing_queue: 6.929ms, tunnel_message: 63µs, tunnel_mb: 2.909ms}
    s6-n10: {cores: 4, speed: 0.95, idle_wake: 15µs, node_mbit: 2890, peer_mbit: 1565, standing_queue: 8.743ms, tunnel_message: 90µs, tunnel_mb: 3.322ms}
    s6-n11: {cores: 4, speed: 0.87, idle_wake: 11µs, node_mbit: 2974, peer_mbit: 2198, standing_queue: 5.207ms, tunnel_message: 88µs, tunnel_mb: 3.125ms}
    s6-n12: {cores: 4, speed: 1.1, idle_wake: 9µs, node_mbit: 4190, peer_mbit: 1464, standing_queue: 6.533ms, tunnel_message: 68µs, tunnel_mb: 2.833ms}
    s6-n13: {cores: 4, speed: 1.06, idle_wake: 12µs, node_mbit: 3055, peer_mbit: 1843, standing_queue: 5.919ms, tunnel_message: 81µs, tunnel_mb: 3.307ms}
    s6-n14: {cores: 4, speed: 1.02, idle_wake: 17µs, node_mbit: 3422, peer_mbit: 1906, standing_queue: 5.807ms, tunnel_message: 61µs, tunnel_mb: 3.168ms}
    s6-n15: {cores: 4, speed: 0.91, idle_wake: 17µs, node_mbit: 3454, peer_mbit: 1549, standing_queue: 6.576ms, tunnel_message: 82µs, tunnel_mb: 3.226ms}
    s6-n16: {cores: 4, speed: 0.88, idle_wake: 15µs, node_mbit: 3244, peer_mbit: 1259, standing_queue: 11.062ms, tunnel_message: 103µs, tunnel_mb: 3.618ms}
    s6-n17: {cores: 4, speed: 0.77, idle_wake: 23µs, node_mbit: 2262, peer_mbit: 1380, standing_queue: 12.047ms, tunnel_message: 135µs, tunnel_mb: 5.215ms}
    s6-n18: {cores: 4, speed: 0.68, idle_wake: 4µs, node_mbit: 2632, peer_mbit: 1497, standing_queue: 7.575ms, tunnel_message: 179µs, tunnel_mb: 4.565ms}
    s6-n19: {cores: 4, speed: 0.97, idle_wake: 6µs, node_mbit: 3654, peer_mbit: 1877, standing_queue: 7.566ms, tunnel_message: 95µs, tunnel_mb: 3.058ms}
    s7-n0: {cores: 4, speed: 0.93, idle_wake: 13µs, node_mbit: 3060, peer_mbit: 1557, standing_queue: 6.851ms, tunnel_message: 84µs, tunnel_mb: 3.243ms}
    s7-n1: {cores: 4, speed: 1.03, idle_wake: 7µs, node_mbit: 3284, peer_mbit: 1604, standing_queue: 6.467ms, tunnel_message: 78µs, tunnel_mb: 3.194ms}
    s7-n2: {cores: 4, speed: 0.75, idle_wake: 16µs, node_mbit: 3130, peer_mbit: 1669, standing_queue: 7.419ms, tunnel_message: 87µs, tunnel_mb: 3.315ms}
    s7-n3: {cores: 4, speed: 0.84, idle_wake: 13µs, node_mbit: 3232, peer_mbit: 1176, standing_queue: 7.539ms, tunnel_message: 93µs, tunnel_mb: 3.602ms}
    s7-n4: {cores: 4, speed: 0.86, idle_wake: 17µs, node_mbit: 3237, peer_mbit: 1466, standing_queue: 7.031ms, tunnel_message: 86µs, tunnel_mb: 3.225ms}
    s7-n5: {cores: 4, speed: 0.82, idle_wake: 7µs, node_mbit: 3281, peer_mbit: 2606, standing_queue: 7.355ms, tunnel_message: 86µs, tunnel_mb: 3.138ms}
    s7-n6: {cores: 4, speed: 0.65, idle_wake: 30µs, node_mbit: 3462, peer_mbit: 1739, standing_queue: 6.85ms, tunnel_message: 101µs, tunnel_mb: 3.242ms}
    s7-n7: {cores: 4, speed: 0.69, idle_wake: 25µs, node_mbit: 3340, peer_mbit: 1326, standing_queue: 9.788ms, tunnel_message: 165µs, tunnel_mb: 2.997ms}
    s7-n8: {cores: 4, speed: 0.78, idle_wake: 8µs, node_mbit: 2301, peer_mbit: 1268, standing_queue: 7.996ms, tunnel_message: 116µs, tunnel_mb: 4.268ms}
    s7-n9: {cores: 4, speed: 1.01, idle_wake: 14µs, node_mbit: 4270, peer_mbit: 1568, standing_queue: 4.952ms, tunnel_message: 72µs, tunnel_mb: 2.76ms}
    s7-n10: {cores: 4, speed: 0.68, idle_wake: 20µs, node_mbit: 3205, peer_mbit: 1273, standing_queue: 6.731ms, tunnel_message: 90µs, tunnel_mb: 3.397ms}
    s7-n11: {cores: 4, speed: 1, idle_wake: 12µs, node_mbit: 3467, peer_mbit: 1556, standing_queue: 5.789ms, tunnel_message: 65µs, tunnel_mb: 3.129ms}
    s7-n12: {cores: 4, speed: 0.97, idle_wake: 6µs, node_mbit: 3489, peer_mbit: 1582, standing_queue: 6.113ms, tunnel_message: 64µs, tunnel_mb: 2.979ms}
    s7-n13: {cores: 4, speed: 0.77, idle_wake: 25µs, node_mbit: 3141, peer_mbit: 1867, standing_queue: 6.372ms, tunnel_message: 121µs, tunnel_mb: 3.461ms}
    s7-n14: {cores: 4, speed: 0.69, idle_wake: 8µs, node_mbit: 3507, peer_mbit: 1261, standing_queue: 11.83ms, tunnel_message: 106µs, tunnel_mb: 3.089ms}
    s7-n15: {cores: 4, speed: 0.66, idle_wake: 236µs, node_mbit: 1625, peer_mbit: 564, standing_queue: 16.116ms, tunnel_message: 558µs, tunnel_mb: 8.574ms}
    s7-n16: {cores: 4, speed: 0.88, idle_wake: 16µs, node_mbit: 2924, peer_mbit: 1798, standing_queue: 7.495ms, tunnel_message: 87µs, tunnel_mb: 3.867ms}
    s7-n17: {cores: 4, speed: 0.79, idle_wake: 14µs, node_mbit: 3129, peer_mbit: 1659, standing_queue: 7.557ms, tunnel_message: 88µs, tunnel_mb: 3.329ms}
    s7-n18: {cores: 4, speed: 0.7, idle_wake: 18µs, node_mbit: 3236, peer_mbit: 1111, standing_queue: 6.263ms, tunnel_message: 242µs, tunnel_mb: 3.145ms}
    s7-n19: {cores: 4, speed: 0.67, idle_wake: 40µs, node_mbit: 3372, peer_mbit: 1449, standing_queue: 6.406ms, tunnel_message: 100µs, tunnel_mb: 3.183ms}
    s8-n0: {cores: 4, speed: 1, idle_wake: 15µs, node_mbit: 3199, peer_mbit: 1345, standing_queue: 9.375ms, tunnel_message: 78µs, tunnel_mb: 2.82ms}
    s8-n1: {cores: 4, speed: 0.79, idle_wake: 28µs, node_mbit: 3197, peer_mbit: 1564, standing_queue: 7.064ms, tunnel_message: 100µs, tunnel_mb: 3.217ms}
    s8-n2: {cores: 4, speed: 0.85, idle_wake: 12µs, node_mbit: 3747, peer_mbit: 1518, standing_queue: 6.878ms, tunnel_message: 86µs, tunnel_mb: 2.906ms}
    s8-n3: {cores: 4, speed: 0.81, idle_wake: 25µs, node_mbit: 3599, peer_mbit: 1723, standing_queue: 8.409ms, tunnel_message: 52µs, tunnel_mb: 3ms}
    s8-n4: {cores: 4, speed: 0.84, idle_wake: 12µs, node_mbit: 3278, peer_mbit: 1415, standing_queue: 6.933ms, tunnel_message: 81µs, tunnel_mb: 3.519ms}
    s8-n5: {cores: 4, speed: 0.88, idle_wake: 18µs, node_mbit: 4444, peer_mbit: 1452, standing_queue: 4.259ms, tunnel_message: 78µs, tunnel_mb: 2.552ms}
    s8-n6: {cores: 4, speed: 0.91, idle_wake: 12µs, node_mbit: 4333, peer_mbit: 1348, standing_queue: 5.143ms, tunnel_message: 75µs, tunnel_mb: 2.596ms}
    s8-n7: {cores: 4, speed: 1.01, idle_wake: 17µs, node_mbit: 4153, peer_mbit: 1687, standing_queue: 6.429ms, tunnel_message: 70µs, tunnel_mb: 2.723ms}
    s8-n8: {cores: 4, speed: 0.97, idle_wake: 9µs, node_mbit: 3783, peer_mbit: 1676, standing_queue: 6.029ms, tunnel_message: 87µs, tunnel_mb: 2.893ms}
    s8-n9: {cores: 4, speed: 1.05, idle_wake: 15µs, node_mbit: 4452, peer_mbit: 1896, standing_queue: 5.467ms, tunnel_message: 65µs, tunnel_mb: 2.557ms}
    s8-n10: {cores: 4, speed: 0.98, idle_wake: 13µs, node_mbit: 3894, peer_mbit: 1797, standing_queue: 5.277ms, tunnel_message: 60µs, tunnel_mb: 2.91ms}
    s8-n11: {cores: 4, speed: 0.97, idle_wake: 8µs, node_mbit: 4343, peer_mbit: 1538, standing_queue: 4.716ms, tunnel_message: 65µs, tunnel_mb: 2.531ms}
    s8-n12: {cores: 4, speed: 1.1, idle_wake: 16µs, node_mbit: 4066, peer_mbit: 2392, standing_queue: 4.63ms, tunnel_message: 63µs, tunnel_mb: 2.646ms}
    s8-n13: {cores: 4, speed: 1.08, idle_wake: 10µs, node_mbit: 4595, peer_mbit: 1521, standing_queue: 6.224ms, tunnel_message: 71µs, tunnel_mb: 2.551ms}
    s8-n14: {cores: 4, speed: 0.75, idle_wake: 11µs, node_mbit: 3487, peer_mbit: 1466, standing_queue: 4.897ms, tunnel_message: 98µs, tunnel_mb: 3.083ms}
    s8-n15: {cores: 4, speed: 1.1, idle_wake: 11µs, node_mbit: 4883, peer_mbit: 2168, standing_queue: 3.778ms, tunnel_message: 59µs, tunnel_mb: 2.4ms}
    s8-n16: {cores: 4, speed: 1.26, idle_wake: 17µs, node_mbit: 4766, peer_mbit: 1414, standing_queue: 5.258ms, tunnel_message: 38µs, tunnel_mb: 2.474ms}
    s8-n17: {cores: 4, speed: 1.02, idle_wake: 14µs, node_mbit: 4016, peer_mbit: 2025, standing_queue: 6.931ms, tunnel_message: 64µs, tunnel_mb: 2.614ms}
    s8-n18: {cores: 4, speed: 0.65, idle_wake: 4µs, node_mbit: 3257, peer_mbit: 1792, standing_queue: 6.547ms, tunnel_message: 112µs, tunnel_mb: 3.357ms}
    s8-n19: {cores: 4, speed: 0.91, idle_wake: 9µs, node_mbit: 3815, peer_mbit: 2143, standing_queue: 7.613ms, tunnel_message: 74µs, tunnel_mb: 2.888ms}
    s9-n0: {cores: 4, speed: 0.91, idle_wake: 22µs, node_mbit: 2599, peer_mbit: 1443, standing_queue: 9.384ms, tunnel_message: 80µs, tunnel_mb: 4.143ms}
    s9-n1: {cores: 4, speed: 1.03, idle_wake: 10µs, node_mbit: 2921, peer_mbit: 1601, standing_queue: 8.867ms, tunnel_message: 68µs, tunnel_mb: 3.206ms}
    s9-n2: {cores: 4, speed: 1.14, idle_wake: 18µs, node_mbit: 3224, peer_mbit: 1818, standing_queue: 7.895ms, tunnel_message: 62µs, tunnel_mb: 3.336ms}
    s9-n3: {cores: 4, speed: 1.19, idle_wake: 11µs, node_mbit: 3338, peer_mbit: 1456, standing_queue: 5.503ms, tunnel_message: 54µs, tunnel_mb: 3.102ms}
    s9-n4: {cores: 4, speed: 0.86, idle_wake: 11µs, node_mbit: 3894, peer_mbit: 1578, standing_queue: 7.075ms, tunnel_message: 80µs, tunnel_mb: 2.791ms}
    s9-n5: {cores: 4, speed: 1.05, idle_wake: 9µs, node_mbit: 2888, peer_mbit: 1688, standing_queue: 6.633ms, tunnel_message: 70µs, tunnel_mb: 2.956ms}
    s9-n6: {cores: 4, speed: 1.12, idle_wake: 13µs, node_mbit: 3860, peer_mbit: 1569, standing_queue: 8.113ms, tunnel_message: 70µs, tunnel_mb: 2.688ms}
    s9-n7: {cores: 4, speed: 0.68, idle_wake: 29µs, node_mbit: 2708, peer_mbit: 1277, standing_queue: 7.672ms, tunnel_message: 227µs, tunnel_mb: 4.889ms}
    s9-n8: {cores: 4, speed: 0.9, idle_wake: 14µs, node_mbit: 3970, peer_mbit: 1469, standing_queue: 5.222ms, tunnel_message: 73µs, tunnel_mb: 2.818ms}
    s9-n9: {cores: 4, speed: 0.84, idle_wake: 21µs, node_mbit: 3723, peer_mbit: 1777, standing_queue: 4.359ms, tunnel_message: 75µs, tunnel_mb: 2.84ms}
    s9-n10: {cores: 4, speed: 1.1, idle_wake: 15µs, node_mbit: 4090, peer_mbit: 1411, standing_queue: 6.191ms, tunnel_message: 64µs, tunnel_mb: 2.585ms}
    s9-n11: {cores: 4, speed: 0.66, idle_wake: 15µs, node_mbit: 3073, peer_mbit: 1254, standing_queue: 5.471ms, tunnel_message: 72µs, tunnel_mb: 2.625ms}
    s9-n12: {cores: 4, speed: 0.98, idle_wake: 13µs, node_mbit: 4469, peer_mbit: 1977, standing_queue: 6.772ms, tunnel_message: 84µs, tunnel_mb: 2.742ms}
    s9-n13: {cores: 4, speed: 0.74, idle_wake: 27µs, node_mbit: 2919, peer_mbit: 969, standing_queue: 8.127ms, tunnel_message: 89µs, tunnel_mb: 3.74ms}
    s9-n14: {cores: 4, speed: 0.87, idle_wake: 17µs, node_mbit: 3243, peer_mbit: 1640, standing_queue: 6.36ms, tunnel_message: 96µs, tunnel_mb: 3.805ms}
    s9-n15: {cores: 4, speed: 1.11, idle_wake: 13µs, node_mbit: 3819, peer_mbit: 2027, standing_queue: 5.784ms, tunnel_message: 68µs, tunnel_mb: 2.953ms}
    s9-n16: {cores: 4, speed: 0.77, idle_wake: 12µs, node_mbit: 3497, peer_mbit: 1451, standing_queue: 6.949ms, tunnel_message: 90µs, tunnel_mb: 3.233ms}
    s9-n17: {cores: 4, speed: 0.86, idle_wake: 22µs, node_mbit: 3313, peer_mbit: 1358, standing_queue: 6.776ms, tunnel_message: 189µs, tunnel_mb: 3.175ms}
    s9-n18: {cores: 4, speed: 1.01, idle_wake: 10µs, node_mbit: 3545, peer_mbit: 1582, standing_queue: 6.124ms, tunnel_message: 77µs, tunnel_mb: 2.961ms}
    s9-n19: {cores: 4, speed: 0.98, idle_wake: 18µs, node_mbit: 3371, peer_mbit: 1953, standing_queue: 10.195ms, tunnel_message: 77µs, tunnel_mb: 2.869ms}
    s10-n0: {cores: 4, speed: 0.82, idle_wake: 14µs, node_mbit: 2908, peer_mbit: 1289, standing_queue: 13.144ms, tunnel_message: 102µs, tunnel_mb: 3.623ms}
    s10-n1: {cores: 4, speed: 0.9, idle_wake: 7µs, node_mbit: 2539, peer_mbit: 1054, standing_queue: 12.372ms, tunnel_message: 88µs, tunnel_mb: 4.146ms}
    s10-n2: {cores: 4, speed: 0.95, idle_wake: 15µs, node_mbit: 2843, peer_mbit: 2166, standing_queue: 6.376ms, tunnel_message: 97µs, tunnel_mb: 3.918ms}
    s10-n3: {cores: 4, speed: 1.23, idle_wake: 12µs, node_mbit: 4507, peer_mbit: 1460, standing_queue: 6.827ms, tunnel_message: 49µs, tunnel_mb: 2.344ms}
    s10-n4: {cores: 4, speed: 0.71, idle_wake: 17µs, node_mbit: 2683, peer_mbit: 1123, standing_queue: 9.043ms, tunnel_message: 137µs, tunnel_mb: 4.187ms}
    s10-n5: {cores: 4, speed: 0.92, idle_wake: 10µs, node_mbit: 3753, peer_mbit: 2056, standing_queue: 5.625ms, tunnel_message: 88µs, tunnel_mb: 2.909ms}
    s10-n6: {cores: 4, speed: 1.11, idle_wake: 12µs, node_mbit: 3684, peer_mbit: 1711, standing_queue: 4.762ms, tunnel_message: 47µs, tunnel_mb: 2.723ms}
    s10-n7: {cores: 4, speed: 1.12, idle_wake: 14µs, node_mbit: 4215, peer_mbit: 2184, standing_queue: 4.821ms, tunnel_message: 60µs, tunnel_mb: 2.587ms}
    s10-n8: {cores: 4, speed: 0.92, idle_wake: 16µs, node_mbit: 3567, peer_mbit: 1858, standing_queue: 7.219ms, tunnel_message: 76µs, tunnel_mb: 3.079ms}
    s10-n9: {cores: 4, speed: 0.83, idle_wake: 18µs, node_mbit: 2890, peer_mbit: 1323, standing_queue: 7.696ms, tunnel_message: 106µs, tunnel_mb: 4.122ms}
    s10-n10: {cores: 4, speed: 0.85, idle_wake: 9µs, node_mbit: 3658, peer_mbit: 1771, standing_queue: 6.086ms, tunnel_message: 74µs, tunnel_mb: 3.094ms}
    s10-n11: {cores: 4, speed: 0.92, idle_wake: 15µs, node_mbit: 3660, peer_mbit: 1383, standing_queue: 7.109ms, tunnel_message: 83µs, tunnel_mb: 3.024ms}
    s10-n12: {cores: 4, speed: 0.68, idle_wake: 13µs, node_mbit: 3027, peer_mbit: 1314, standing_queue: 6.537ms, tunnel_message: 88µs, tunnel_mb: 3.384ms}
    s10-n13: {cores: 4, speed: 0.97, idle_wake: 9µs, node_mbit: 3754, peer_mbit: 1633, standing_queue: 4.901ms, tunnel_message: 59µs, tunnel_mb: 2.868ms}
    s10-n14: {cores: 4, speed: 1.07, idle_wake: 12µs, node_mbit: 4082, peer_mbit: 1876, standing_queue: 12.076ms, tunnel_message: 76µs, tunnel_mb: 2.939ms}
    s10-n15: {cores: 4, speed: 0.9, idle_wake: 14µs, node_mbit: 2575, peer_mbit: 1849, standing_queue: 8.179ms, tunnel_message: 70µs, tunnel_mb: 4.117ms}
    s10-n16: {cores: 4, speed: 0.75, idle_wake: 15µs, node_mbit: 3403, peer_mbit: 1802, standing_queue: 5.513ms, tunnel_message: 110µs, tunnel_mb: 3.339ms}
    s10-n17: {cores: 4, speed: 0.98, idle_wake: 7µs, node_mbit: 4028, peer_mbit: 1498, standing_queue: 5.309ms, tunnel_message: 84µs, tunnel_mb: 2.756ms}
    s10-n18: {cores: 4, speed: 0.88, idle_wake: 19µs, node_mbit: 3677, peer_mbit: 1594, standing_queue: 5.246ms, tunnel_message: 80µs, tunnel_mb: 2.945ms}
    s10-n19: {cores: 4, speed: 1.02, idle_wake: 18µs, node_mbit: 4043, peer_mbit: 1704, standing_queue: 9.222ms, tunnel_message: 78µs, tunnel_mb: 2.759ms}
    s11-n0: {cores: 4, speed: 1.16, idle_wake: 11µs, node_mbit: 2866, peer_mbit: 1754, standing_queue: 10.999ms, tunnel_message: 73µs, tunnel_mb: 3.387ms}
    s11-n1: {cores: 4, speed: 0.88, idle_wake: 15µs, node_mbit: 2556, peer_mbit: 1814, standing_queue: 10.604ms, tunnel_message: 117µs, tunnel_mb: 4.086ms}
    s11-n2: {cores: 4, speed: 0.94, idle_wake: 15µs, node_mbit: 2760, peer_mbit: 1767, standing_queue: 11.381ms, tunnel_message: 80µs, tunnel_mb: 3.822ms}
    s11-n3: {cores: 4, speed: 0.94, idle_wake: 19µs, node_mbit: 2822, peer_mbit: 1819, standing_queue: 6.663ms, tunnel_message: 86µs, tunnel_mb: 3.796ms}
    s11-n4: {cores: 4, speed: 0.97, idle_wake: 16µs, node_mbit: 3729, peer_mbit: 1648, standing_queue: 7.334ms, tunnel_message: 79µs, tunnel_mb: 3.005ms}
    s11-n5: {cores: 4, speed: 0.82, idle_wake: 10µs, node_mbit: 3226, peer_mbit: 1875, standing_queue: 7.217ms, tunnel_message: 102µs, tunnel_mb: 3.314ms}
    s11-n6: {cores: 4, speed: 0.85, idle_wake: 9µs, node_mbit: 2998, peer_mbit: 1622, standing_queue: 7.167ms, tunnel_message: 91µs, tunnel_mb: 3.337ms}
    s11-n7: {cores: 4, speed: 1.01, idle_wake: 9µs, node_mbit: 3534, peer_mbit: 1361, standing_queue: 7.176ms, tunnel_message: 80µs, tunnel_mb: 3.103ms}
    s11-n8: {cores: 4, speed: 0.73, idle_wake: 23µs, node_mbit: 3175, peer_mbit: 1264, standing_queue: 6.014ms, tunnel_message: 91µs, tunnel_mb: 3.463ms}
    s11-n9: {cores: 4, speed: 0.99, idle_wake: 8µs, node_mbit: 3619, peer_mbit: 1873, standing_queue: 7.258ms, tunnel_message: 78µs, tunnel_mb: 2.845ms}
    s11-n10: {cores: 4, speed: 0.77, idle_wake: 20µs, node_mbit: 3102, peer_mbit: 1456, standing_queue: 7.425ms, tunnel_message: 118µs, tunnel_mb: 3.487ms}
    s11-n11: {cores: 4, speed: 1, idle_wake: 14µs, node_mbit: 3384, peer_mbit: 1631, standing_queue: 7.556ms, tunnel_message: 71µs, tunnel_mb: 3.133ms}
    s11-n12: {cores: 4, speed: 0.69, idle_wake: 29µs, node_mbit: 2855, peer_mbit: 1247, standing_queue: 6.755ms, tunnel_message: 205µs, tunnel_mb: 4.14ms}
    s11-n13: {cores: 4, speed: 1.02, idle_wake: 11µs, node_mbit: 3822, peer_mbit: 1727, standing_queue: 5.058ms, tunnel_message: 66µs, tunnel_mb: 2.877ms}
    s11-n14: {cores: 4, speed: 0.88, idle_wake: 12µs, node_mbit: 3626, peer_mbit: 1553, standing_queue: 7.028ms, tunnel_message: 72µs, tunnel_mb: 2.927ms}
    s11-n15: {cores: 4, speed: 0.75, idle_wake: 14µs, node_mbit: 2992, peer_mbit: 1938, standing_queue: 5.762ms, tunnel_message: 94µs, tunnel_mb: 3.346ms}
    s11-n16: {cores: 4, speed: 0.87, idle_wake: 13µs, node_mbit: 3844, peer_mbit: 1983, standing_queue: 6.589ms, tunnel_message: 67µs, tunnel_mb: 3.084ms}
    s11-n17: {cores: 4, speed: 0.97, idle_wake: 11µs, node_mbit: 3298, peer_mbit: 2129, standing_queue: 6.892ms, tunnel_message: 96µs, tunnel_mb: 3.289ms}
    s11-n18: {cores: 4, speed: 0.77, idle_wake: 12µs, node_mbit: 3102, peer_mbit: 1452, standing_queue: 6.862ms, tunnel_message: 95µs, tunnel_mb: 3.541ms}
    s11-n19: {cores: 4, speed: 0.74, idle_wake: 15µs, node_mbit: 3122, peer_mbit: 1286, standing_queue: 7.712ms, tunnel_message: 96µs, tunnel_mb: 3.701ms}
    s12-n0: {cores: 4, speed: 0.76, idle_wake: 26µs, node_mbit: 2674, peer_mbit: 1589, standing_queue: 9.938ms, tunnel_message: 108µs, tunnel_mb: 3.788ms}
    s12-n1: {cores: 4, speed: 0.87, idle_wake: 3µs, node_mbit: 2816, peer_mbit: 1789, standing_queue: 10.417ms, tunnel_message: 94µs, tunnel_mb: 4.151ms}
    s12-n2: {cores: 4, speed: 0.62, idle_wake: 9µs, node_mbit: 3027, peer_mbit: 1701, standing_queue: 7.779ms, tunnel_message: 66µs, tunnel_mb: 3.736ms}
    s12-n3: {cores: 4, speed: 0.81, idle_wake: 30µs, node_mbit: 3252, peer_mbit: 2033, standing_queue: 5.75ms, tunnel_message: 100µs, tunnel_mb: 3.246ms}
    s12-n4: {cores: 4, speed: 0.78, idle_wake: 15µs, node_mbit: 3499, peer_mbit: 1550, standing_queue: 7.81ms, tunnel_message: 87µs, tunnel_mb: 2.95ms}
    s12-n5: {cores: 4, speed: 0.76, idle_wake: 30µs, node_mbit: 2559, peer_mbit: 1109, standing_queue: 9.29ms, tunnel_message: 169µs, tunnel_mb: 3.883ms}
    s12-n6: {cores: 4, speed: 0.84, idle_wake: 12µs, node_mbit: 2794, peer_mbit: 1026, standing_queue: 6.325ms, tunnel_message: 82µs, tunnel_mb: 3.555ms}
    s12-n7: {cores: 4, speed: 1, idle_wake: 13µs, node_mbit: 3920, peer_mbit: 1977, standing_queue: 3.571ms, tunnel_message: 73µs, tunnel_mb: 2.706ms}
    s12-n8: {cores: 4, speed: 0.82, idle_wake: 15µs, node_mbit: 3961, peer_mbit: 1579, standing_queue: 6.234ms, tunnel_message: 74µs, tunnel_mb: 2.772ms}
    s12-n9: {cores: 4, speed: 0.71, idle_wake: 25µs, node_mbit: 3064, peer_mbit: 1831, standing_queue: 8.427ms, tunnel_message: 124µs, tunnel_mb: 3.389ms}
    s12-n10: {cores: 4, speed: 0.68, idle_wake: 41µs, node_mbit: 2769, peer_mbit: 488, standing_queue: 17.228ms, tunnel_message: 125µs, tunnel_mb: 4.848ms}
    s12-n11: {cores: 4, speed: 0.7, idle_wake: 11µs, node_mbit: 3288, peer_mbit: 1910, standing_queue: 7.289ms, tunnel_message: 115µs, tunnel_mb: 3.215ms}
    s12-n12: {cores: 4, speed: 0.71, idle_wake: 15µs, node_mbit: 2844, peer_mbit: 1171, standing_queue: 9.773ms, tunnel_message: 99µs, tunnel_mb: 3.435ms}
    s12-n13: {cores: 4, speed: 0.74, idle_wake: 16µs, node_mbit: 2337, peer_mbit: 919, standing_queue: 9.31ms, tunnel_message: 187µs, tunnel_mb: 4.915ms}
    s12-n14: {cores: 4, speed: 1.03, idle_wake: 13µs, node_mbit: 3155, peer_mbit: 1643, standing_queue: 6.124ms, tunnel_message: 67µs, tunnel_mb: 3.185ms}
    s12-n15: {cores: 4, speed: 0.95, idle_wake: 10µs, node_mbit: 3111, peer_mbit: 1772, standing_queue: 4.848ms, tunnel_message: 72µs, tunnel_mb: 3.311ms}
    s12-n16: {cores: 4, speed: 0.94, idle_wake: 13µs, node_mbit: 3728, peer_mbit: 1846, standing_queue: 6.176ms, tunnel_message: 68µs, tunnel_mb: 2.925ms}
    s12-n17: {cores: 4, speed: 1.03, idle_wake: 10µs, node_mbit: 2827, peer_mbit: 1620, standing_queue: 8.641ms, tunnel_message: 71µs, tunnel_mb: 3.394ms}
    s12-n18: {cores: 4, speed: 0.68, idle_wake: 20µs, node_mbit: 2664, peer_mbit: 1442, standing_queue: 7.764ms, tunnel_message: 144µs, tunnel_mb: 4.279ms}
    s12-n19: {cores: 4, speed: 0.83, idle_wake: 16µs, node_mbit: 3009, peer_mbit: 1305, standing_queue: 12.793ms, tunnel_message: 136µs, tunnel_mb: 3.871ms}
    s13-n0: {cores: 4, speed: 0.9, idle_wake: 9µs, node_mbit: 2830, peer_mbit: 2287, standing_queue: 8.564ms, tunnel_message: 86µs, tunnel_mb: 3.388ms}
    s13-n1: {cores: 4, speed: 0.96, idle_wake: 13µs, node_mbit: 2966, peer_mbit: 1508, standing_queue: 12.152ms, tunnel_message: 82µs, tunnel_mb: 3.212ms}
    s13-n2: {cores: 4, speed: 0.79, idle_wake: 24µs, node_mbit: 2145, peer_mbit: 1422, standing_queue: 12.111ms, tunnel_message: 401µs, tunnel_mb: 6.991ms}
    s13-n3: {cores: 4, speed: 1, idle_wake: 13µs, node_mbit: 3409, peer_mbit: 1877, standing_queue: 6.838ms, tunnel_message: 77µs, tunnel_mb: 3.295ms}
    s13-n4: {cores: 4, speed: 0.75, idle_wake: 21µs, node_mbit: 2915, peer_mbit: 648, standing_queue: 12.236ms, tunnel_message: 112µs, tunnel_mb: 4.183ms}
    s13-n5: {cores: 4, speed: 0.88, idle_wake: 21µs, node_mbit: 2833, peer_mbit: 1679, standing_queue: 7.011ms, tunnel_message: 113µs, tunnel_mb: 3.34ms}
    s13-n6: {cores: 4, speed: 0.98, idle_wake: 13µs, node_mbit: 3711, peer_mbit: 1036, standing_queue: 6.691ms, tunnel_message: 65µs, tunnel_mb: 2.865ms}
    s13-n7: {cores: 4, speed: 0.66, idle_wake: 15µs, node_mbit: 3432, peer_mbit: 1524, standing_queue: 5.592ms, tunnel_message: 106µs, tunnel_mb: 3.538ms}
    s13-n8: {cores: 4, speed: 0.85, idle_wake: 17µs, node_mbit: 3943, peer_mbit: 1840, standing_queue: 5.347ms, tunnel_message: 79µs, tunnel_mb: 3.016ms}
    s13-n9: {cores: 4, speed: 0.83, idle_wake: 10µs, node_mbit: 3781, peer_mbit: 1625, standing_queue: 4.815ms, tunnel_message: 104µs, tunnel_mb: 3.093ms}
    s13-n10: {cores: 4, speed: 1.06, idle_wake: 10µs, node_mbit: 3728, peer_mbit: 1395, standing_queue: 6.46ms, tunnel_message: 70µs, tunnel_mb: 2.978ms}
    s13-n11: {cores: 4, speed: 0.93, idle_wake: 9µs, node_mbit: 3211, peer_mbit: 1651, standing_queue: 8.469ms, tunnel_message: 86µs, tunnel_mb: 3.561ms}
    s13-n12: {cores: 4, speed: 0.77, idle_wake: 13µs, node_mbit: 2729, peer_mbit: 1510, standing_queue: 8.143ms, tunnel_message: 133µs, tunnel_mb: 3.918ms}
    s13-n13: {cores: 4, speed: 0.93, idle_wake: 13µs, node_mbit: 3299, peer_mbit: 1931, standing_queue: 7.04ms, tunnel_message: 80µs, tunnel_mb: 2.915ms}
    s13-n14: {cores: 4, speed: 0.9, idle_wake: 11µs, node_mbit: 3094, peer_mbit: 1703, standing_queue: 5.076ms, tunnel_message: 132µs, tunnel_mb: 3.498ms}
    s13-n15: {cores: 4, speed: 1.18, idle_wake: 25µs, node_mbit: 5116, peer_mbit: 1649, standing_queue: 5.442ms, tunnel_message: 101µs, tunnel_mb: 2.61ms}
    s13-n16: {cores: 4, speed: 1.09, idle_wake: 11µs, node_mbit: 3519, peer_mbit: 1239, standing_queue: 6.722ms, tunnel_message: 70µs, tunnel_mb: 3.106ms}
    s13-n17: {cores: 4, speed: 0.8, idle_wake: 20µs, node_mbit: 3134, peer_mbit: 1641, standing_queue: 8.199ms, tunnel_message: 101µs, tunnel_mb: 3.76ms}
    s13-n18: {cores: 4, speed: 0.89, idle_wake: 11µs, node_mbit: 2987, peer_mbit: 1212, standing_queue: 8.358ms, tunnel_message: 80µs, tunnel_mb: 3.283ms}
    s13-n19: {cores: 4, speed: 0.65, idle_wake: 13µs, node_mbit: 2635, peer_mbit: 1370, standing_queue: 9.683ms, tunnel_message: 153µs, tunnel_mb: 4.338ms}
    s14-n0: {cores: 4, speed: 0.72, idle_wake: 13µs, node_mbit: 2894, peer_mbit: 1124, standing_queue: 11.551ms, tunnel_message: 223µs, tunnel_mb: 4.369ms}
    s14-n1: {cores: 4, speed: 0.8, idle_wake: 13µs, node_mbit: 2529, peer_mbit: 1297, standing_queue: 10.701ms, tunnel_message: 78µs, tunnel_mb: 5.196ms}
    s14-n2: {cores: 4, speed: 0.85, idle_wake: 16µs, node_mbit: 2943, peer_mbit: 1829, standing_queue: 7.993ms, tunnel_message: 113µs, tunnel_mb: 3.557ms}
    s14-n3: {cores: 4, speed: 0.8, idle_wake: 20µs, node_mbit: 3265, peer_mbit: 866, standing_queue: 5.788ms, tunnel_message: 92µs, tunnel_mb: 3.151ms}
    s14-n4: {cores: 4, speed: 0.91, idle_wake: 12µs, node_mbit: 3577, peer_mbit: 1587, standing_queue: 4.778ms, tunnel_message: 86µs, tunnel_mb: 3.005ms}
    s14-n5: {cores: 4, speed: 1.1, idle_wake: 15µs, node_mbit: 4092, peer_mbit: 1521, standing_queue: 5.266ms, tunnel_message: 72µs, tunnel_mb: 2.66ms}
    s14-n6: {cores: 4, speed: 0.83, idle_wake: 17µs, node_mbit: 3327, peer_mbit: 1746, standing_queue: 7.605ms, tunnel_message: 98µs, tunnel_mb: 3.188ms}
    s14-n7: {cores: 4, speed: 0.79, idle_wake: 13µs, node_mbit: 3044, peer_mbit: 1630, standing_queue: 5.721ms, tunnel_message: 258µs, tunnel_mb: 4.083ms}
    s14-n8: {cores: 4, speed: 1, idle_wake: 17µs, node_mbit: 3940, peer_mbit: 1416, standing_queue: 8.171ms, tunnel_message: 73µs, tunnel_mb: 2.88ms}
    s14-n9: {cores: 4, speed: 0.72, idle_wake: 16µs, node_mbit: 2755, peer_mbit: 1890, standing_queue: 7.497ms, tunnel_message: 100µs, tunnel_mb: 3.143ms}
    s14-n10: {cores: 4, speed: 1.09, idle_wake: 10µs, node_mbit: 3261, peer_mbit: 1403, standing_queue: 8.31ms, tunnel_message: 89µs, tunnel_mb: 2.946ms}
    s14-n11: {cores: 4, speed: 0.79, idle_wake: 11µs, node_mbit: 2859, peer_mbit: 2027, standing_queue: 5.958ms, tunnel_message: 92µs, tunnel_mb: 3.055ms}
    s14-n12: {cores: 4, speed: 1.13, idle_wake: 10µs, node_mbit: 4013, peer_mbit: 2103, standing_queue: 4.534ms, tunnel_message: 56µs, tunnel_mb: 2.622ms}
    s14-n13: {cores: 4, speed: 0.92, idle_wake: 15µs, node_mbit: 3996, peer_mbit: 1790, standing_queue: 6.682ms, tunnel_message: 60µs, tunnel_mb: 2.75ms}
    s14-n14: {cores: 4, speed: 0.83, idle_wake: 14µs, node_mbit: 3119, peer_mbit: 1497, standing_queue: 8.617ms, tunnel_message: 72µs, tunnel_mb: 3.35ms}
    s14-n15: {cores: 4, speed: 0.76, idle_wake: 48µs, node_mbit: 2499, peer_mbit: 1430, standing_queue: 8.508ms, tunnel_message: 325µs, tunnel_mb: 5.317ms}
    s14-n16: {cores: 4, speed: 0.84, idle_wake: 27µs, node_mbit: 3089, peer_mbit: 1701, standing_queue: 6.618ms, tunnel_message: 123µs, tunnel_mb: 3.399ms}
    s14-n17: {cores: 4, speed: 0.8, idle_wake: 17µs, node_mbit: 3256, peer_mbit: 1783, standing_queue: 6.841ms, tunnel_message: 95µs, tunnel_mb: 3.456ms}
    s14-n18: {cores: 4, speed: 0.95, idle_wake: 10µs, node_mbit: 3013, peer_mbit: 1815, standing_queue: 8.072ms, tunnel_message: 83µs, tunnel_mb: 3.079ms}
    s14-n19: {cores: 4, speed: 0.87, idle_wake: 17µs, node_mbit: 2638, peer_mbit: 544, standing_queue: 10.253ms, tunnel_message: 82µs, tunnel_mb: 3.861ms}
    s15-n0: {cores: 4, speed: 0.68, idle_wake: 37µs, node_mbit: 2354, peer_mbit: 1231, standing_queue: 13.293ms, tunnel_message: 197µs, tunnel_mb: 4.379ms}
    s15-n1: {cores: 4, speed: 0.42, idle_wake: 12µs, node_mbit: 2165, peer_mbit: 1816, standing_queue: 11.13ms, tunnel_message: 91µs, tunnel_mb: 3.539ms}
    s15-n2: {cores: 4, speed: 0.69, idle_wake: 17µs, node_mbit: 3320, peer_mbit: 1822, standing_queue: 6.786ms, tunnel_message: 81µs, tunnel_mb: 3.376ms}
    s15-n3: {cores: 4, speed: 0.96, idle_wake: 15µs, node_mbit: 3841, peer_mbit: 1818, standing_queue: 5.168ms, tunnel_message: 87µs, tunnel_mb: 3.158ms}
    s15-n4: {cores: 4, speed: 0.89, idle_wake: 12µs, node_mbit: 4212, peer_mbit: 2148, standing_queue: 3.789ms, tunnel_message: 79µs, tunnel_mb: 2.752ms}
    s15-n5: {cores: 4, speed: 0.93, idle_wake: 9µs, node_mbit: 4541, peer_mbit: 1782, standing_queue: 5.902ms, tunnel_message: 63µs, tunnel_mb: 2.382ms}
    s15-n6: {cores: 4, speed: 0.91, idle_wake: 15µs, node_mbit: 3010, peer_mbit: 1117, standing_queue: 7.191ms, tunnel_message: 85µs, tunnel_mb: 3.25ms}
    s15-n7: {cores: 4, speed: 0.88, idle_wake: 19µs, node_mbit: 3162, peer_mbit: 1336, standing_queue: 7.243ms, tunnel_message: 111µs, tunnel_mb: 3.657ms}
    s15-n8: {cores: 4, speed: 0.8, idle_wake: 19µs, node_mbit: 3520, peer_mbit: 1524, standing_queue: 5.274ms, tunnel_message: 90µs, tunnel_mb: 2.993ms}
    s15-n9: {cores: 4, speed: 1.07, idle_wake: 15µs, node_mbit: 4169, peer_mbit: 884, standing_queue: 6.669ms, tunnel_message: 66µs, tunnel_mb: 2.552ms}
    s15-n10: {cores: 4, speed: 0.79, idle_wake: 16µs, node_mbit: 2607, peer_mbit: 626, standing_queue: 7.288ms, tunnel_message: 100µs, tunnel_mb: 3.64ms}
    s15-n11: {cores: 4, speed: 1.19, idle_wake: 10µs, node_mbit: 4708, peer_mbit: 1594, standing_queue: 5.337ms, tunnel_message: 52µs, tunnel_mb: 2.264ms}
    s15-n12: {cores: 4, speed: 0.67, idle_wake: 19µs, node_mbit: 3455, peer_mbit: 1770, standing_queue: 5.465ms, tunnel_message: 82µs, tunnel_mb: 3.045ms}
    s15-n13: {cores: 4, speed: 1.1, idle_wake: 13µs, node_mbit: 4060, peer_mbit: 1688, standing_queue: 9.138ms, tunnel_message: 66µs, tunnel_mb: 2.699ms}
    s15-n14: {cores: 4, speed: 0.9, idle_wake: 14µs, node_mbit: 2451, peer_mbit: 1616, standing_queue: 7.619ms, tunnel_message: 79µs, tunnel_mb: 3.894ms}
    s15-n15: {cores: 4, speed: 0.55, idle_wake: 12µs, node_mbit: 4105, peer_mbit: 1310, standing_queue: 6.487ms, tunnel_message: 82µs, tunnel_mb: 2.828ms}
    s15-n16: {cores: 4, speed: 0.91, idle_wake: 5µs, node_mbit: 3246, peer_mbit: 1470, standing_queue: 6.708ms, tunnel_message: 93µs, tunnel_mb: 3.19ms}
    s15-n17: {cores: 4, speed: 0.97, idle_wake: 8µs, node_mbit: 3491, peer_mbit: 2123, standing_queue: 4.701ms, tunnel_message: 75µs, tunnel_mb: 3.027ms}
    s15-n18: {cores: 4, speed: 1.12, idle_wake: 15µs, node_mbit: 4798, peer_mbit: 345, standing_queue: 8.238ms, tunnel_message: 65µs, tunnel_mb: 2.395ms}
    s15-n19: {cores: 4, speed: 0.83, idle_wake: 18µs, node_mbit: 3082, peer_mbit: 323, standing_queue: 9.989ms, tunnel_message: 97µs, tunnel_mb: 3.494ms}
