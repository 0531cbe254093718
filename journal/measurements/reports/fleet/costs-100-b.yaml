cores: 4
speed: 0.69
idle_wake: 12µs
node_mbit: 2637
peer_mbit: 2038
standing_queue: 8.888ms
tunnel_message: 120µs
tunnel_mb: 5.082ms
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
node_rtt: 1.444ms
site_rtts:
    - - 1.444ms
      - 19.493ms
      - 39.406ms
      - 59.374ms
      - 29.303ms
    - - 19.493ms
      - 1.444ms
      - 29.447ms
      - 49.165ms
      - 39.136ms
    - - 39.406ms
      - 29.447ms
      - 1.444ms
      - 9.162ms
      - 29.232ms
    - - 59.374ms
      - 49.165ms
      - 9.162ms
      - 1.444ms
      - 39.155ms
    - - 29.303ms
      - 39.136ms
      - 29.232ms
      - 39.155ms
      - 1.444ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 6, speed: 0.63, idle_wake: 2µs, node_mbit: 2169, peer_mbit: 2171, standing_queue: 11.116ms, tunnel_message: 249µs, tunnel_mb: 8.802ms}
    s0-n1: {cores: 6, speed: 0.65, idle_wake: 7µs, node_mbit: 2463, peer_mbit: 2222, standing_queue: 10.43ms, tunnel_message: 204µs, tunnel_mb: 6.271ms}
    s0-n2: {cores: 6, speed: 0.82, idle_wake: 4µs, node_mbit: 2348, peer_mbit: 1436, standing_queue: 13.058ms, tunnel_message: 337µs, tunnel_mb: 8.053ms}
    s0-n3: {cores: 6, speed: 0.6, idle_wake: 12µs, node_mbit: 2209, peer_mbit: 2797, standing_queue: 8.12ms, tunnel_message: 223µs, tunnel_mb: 7.471ms}
    s0-n4: {cores: 6, speed: 1.07, idle_wake: 7µs, node_mbit: 2721, peer_mbit: 3283, standing_queue: 5.635ms, tunnel_message: 59µs, tunnel_mb: 4.557ms}
    s0-n5: {cores: 6, speed: 0.7, idle_wake: 18µs, node_mbit: 2930, peer_mbit: 2008, standing_queue: 9.957ms, tunnel_message: 118µs, tunnel_mb: 6.476ms}
    s0-n6: {cores: 6, speed: 0.63, idle_wake: 87µs, node_mbit: 2038, peer_mbit: 2373, standing_queue: 8.953ms, tunnel_message: 520µs, tunnel_mb: 9.543ms}
    s0-n7: {cores: 6, speed: 0.59, idle_wake: 7µs, node_mbit: 2460, peer_mbit: 1197, standing_queue: 7.857ms, tunnel_message: 378µs, tunnel_mb: 7.198ms}
    s0-n8: {cores: 6, speed: 0.58, idle_wake: 40µs, node_mbit: 2223, peer_mbit: 1588, standing_queue: 8.479ms, tunnel_message: 301µs, tunnel_mb: 6.139ms}
    s0-n9: {cores: 6, speed: 0.47, idle_wake: 12µs, node_mbit: 2660, peer_mbit: 2016, standing_queue: 9.429ms, tunnel_message: 76µs, tunnel_mb: 5.223ms}
    s0-n10: {cores: 6, speed: 0.65, idle_wake: 8µs, node_mbit: 2110, peer_mbit: 1856, standing_queue: 11.38ms, tunnel_message: 452µs, tunnel_mb: 8.242ms}
    s0-n11: {cores: 6, speed: 0.92, idle_wake: 11µs, node_mbit: 2204, peer_mbit: 1999, standing_queue: 10.36ms, tunnel_message: 109µs, tunnel_mb: 6.159ms}
    s0-n12: {cores: 6, speed: 0.69, idle_wake: 27µs, node_mbit: 2095, peer_mbit: 2429, standing_queue: 9.796ms, tunnel_message: 99µs, tunnel_mb: 5.402ms}
    s0-n13: {cores: 6, speed: 0.71, idle_wake: 258µs, node_mbit: 2237, peer_mbit: 1219, standing_queue: 11.933ms, tunnel_message: 422µs, tunnel_mb: 8.677ms}
    s0-n14: {cores: 6, speed: 0.55, idle_wake: 9µs, node_mbit: 1857, peer_mbit: 1160, standing_queue: 11.985ms, tunnel_message: 541µs, tunnel_mb: 11.67ms}
    s0-n15: {cores: 6, speed: 0.81, idle_wake: 14µs, node_mbit: 2221, peer_mbit: 1995, standing_queue: 10.225ms, tunnel_message: 74µs, tunnel_mb: 5.539ms}
    s0-n16: {cores: 6, speed: 0.48, idle_wake: 46µs, node_mbit: 1949, peer_mbit: 1807, standing_queue: 13.209ms, tunnel_message: 359µs, tunnel_mb: 8.807ms}
    s0-n17: {cores: 6, speed: 0.7, idle_wake: 12µs, node_mbit: 2286, peer_mbit: 2271, standing_queue: 9.756ms, tunnel_message: 169µs, tunnel_mb: 7.884ms}
    s0-n18: {cores: 6, speed: 0.73, idle_wake: 12µs, node_mbit: 2215, peer_mbit: 1813, standing_queue: 16.398ms, tunnel_message: 103µs, tunnel_mb: 5.299ms}
    s0-n19: {cores: 6, speed: 0.64, idle_wake: 9µs, node_mbit: 2086, peer_mbit: 1637, standing_queue: 12.225ms, tunnel_message: 409µs, tunnel_mb: 9.552ms}
    s1-n0: {cores: 4, speed: 0.67, idle_wake: 21µs, node_mbit: 2883, peer_mbit: 1951, standing_queue: 7.735ms, tunnel_message: 107µs, tunnel_mb: 4.613ms}
    s1-n1: {cores: 4, speed: 0.66, idle_wake: 13µs, node_mbit: 2488, peer_mbit: 1939, standing_queue: 9.651ms, tunnel_message: 95µs, tunnel_mb: 5.365ms}
    s1-n2: {cores: 4, speed: 0.73, idle_wake: 20µs, node_mbit: 2955, peer_mbit: 2629, standing_queue: 8.062ms, tunnel_message: 184µs, tunnel_mb: 4.867ms}
    s1-n3: {cores: 4, speed: 0.69, idle_wake: 14µs, node_mbit: 2630, peer_mbit: 2434, standing_queue: 7.199ms, tunnel_message: 87µs, tunnel_mb: 4.865ms}
    s1-n4: {cores: 4, speed: 0.62, idle_wake: 8µs, node_mbit: 2531, peer_mbit: 2976, standing_queue: 7.66ms, tunnel_message: 118µs, tunnel_mb: 4.998ms}
    s1-n5: {cores: 4, speed: 0.89, idle_wake: 8µs, node_mbit: 2973, peer_mbit: 3452, standing_queue: 5.061ms, tunnel_message: 69µs, tunnel_mb: 4.143ms}
    s1-n6: {cores: 4, speed: 1.08, idle_wake: 7µs, node_mbit: 3826, peer_mbit: 2078, standing_queue: 9.12ms, tunnel_message: 68µs, tunnel_mb: 3.85ms}
    s1-n7: {cores: 4, speed: 0.47, idle_wake: 30µs, node_mbit: 2079, peer_mbit: 2172, standing_queue: 11.437ms, tunnel_message: 140µs, tunnel_mb: 5.965ms}
    s1-n8: {cores: 4, speed: 0.71, idle_wake: 15µs, node_mbit: 2477, peer_mbit: 1908, standing_queue: 12.795ms, tunnel_message: 172µs, tunnel_mb: 6.185ms}
    s1-n9: {cores: 4, speed: 0.56, idle_wake: 11µs, node_mbit: 2069, peer_mbit: 1535, standing_queue: 10.64ms, tunnel_message: 113µs, tunnel_mb: 6.315ms}
    s1-n10: {cores: 4, speed: 0.64, idle_wake: 21µs, node_mbit: 2404, peer_mbit: 2568, standing_queue: 8.553ms, tunnel_message: 89µs, tunnel_mb: 4.722ms}
    s1-n11: {cores: 4, speed: 0.73, idle_wake: 14µs, node_mbit: 2569, peer_mbit: 1521, standing_queue: 8.829ms, tunnel_message: 79µs, tunnel_mb: 4.948ms}
    s1-n12: {cores: 4, speed: 0.73, idle_wake: 20µs, node_mbit: 2584, peer_mbit: 2070, standing_queue: 8.334ms, tunnel_message: 195µs, tunnel_mb: 5.077ms}
    s1-n13: {cores: 4, speed: 0.78, idle_wake: 12µs, node_mbit: 2409, peer_mbit: 2038, standing_queue: 8.673ms, tunnel_message: 111µs, tunnel_mb: 5.306ms}
    s1-n14: {cores: 4, speed: 0.75, idle_wake: 11µs, node_mbit: 2549, peer_mbit: 1764, standing_queue: 8.241ms, tunnel_message: 118µs, tunnel_mb: 4.972ms}
    s1-n15: {cores: 4, speed: 0.63, idle_wake: 116µs, node_mbit: 2493, peer_mbit: 1943, standing_queue: 10.369ms, tunnel_message: 246µs, tunnel_mb: 6.265ms}
    s1-n16: {cores: 4, speed: 0.54, idle_wake: 52µs, node_mbit: 2224, peer_mbit: 1593, standing_queue: 11.956ms, tunnel_message: 171µs, tunnel_mb: 6.174ms}
    s1-n17: {cores: 4, speed: 0.64, idle_wake: 1µs, node_mbit: 2294, peer_mbit: 1726, standing_queue: 12.37ms, tunnel_message: 288µs, tunnel_mb: 6.288ms}
    s1-n18: {cores: 4, speed: 0.67, idle_wake: 14µs, node_mbit: 2637, peer_mbit: 2118, standing_queue: 11.327ms, tunnel_message: 263µs, tunnel_mb: 5.787ms}
    s1-n19: {cores: 4, speed: 0.67, idle_wake: 13µs, node_mbit: 2702, peer_mbit: 2402, standing_queue: 7.316ms, tunnel_message: 112µs, tunnel_mb: 5.055ms}
    s2-n0: {cores: 4, speed: 0.7, idle_wake: 5µs, node_mbit: 3374, peer_mbit: 2234, standing_queue: 5.836ms, tunnel_message: 126µs, tunnel_mb: 4.109ms}
    s2-n1: {cores: 4, speed: 0.69, idle_wake: 11µs, node_mbit: 2879, peer_mbit: 2721, standing_queue: 6.115ms, tunnel_message: 77µs, tunnel_mb: 4.587ms}
    s2-n2: {cores: 4, speed: 0.88, idle_wake: 7µs, node_mbit: 2980, peer_mbit: 2092, standing_queue: 6.685ms, tunnel_message: 80µs, tunnel_mb: 4.443ms}
    s2-n3: {cores: 4, speed: 0.92, idle_wake: 7µs, node_mbit: 2938, peer_mbit: 2113, standing_queue: 6.697ms, tunnel_message: 167µs, tunnel_mb: 4.542ms}
    s2-n4: {cores: 4, speed: 0.57, idle_wake: 19µs, node_mbit: 3164, peer_mbit: 1767, standing_queue: 10.417ms, tunnel_message: 94µs, tunnel_mb: 4.519ms}
    s2-n5: {cores: 4, speed: 0.69, idle_wake: 5µs, node_mbit: 2103, peer_mbit: 1756, standing_queue: 10.794ms, tunnel_message: 145µs, tunnel_mb: 6.457ms}
    s2-n6: {cores: 4, speed: 0.73, idle_wake: 9µs, node_mbit: 2900, peer_mbit: 2651, standing_queue: 5.436ms, tunnel_message: 93µs, tunnel_mb: 4.849ms}
    s2-n7: {cores: 4, speed: 0.86, idle_wake: 9µs, node_mbit: 3642, peer_mbit: 1811, standing_queue: 8.88ms, tunnel_message: 66µs, tunnel_mb: 4.024ms}
    s2-n8: {cores: 4, speed: 0.62, idle_wake: 12µs, node_mbit: 2029, peer_mbit: 1777, standing_queue: 10.395ms, tunnel_message: 291µs, tunnel_mb: 6.822ms}
    s2-n9: {cores: 4, speed: 0.67, idle_wake: 12µs, node_mbit: 2569, peer_mbit: 1459, standing_queue: 12.152ms, tunnel_message: 368µs, tunnel_mb: 5.55ms}
    s2-n10: {cores: 4, speed: 0.47, idle_wake: 16µs, node_mbit: 1873, peer_mbit: 1792, standing_queue: 11.309ms, tunnel_message: 183µs, tunnel_mb: 6.92ms}
    s2-n11: {cores: 4, speed: 0.7, idle_wake: 18µs, node_mbit: 2406, peer_mbit: 1838, standing_queue: 10.357ms, tunnel_message: 116µs, tunnel_mb: 5.024ms}
    s2-n12: {cores: 4, speed: 0.57, idle_wake: 24µs, node_mbit: 2168, peer_mbit: 1562, standing_queue: 7.817ms, tunnel_message: 158µs, tunnel_mb: 5.515ms}
    s2-n13: {cores: 4, speed: 0.7, idle_wake: 15µs, node_mbit: 2830, peer_mbit: 1783, standing_queue: 11.322ms, tunnel_message: 125µs, tunnel_mb: 4.909ms}
    s2-n14: {cores: 4, speed: 0.6, idle_wake: 111µs, node_mbit: 2036, peer_mbit: 1600, standing_queue: 14.675ms, tunnel_message: 254µs, tunnel_mb: 6.366ms}
    s2-n15: {cores: 4, speed: 0.71, idle_wake: 24µs, node_mbit: 2403, peer_mbit: 1864, standing_queue: 9.219ms, tunnel_message: 283µs, tunnel_mb: 6.397ms}
    s2-n16: {cores: 4, speed: 0.82, idle_wake: 10µs, node_mbit: 2909, peer_mbit: 2245, standing_queue: 8.156ms, tunnel_message: 110µs, tunnel_mb: 3.879ms}
    s2-n17: {cores: 4, speed: 0.67, idle_wake: 26µs, node_mbit: 2595, peer_mbit: 1008, standing_queue: 12.507ms, tunnel_message: 119µs, tunnel_mb: 5.164ms}
    s2-n18: {cores: 4, speed: 0.56, idle_wake: 352µs, node_mbit: 1881, peer_mbit: 907, standing_queue: 11.637ms, tunnel_message: 633µs, tunnel_mb: 9.817ms}
    s2-n19: {cores: 4, speed: 0.59, idle_wake: 26µs, node_mbit: 2910, peer_mbit: 3421, standing_queue: 6.683ms, tunnel_message: 94µs, tunnel_mb: 4.869ms}
    s3-n0: {cores: 4, speed: 0.85, idle_wake: 7µs, node_mbit: 4023, peer_mbit: 2478, standing_queue: 7.264ms, tunnel_message: 41µs, tunnel_mb: 3.751ms}
    s3-n1: {cores: 4, speed: 0.82, idle_wake: 16µs, node_mbit: 2895, peer_mbit: 2428, standing_queue: 8.483ms, tunnel_message: 115µs, tunnel_mb: 4.938ms}
    s3-n2: {cores: 4, speed: 0.71, idle_wake: 46µs, node_mbit: 2875, peer_mbit: 2777, standing_queue: 8.377ms, tunnel_message: 97µs, tunnel_mb: 4.766ms}
    s3-n3: {cores: 4, speed: 0.64, idle_wake: 14µs, node_mbit: 2821, peer_mbit: 2148, standing_queue: 8.302ms, tunnel_message: 100µs, tunnel_mb: 4.82ms}
    s3-n4: {cores: 4, speed: 0.66, idle_wake: 10µs, node_mbit: 2910, peer_mbit: 2304, standing_queue: 7.8ms, tunnel_message: 149µs, tunnel_mb: 5.131ms}
    s3-n5: {cores: 4, speed: 0.81, idle_wake: 17µs, node_mbit: 3254, peer_mbit: 2206, standing_queue: 8.006ms, tunnel_message: 82µs, tunnel_mb: 4.246ms}
    s3-n6: {cores: 4, speed: 0.7, idle_wake: 12µs, node_mbit: 2876, peer_mbit: 2193, standing_queue: 7.731ms, tunnel_message: 156µs, tunnel_mb: 5.033ms}
    s3-n7: {cores: 4, speed: 0.68, idle_wake: 9µs, node_mbit: 2635, peer_mbit: 1473, standing_queue: 10.817ms, tunnel_message: 289µs, tunnel_mb: 5.471ms}
    s3-n8: {cores: 4, speed: 0.59, idle_wake: 14µs, node_mbit: 2104, peer_mbit: 1421, standing_queue: 10.601ms, tunnel_message: 118µs, tunnel_mb: 5.845ms}
    s3-n9: {cores: 4, speed: 0.65, idle_wake: 16µs, node_mbit: 2855, peer_mbit: 2498, standing_queue: 5.846ms, tunnel_message: 167µs, tunnel_mb: 5.192ms}
    s3-n10: {cores: 4, speed: 0.84, idle_wake: 9µs, node_mbit: 3608, peer_mbit: 2591, standing_queue: 6.422ms, tunnel_message: 71µs, tunnel_mb: 3.833ms}
    s3-n11: {cores: 4, speed: 0.85, idle_wake: 14µs, node_mbit: 2820, peer_mbit: 2206, standing_queue: 8.888ms, tunnel_message: 82µs, tunnel_mb: 4.428ms}
    s3-n12: {cores: 4, speed: 0.68, idle_wake: 21µs, node_mbit: 2725, peer_mbit: 1973, standing_queue: 10.121ms, tunnel_message: 148µs, tunnel_mb: 5.186ms}
    s3-n13: {cores: 4, speed: 0.6, idle_wake: 12µs, node_mbit: 2745, peer_mbit: 1928, standing_queue: 8.919ms, tunnel_message: 139µs, tunnel_mb: 5.415ms}
    s3-n14: {cores: 4, speed: 0.76, idle_wake: 7µs, node_mbit: 3131, peer_mbit: 3100, standing_queue: 5.695ms, tunnel_message: 95µs, tunnel_mb: 4.675ms}
    s3-n15: {cores: 4, speed: 0.92, idle_wake: 13µs, node_mbit: 3736, peer_mbit: 2298, standing_queue: 9.71ms, tunnel_message: 47µs, tunnel_mb: 3.76ms}
    s3-n16: {cores: 4, speed: 0.7, idle_wake: 9µs, node_mbit: 2401, peer_mbit: 1906, standing_queue: 11.49ms, tunnel_message: 211µs, tunnel_mb: 5.123ms}
    s3-n17: {cores: 4, speed: 0.59, idle_wake: 4µs, node_mbit: 3024, peer_mbit: 2410, standing_queue: 6.455ms, tunnel_message: 131µs, tunnel_mb: 4.748ms}
    s3-n18: {cores: 4, speed: 0.89, idle_wake: 14µs, node_mbit: 3878, peer_mbit: 2469, standing_queue: 4.499ms, tunnel_message: 83µs, tunnel_mb: 3.579ms}
    s3-n19: {cores: 4, speed: 0.87, idle_wake: 15µs, node_mbit: 3709, peer_mbit: 2936, standing_queue: 4.065ms, tunnel_message: 73µs, tunnel_mb: 3.749ms}
    s4-n0: {cores: 4, speed: 0.72, idle_wake: 10µs, node_mbit: 2745, peer_mbit: 1864, standing_queue: 5.735ms, tunnel_message: 184µs, tunnel_mb: 5.314ms}
    s4-n1: {cores: 4, speed: 0.94, idle_wake: 14µs, node_mbit: 3342, peer_mbit: 1700, standing_queue: 7.34ms, tunnel_message: 97µs, tunnel_mb: 3.952ms}
    s4-n2: {cores: 4, speed: 0.63, idle_wake: 85µs, node_mbit: 2587, peer_mbit: 1755, standing_queue: 9.769ms, tunnel_message: 395µs, tunnel_mb: 6.233ms}
    s4-n3: {cores: 4, speed: 0.87, idle_wake: 2µs, node_mbit: 2679, peer_mbit: 2051, standing_queue: 6.976ms, tunnel_message: 80µs, tunnel_mb: 4.735ms}
    s4-n4: {cores: 4, speed: 0.74, idle_wake: 41µs, node_mbit: 2920, peer_mbit: 2237, standing_queue: 7.99ms, tunnel_message: 130µs, tunnel_mb: 4.092ms}
    s4-n5: {cores: 4, speed: 0.6, idle_wake: 9µs, node_mbit: 3142, peer_mbit: 1944, standing_queue: 5.714ms, tunnel_message: 119µs, tunnel_mb: 4.57ms}
    s4-n6: {cores: 4, speed: 0.8, idle_wake: 2µs, node_mbit: 3330, peer_mbit: 2523, standing_queue: 9.194ms, tunnel_message: 69µs, tunnel_mb: 3.819ms}
    s4-n7: {cores: 4, speed: 0.63, idle_wake: 12µs, node_mbit: 2856, peer_mbit: 2485, standing_queue: 8.038ms, tunnel_message: 148µs, tunnel_mb: 4.838ms}
    s4-n8: {cores: 4, speed: 0.67, idle_wake: 14µs, node_mbit: 2750, peer_mbit: 2453, standing_queue: 8.137ms, tunnel_message: 97µs, tunnel_mb: 4.435ms}
    s4-n9: {cores: 4, speed: 0.79, idle_wake: 16µs, node_mbit: 2754, peer_mbit: 1811, standing_queue: 8.954ms, tunnel_message: 156µs, tunnel_mb: 5.082ms}
    s4-n10: {cores: 4, speed: 0.71, idle_wake: 19µs, node_mbit: 2491, peer_mbit: 2228, standing_queue: 7.131ms, tunnel_message: 165µs, tunnel_mb: 5.734ms}
    s4-n11: {cores: 4, speed: 0.84, idle_wake: 8µs, node_mbit: 3283, peer_mbit: 2604, standing_queue: 6.217ms, tunnel_message: 178µs, tunnel_mb: 4.479ms}
    s4-n12: {cores: 4, speed: 0.91, idle_wake: 9µs, node_mbit: 2824, peer_mbit: 3153, standing_queue: 5.973ms, tunnel_message: 90µs, tunnel_mb: 4.77ms}
    s4-n13: {cores: 4, speed: 0.92, idle_wake: 4µs, node_mbit: 3600, peer_mbit: 2466, standing_queue: 5.798ms, tunnel_message: 85µs, tunnel_mb: 3.794ms}
    s4-n14: {cores: 4, speed: 0.8, idle_wake: 8µs, node_mbit: 3045, peer_mbit: 2564, standing_queue: 8.108ms, tunnel_message: 93µs, tunnel_mb: 4.787ms}
    s4-n15: {cores: 4, speed: 0.73, idle_wake: 12µs, node_mbit: 2828, peer_mbit: 992, standing_queue: 19.135ms, tunnel_message: 125µs, tunnel_mb: 5.584ms}
    s4-n16: {cores: 4, speed: 0.44, idle_wake: 442µs, node_mbit: 1198, peer_mbit: 1192, standing_queue: 17.85ms, tunnel_message: 636µs, tunnel_mb: 15.955ms}
    s4-n17: {cores: 4, speed: 0.79, idle_wake: 6µs, node_mbit: 3091, peer_mbit: 1581, standing_queue: 14.194ms, tunnel_message: 112µs, tunnel_mb: 4.408ms}
    s4-n18: {cores: 4, speed: 0.64, idle_wake: 150µs, node_mbit: 1639, peer_mbit: 1023, standing_queue: 15.835ms, tunnel_message: 380µs, tunnel_mb: 11.108ms}
    s4-n19: {cores: 4, speed: 0.67, idle_wake: 7µs, node_mbit: 2536, peer_mbit: 2534, standing_queue: 9.104ms, tunnel_message: 120µs, tunnel_mb: 5.003ms}
