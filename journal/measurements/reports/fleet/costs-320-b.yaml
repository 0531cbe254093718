cores: 4
speed: 0.72
idle_wake: 14µs
node_mbit: 2822
peer_mbit: 1334
standing_queue: 8.589ms
tunnel_message: 125µs
tunnel_mb: 4.534ms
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
node_rtt: 1.35ms
site_rtts:
    - - 1.35ms
      - 9.984ms
      - 20.099ms
      - 30.231ms
      - 39.987ms
      - 49.834ms
      - 59.582ms
      - 59.789ms
      - 1.988ms
      - 10.183ms
      - 20.107ms
      - 29.864ms
      - 39.821ms
      - 50.135ms
      - 60.026ms
      - 60.098ms
    - - 9.984ms
      - 1.35ms
      - 9.875ms
      - 19.989ms
      - 29.954ms
      - 39.733ms
      - 49.954ms
      - 60.678ms
      - 9.561ms
      - 1.834ms
      - 9.517ms
      - 19.654ms
      - 29.931ms
      - 39.864ms
      - 49.829ms
      - 59.985ms
    - - 20.099ms
      - 9.875ms
      - 1.35ms
      - 10.019ms
      - 19.828ms
      - 29.937ms
      - 40.349ms
      - 50.087ms
      - 20.096ms
      - 9.743ms
      - 1.202ms
      - 9.739ms
      - 19.876ms
      - 29.955ms
      - 39.976ms
      - 49.73ms
    - - 30.231ms
      - 19.989ms
      - 10.019ms
      - 1.35ms
      - 10.197ms
      - 20.173ms
      - 30.306ms
      - 39.931ms
      - 29.79ms
      - 19.902ms
      - 10.026ms
      - 1.026ms
      - 10.095ms
      - 19.62ms
      - 29.858ms
      - 39.992ms
    - - 39.987ms
      - 29.954ms
      - 19.828ms
      - 10.197ms
      - 1.35ms
      - 10.067ms
      - 19.826ms
      - 29.727ms
      - 39.897ms
      - 29.548ms
      - 20.192ms
      - 9.774ms
      - 1.699ms
      - 9.75ms
      - 19.736ms
      - 29.827ms
    - - 49.834ms
      - 39.733ms
      - 29.937ms
      - 20.173ms
      - 10.067ms
      - 1.35ms
      - 9.974ms
      - 20.078ms
      - 50.013ms
      - 39.768ms
      - 29.733ms
      - 19.524ms
      - 9.831ms
      - 2.051ms
      - 9.713ms
      - 20.162ms
    - - 59.582ms
      - 49.954ms
      - 40.349ms
      - 30.306ms
      - 19.826ms
      - 9.974ms
      - 1.35ms
      - 10.084ms
      - 59.754ms
      - 49.97ms
      - 39.883ms
      - 30.167ms
      - 19.625ms
      - 9.448ms
      - 1.192ms
      - 9.826ms
    - - 59.789ms
      - 60.678ms
      - 50.087ms
      - 39.931ms
      - 29.727ms
      - 20.078ms
      - 10.084ms
      - 1.35ms
      - 59.739ms
      - 60.106ms
      - 49.905ms
      - 39.876ms
      - 29.817ms
      - 20.257ms
      - 9.898ms
      - 1.303ms
    - - 1.988ms
      - 9.561ms
      - 20.096ms
      - 29.79ms
      - 39.897ms
      - 50.013ms
      - 59.754ms
      - 59.739ms
      - 1.35ms
      - 9.522ms
      - 20.022ms
      - 29.998ms
      - 39.797ms
      - 50.114ms
      - 59.469ms
      - 59.555ms
    - - 10.183ms
      - 1.834ms
      - 9.743ms
      - 19.902ms
      - 29.548ms
      - 39.768ms
      - 49.97ms
      - 60.106ms
      - 9.522ms
      - 1.35ms
      - 9.884ms
      - 20.169ms
      - 30.148ms
      - 39.865ms
      - 49.779ms
      - 59.864ms
    - - 20.107ms
      - 9.517ms
      - 1.202ms
      - 10.026ms
      - 20.192ms
      - 29.733ms
      - 39.883ms
      - 49.905ms
      - 20.022ms
      - 9.884ms
      - 1.35ms
      - 9.89ms
      - 20.629ms
      - 30.357ms
      - 39.942ms
      - 49.809ms
    - - 29.864ms
      - 19.654ms
      - 9.739ms
      - 1.026ms
      - 9.774ms
      - 19.524ms
      - 30.167ms
      - 39.876ms
      - 29.998ms
      - 20.169ms
      - 9.89ms
      - 1.35ms
      - 10.013ms
      - 20.339ms
      - 29.883ms
      - 39.983ms
    - - 39.821ms
      - 29.931ms
      - 19.876ms
      - 10.095ms
      - 1.699ms
      - 9.831ms
      - 19.625ms
      - 29.817ms
      - 39.797ms
      - 30.148ms
      - 20.629ms
      - 10.013ms
      - 1.35ms
      - 9.962ms
      - 20.514ms
      - 29.948ms
    - - 50.135ms
      - 39.864ms
      - 29.955ms
      - 19.62ms
      - 9.75ms
      - 2.051ms
      - 9.448ms
      - 20.257ms
      - 50.114ms
      - 39.865ms
      - 30.357ms
      - 20.339ms
      - 9.962ms
      - 1.35ms
      - 9.684ms
      - 19.857ms
    - - 60.026ms
      - 49.829ms
      - 39.976ms
      - 29.858ms
      - 19.736ms
      - 9.713ms
      - 1.192ms
      - 9.898ms
      - 59.469ms
      - 49.779ms
      - 39.942ms
      - 29.883ms
      - 20.514ms
      - 9.684ms
      - 1.35ms
      - 10.156ms
    - - 60.098ms
      - 59.985ms
      - 49.73ms
      - 39.992ms
      - 29.827ms
      - 20.162ms
      - 9.826ms
      - 1.303ms
      - 59.555ms
      - 59.864ms
      - 49.809ms
      - 39.983ms
      - 29.948ms
      - 19.857ms
      - 10.156ms
      - 1.35ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
machines:
    s0-n0: {cores: 8, speed: 0.64, idle_wake: 15µs, node_mbit: 1506, peer_mbit: 1089, standing_queue: 17.201ms, tunnel_message: 479µs, tunnel_mb: 11.162ms}
    s0-n1: {cores: 8, speed: 0.73, idle_wake: 6µs, node_mbit: 1599, peer_mbit: 940, standing_queue: 16.162ms, tunnel_message: 634µs, tunnel_mb: 14.469ms}
    s0-n2: {cores: 8, speed: 0.74, idle_wake: 17µs, node_mbit: 1811, peer_mbit: 1090, standing_queue: 14.715ms, tunnel_message: 449µs, tunnel_mb: 11.803ms}
    s0-n3: {cores: 8, speed: 0.91, idle_wake: 12µs, node_mbit: 1922, peer_mbit: 1314, standing_queue: 9.756ms, tunnel_message: 108µs, tunnel_mb: 6.55ms}
    s0-n4: {cores: 8, speed: 0.96, idle_wake: 13µs, node_mbit: 2130, peer_mbit: 1789, standing_queue: 9.568ms, tunnel_message: 90µs, tunnel_mb: 5.472ms}
    s0-n5: {cores: 8, speed: 0.81, idle_wake: 23µs, node_mbit: 2039, peer_mbit: 1431, standing_queue: 11.885ms, tunnel_message: 258µs, tunnel_mb: 8.878ms}
    s0-n6: {cores: 8, speed: 0.65, idle_wake: 11µs, node_mbit: 1902, peer_mbit: 1401, standing_queue: 16.823ms, tunnel_message: 129µs, tunnel_mb: 5.893ms}
    s0-n7: {cores: 8, speed: 0.7, idle_wake: 23µs, node_mbit: 1804, peer_mbit: 1509, standing_queue: 12.719ms, tunnel_message: 113µs, tunnel_mb: 6.58ms}
    s0-n8: {cores: 8, speed: 0.66, idle_wake: 10µs, node_mbit: 2029, peer_mbit: 1238, standing_queue: 7.793ms, tunnel_message: 125µs, tunnel_mb: 6.945ms}
    s0-n9: {cores: 8, speed: 0.73, idle_wake: 27µs, node_mbit: 2567, peer_mbit: 1902, standing_queue: 8.933ms, tunnel_message: 150µs, tunnel_mb: 4.945ms}
    s0-n10: {cores: 8, speed: 0.66, idle_wake: 11µs, node_mbit: 2095, peer_mbit: 1446, standing_queue: 10.688ms, tunnel_message: 126µs, tunnel_mb: 5.913ms}
    s0-n11: {cores: 8, speed: 0.77, idle_wake: 22µs, node_mbit: 2031, peer_mbit: 761, standing_queue: 15.992ms, tunnel_message: 119µs, tunnel_mb: 6.665ms}
    s0-n12: {cores: 8, speed: 0.67, idle_wake: 47µs, node_mbit: 1556, peer_mbit: 751, standing_queue: 12.598ms, tunnel_message: 549µs, tunnel_mb: 14.457ms}
    s0-n13: {cores: 8, speed: 0.9, idle_wake: 12µs, node_mbit: 2233, peer_mbit: 1490, standing_queue: 10.002ms, tunnel_message: 89µs, tunnel_mb: 5.494ms}
    s0-n14: {cores: 8, speed: 0.68, idle_wake: 4µs, node_mbit: 1924, peer_mbit: 1421, standing_queue: 14.263ms, tunnel_message: 120µs, tunnel_mb: 5.559ms}
    s0-n15: {cores: 8, speed: 0.65, idle_wake: 21µs, node_mbit: 1706, peer_mbit: 1560, standing_queue: 11.725ms, tunnel_message: 325µs, tunnel_mb: 10.452ms}
    s0-n16: {cores: 8, speed: 0.91, idle_wake: 12µs, node_mbit: 1863, peer_mbit: 1687, standing_queue: 9.975ms, tunnel_message: 92µs, tunnel_mb: 5.841ms}
    s0-n17: {cores: 8, speed: 0.81, idle_wake: 13µs, node_mbit: 2156, peer_mbit: 1537, standing_queue: 9.727ms, tunnel_message: 128µs, tunnel_mb: 6.567ms}
    s0-n18: {cores: 8, speed: 0.74, idle_wake: 17µs, node_mbit: 2037, peer_mbit: 1320, standing_queue: 13.333ms, tunnel_message: 137µs, tunnel_mb: 7.317ms}
    s0-n19: {cores: 8, speed: 0.65, idle_wake: 3µs, node_mbit: 1699, peer_mbit: 930, standing_queue: 19.282ms, tunnel_message: 346µs, tunnel_mb: 11.03ms}
    s1-n0: {cores: 6, speed: 0.94, idle_wake: 16µs, node_mbit: 2458, peer_mbit: 1224, standing_queue: 10.311ms, tunnel_message: 113µs, tunnel_mb: 4.658ms}
    s1-n1: {cores: 6, speed: 0.66, idle_wake: 15µs, node_mbit: 2155, peer_mbit: 1171, standing_queue: 12.767ms, tunnel_message: 261µs, tunnel_mb: 7.975ms}
    s1-n2: {cores: 6, speed: 0.69, idle_wake: 26µs, node_mbit: 2002, peer_mbit: 954, standing_queue: 12.565ms, tunnel_message: 474µs, tunnel_mb: 9.744ms}
    s1-n3: {cores: 6, speed: 0.74, idle_wake: 6µs, node_mbit: 2389, peer_mbit: 1783, standing_queue: 9.766ms, tunnel_message: 162µs, tunnel_mb: 6.869ms}
    s1-n4: {cores: 6, speed: 0.92, idle_wake: 14µs, node_mbit: 2315, peer_mbit: 1210, standing_queue: 10.958ms, tunnel_message: 81µs, tunnel_mb: 5.259ms}
    s1-n5: {cores: 6, speed: 0.66, idle_wake: 11µs, node_mbit: 2240, peer_mbit: 1204, standing_queue: 9ms, tunnel_message: 283µs, tunnel_mb: 7.737ms}
    s1-n6: {cores: 6, speed: 0.68, idle_wake: 8µs, node_mbit: 2567, peer_mbit: 1416, standing_queue: 8.382ms, tunnel_message: 320µs, tunnel_mb: 5.708ms}
    s1-n7: {cores: 6, speed: 0.72, idle_wake: 12µs, node_mbit: 2509, peer_mbit: 1290, standing_queue: 6.615ms, tunnel_message: 170µs, tunnel_mb: 5.174ms}
    s1-n8: {cores: 6, speed: 0.94, idle_wake: 13µs, node_mbit: 2918, peer_mbit: 1595, standing_queue: 7.373ms, tunnel_message: 101µs, tunnel_mb: 4.522ms}
    s1-n9: {cores: 6, speed: 0.75, idle_wake: 11µs, node_mbit: 2572, peer_mbit: 1431, standing_queue: 10.308ms, tunnel_message: 99µs, tunnel_mb: 4.865ms}
    s1-n10: {cores: 6, speed: 0.53, idle_wake: 111µs, node_mbit: 2031, peer_mbit: 812, standing_queue: 11.4ms, tunnel_message: 185µs, tunnel_mb: 9.882ms}
    s1-n11: {cores: 6, speed: 0.81, idle_wake: 11µs, node_mbit: 2499, peer_mbit: 1660, standing_queue: 9.885ms, tunnel_message: 120µs, tunnel_mb: 4.933ms}
    s1-n12: {cores: 6, speed: 0.63, idle_wake: 3µs, node_mbit: 2430, peer_mbit: 1480, standing_queue: 11.21ms, tunnel_message: 188µs, tunnel_mb: 5.409ms}
    s1-n13: {cores: 6, speed: 0.61, idle_wake: 15µs, node_mbit: 2310, peer_mbit: 1542, standing_queue: 8.399ms, tunnel_message: 243µs, tunnel_mb: 6.841ms}
    s1-n14: {cores: 6, speed: 0.93, idle_wake: 9µs, node_mbit: 2619, peer_mbit: 1695, standing_queue: 7.476ms, tunnel_message: 92µs, tunnel_mb: 4.333ms}
    s1-n15: {cores: 6, speed: 0.78, idle_wake: 18µs, node_mbit: 2678, peer_mbit: 1393, standing_queue: 9.849ms, tunnel_message: 135µs, tunnel_mb: 5.529ms}
    s1-n16: {cores: 6, speed: 0.68, idle_wake: 17µs, node_mbit: 2187, peer_mbit: 1846, standing_queue: 7.583ms, tunnel_message: 96µs, tunnel_mb: 4.825ms}
    s1-n17: {cores: 6, speed: 0.93, idle_wake: 7µs, node_mbit: 2792, peer_mbit: 1919, standing_queue: 8.15ms, tunnel_message: 76µs, tunnel_mb: 4.624ms}
    s1-n18: {cores: 6, speed: 1, idle_wake: 11µs, node_mbit: 2479, peer_mbit: 1031, standing_queue: 9.713ms, tunnel_message: 86µs, tunnel_mb: 4.992ms}
    s1-n19: {cores: 6, speed: 0.63, idle_wake: 15µs, node_mbit: 2274, peer_mbit: 593, standing_queue: 12.712ms, tunnel_message: 205µs, tunnel_mb: 6.968ms}
    s2-n0: {cores: 4, speed: 0.67, idle_wake: 19µs, node_mbit: 2171, peer_mbit: 1375, standing_queue: 11.015ms, tunnel_message: 119µs, tunnel_mb: 5.734ms}
    s2-n1: {cores: 4, speed: 0.71, idle_wake: 17µs, node_mbit: 2504, peer_mbit: 1061, standing_queue: 17.016ms, tunnel_message: 98µs, tunnel_mb: 4.947ms}
    s2-n2: {cores: 4, speed: 0.61, idle_wake: 14µs, node_mbit: 2146, peer_mbit: 1324, standing_queue: 16.041ms, tunnel_message: 212µs, tunnel_mb: 6.814ms}
    s2-n3: {cores: 4, speed: 0.85, idle_wake: 1µs, node_mbit: 2373, peer_mbit: 1047, standing_queue: 10.744ms, tunnel_message: 175µs, tunnel_mb: 5.752ms}
    s2-n4: {cores: 4, speed: 0.68, idle_wake: 24µs, node_mbit: 3200, peer_mbit: 1300, standing_queue: 6.443ms, tunnel_message: 103µs, tunnel_mb: 3.598ms}
    s2-n5: {cores: 4, speed: 0.65, idle_wake: 20µs, node_mbit: 3434, peer_mbit: 1472, standing_queue: 5.66ms, tunnel_message: 100µs, tunnel_mb: 3.837ms}
    s2-n6: {cores: 4, speed: 0.82, idle_wake: 18µs, node_mbit: 3543, peer_mbit: 1740, standing_queue: 4.717ms, tunnel_message: 101µs, tunnel_mb: 3.588ms}
    s2-n7: {cores: 4, speed: 0.82, idle_wake: 13µs, node_mbit: 3632, peer_mbit: 1880, standing_queue: 5.26ms, tunnel_message: 79µs, tunnel_mb: 3.273ms}
    s2-n8: {cores: 4, speed: 0.75, idle_wake: 22µs, node_mbit: 3072, peer_mbit: 1664, standing_queue: 6.729ms, tunnel_message: 114µs, tunnel_mb: 4.075ms}
    s2-n9: {cores: 4, speed: 0.78, idle_wake: 9µs, node_mbit: 3130, peer_mbit: 835, standing_queue: 9.214ms, tunnel_message: 100µs, tunnel_mb: 4.369ms}
    s2-n10: {cores: 4, speed: 0.73, idle_wake: 12µs, node_mbit: 2989, peer_mbit: 2054, standing_queue: 7.649ms, tunnel_message: 91µs, tunnel_mb: 3.934ms}
    s2-n11: {cores: 4, speed: 0.75, idle_wake: 21µs, node_mbit: 2822, peer_mbit: 1836, standing_queue: 7.151ms, tunnel_message: 143µs, tunnel_mb: 4.02ms}
    s2-n12: {cores: 4, speed: 0.76, idle_wake: 16µs, node_mbit: 3209, peer_mbit: 1392, standing_queue: 8.476ms, tunnel_message: 118µs, tunnel_mb: 4.157ms}
    s2-n13: {cores: 4, speed: 0.7, idle_wake: 17µs, node_mbit: 2711, peer_mbit: 1394, standing_queue: 7.577ms, tunnel_message: 118µs, tunnel_mb: 4.145ms}
    s2-n14: {cores: 4, speed: 0.8, idle_wake: 11µs, node_mbit: 2995, peer_mbit: 1686, standing_queue: 6.489ms, tunnel_message: 113µs, tunnel_mb: 3.931ms}
    s2-n15: {cores: 4, speed: 0.79, idle_wake: 9µs, node_mbit: 3179, peer_mbit: 1489, standing_queue: 9.402ms, tunnel_message: 163µs, tunnel_mb: 4.559ms}
    s2-n16: {cores: 4, speed: 0.77, idle_wake: 13µs, node_mbit: 2240, peer_mbit: 885, standing_queue: 10.183ms, tunnel_message: 366µs, tunnel_mb: 6.82ms}
    s2-n17: {cores: 4, speed: 0.74, idle_wake: 8µs, node_mbit: 2720, peer_mbit: 1261, standing_queue: 10.719ms, tunnel_message: 144µs, tunnel_mb: 4.836ms}
    s2-n18: {cores: 4, speed: 0.6, idle_wake: 50µs, node_mbit: 2209, peer_mbit: 1445, standing_queue: 9.281ms, tunnel_message: 388µs, tunnel_mb: 6.395ms}
    s2-n19: {cores: 4, speed: 0.71, idle_wake: 11µs, node_mbit: 2806, peer_mbit: 1826, standing_queue: 13.324ms, tunnel_message: 93µs, tunnel_mb: 4.024ms}
    s3-n0: {cores: 4, speed: 0.64, idle_wake: 21µs, node_mbit: 2544, peer_mbit: 1920, standing_queue: 10.348ms, tunnel_message: 128µs, tunnel_mb: 4.68ms}
    s3-n1: {cores: 4, speed: 0.78, idle_wake: 5µs, node_mbit: 2503, peer_mbit: 1081, standing_queue: 10.474ms, tunnel_message: 216µs, tunnel_mb: 5.264ms}
    s3-n2: {cores: 4, speed: 0.65, idle_wake: 13µs, node_mbit: 2843, peer_mbit: 1471, standing_queue: 7.019ms, tunnel_message: 96µs, tunnel_mb: 3.968ms}
    s3-n3: {cores: 4, speed: 0.93, idle_wake: 7µs, node_mbit: 3155, peer_mbit: 2027, standing_queue: 5.347ms, tunnel_message: 106µs, tunnel_mb: 3.761ms}
    s3-n4: {cores: 4, speed: 0.52, idle_wake: 12µs, node_mbit: 3356, peer_mbit: 1170, standing_queue: 6.742ms, tunnel_message: 88µs, tunnel_mb: 3.411ms}
    s3-n5: {cores: 4, speed: 0.69, idle_wake: 29µs, node_mbit: 3096, peer_mbit: 1527, standing_queue: 8.217ms, tunnel_message: 139µs, tunnel_mb: 3.965ms}
    s3-n6: {cores: 4, speed: 0.67, idle_wake: 27µs, node_mbit: 2491, peer_mbit: 1057, standing_queue: 9.059ms, tunnel_message: 139µs, tunnel_mb: 4.847ms}
    s3-n7: {cores: 4, speed: 0.84, idle_wake: 16µs, node_mbit: 3169, peer_mbit: 1996, standing_queue: 7.627ms, tunnel_message: 113µs, tunnel_mb: 3.854ms}
    s3-n8: {cores: 4, speed: 0.72, idle_wake: 20µs, node_mbit: 2794, peer_mbit: 1113, standing_queue: 9.586ms, tunnel_message: 92µs, tunnel_mb: 4.017ms}
    s3-n9: {cores: 4, speed: 0.71, idle_wake: 11µs, node_mbit: 2527, peer_mbit: 1118, standing_queue: 7.785ms, tunnel_message: 217µs, tunnel_mb: 5.36ms}
    s3-n10: {cores: 4, speed: 0.93, idle_wake: 7µs, node_mbit: 3559, peer_mbit: 1428, standing_queue: 6.502ms, tunnel_message: 91µs, tunnel_mb: 3.36ms}
    s3-n11: {cores: 4, speed: 0.64, idle_wake: 6µs, node_mbit: 2962, peer_mbit: 1488, standing_queue: 7.507ms, tunnel_message: 99µs, tunnel_mb: 3.789ms}
    s3-n12: {cores: 4, speed: 0.63, idle_wake: 22µs, node_mbit: 3103, peer_mbit: 1852, standing_queue: 6.968ms, tunnel_message: 103µs, tunnel_mb: 3.92ms}
    s3-n13: {cores: 4, speed: 0.88, idle_wake: 16µs, node_mbit: 3019, peer_mbit: 1570, standing_queue: 7.75ms, tunnel_message: 154µs, tunnel_mb: 4.534ms}
    s3-n14: {cores: 4, speed: 0.75, idle_wake: 20µs, node_mbit: 2918, peer_mbit: 1704, standing_queue: 7.511ms, tunnel_message: 102µs, tunnel_mb: 3.584ms}
    s3-n15: {cores: 4, speed: 0.7, idle_wake: 17µs, node_mbit: 2786, peer_mbit: 1508, standing_queue: 8.225ms, tunnel_message: 174µs, tunnel_mb: 4.664ms}
    s3-n16: {cores: 4, speed: 0.75, idle_wake: 13µs, node_mbit: 2981, peer_mbit: 1884, standing_queue: 8.619ms, tunnel_message: 114µs, tunnel_mb: 3.862ms}
    s3-n17: {cores: 4, speed: 0.84, idle_wake: 9µs, node_mbit: 2676, peer_mbit: 1159, standing_queue: 8.919ms, tunnel_message: 102µs, tunnel_mb: 4.626ms}
    s3-n18: {cores: 4, speed: 0.68, idle_wake: 14µs, node_mbit: 2985, peer_mbit: 1433, standing_queue: 7.283ms, tunnel_message: 152µs, tunnel_mb: 4.32ms}
    s3-n19: {cores: 4, speed: 0.79, idle_wake: 31µs, node_mbit: 3069, peer_mbit: 1691, standing_queue: 9.531ms, tunnel_message: 161µs, tunnel_mb: 4.251ms}
    s4-n0: {cores: 4, speed: 0.65, idle_wake: 24µs, node_mbit: 2310, peer_mbit: 1073, standing_queue: 10.785ms, tunnel_message: 304µs, tunnel_mb: 5.616ms}
    s4-n1: {cores: 4, speed: 0.74, idle_wake: 16µs, node_mbit: 2964, peer_mbit: 1317, standing_queue: 7.015ms, tunnel_message: 156µs, tunnel_mb: 4.358ms}
    s4-n2: {cores: 4, speed: 0.91, idle_wake: 14µs, node_mbit: 3476, peer_mbit: 1714, standing_queue: 6.884ms, tunnel_message: 93µs, tunnel_mb: 3.495ms}
    s4-n3: {cores: 4, speed: 0.92, idle_wake: 12µs, node_mbit: 3246, peer_mbit: 1041, standing_queue: 6.18ms, tunnel_message: 80µs, tunnel_mb: 3.65ms}
    s4-n4: {cores: 4, speed: 0.78, idle_wake: 15µs, node_mbit: 3448, peer_mbit: 1285, standing_queue: 7.478ms, tunnel_message: 166µs, tunnel_mb: 3.619ms}
    s4-n5: {cores: 4, speed: 0.74, idle_wake: 18µs, node_mbit: 3337, peer_mbit: 1422, standing_queue: 7.324ms, tunnel_message: 108µs, tunnel_mb: 3.656ms}
    s4-n6: {cores: 4, speed: 0.77, idle_wake: 9µs, node_mbit: 2950, peer_mbit: 511, standing_queue: 20.614ms, tunnel_message: 293µs, tunnel_mb: 6.139ms}
    s4-n7: {cores: 4, speed: 0.66, idle_wake: 13µs, node_mbit: 2954, peer_mbit: 777, standing_queue: 11.398ms, tunnel_message: 166µs, tunnel_mb: 4.835ms}
    s4-n8: {cores: 4, speed: 0.65, idle_wake: 36µs, node_mbit: 2774, peer_mbit: 1171, standing_queue: 8.146ms, tunnel_message: 219µs, tunnel_mb: 4.257ms}
    s4-n9: {cores: 4, speed: 0.66, idle_wake: 27µs, node_mbit: 3181, peer_mbit: 1433, standing_queue: 6.463ms, tunnel_message: 135µs, tunnel_mb: 4.106ms}
    s4-n10: {cores: 4, speed: 0.9, idle_wake: 16µs, node_mbit: 3445, peer_mbit: 1499, standing_queue: 6.181ms, tunnel_message: 107µs, tunnel_mb: 3.444ms}
    s4-n11: {cores: 4, speed: 0.66, idle_wake: 22µs, node_mbit: 2834, peer_mbit: 986, standing_queue: 10.834ms, tunnel_message: 80µs, tunnel_mb: 4.56ms}
    s4-n12: {cores: 4, speed: 0.82, idle_wake: 1µs, node_mbit: 3604, peer_mbit: 1993, standing_queue: 5.289ms, tunnel_message: 87µs, tunnel_mb: 3.51ms}
    s4-n13: {cores: 4, speed: 0.64, idle_wake: 19µs, node_mbit: 3080, peer_mbit: 1369, standing_queue: 7.789ms, tunnel_message: 104µs, tunnel_mb: 3.81ms}
    s4-n14: {cores: 4, speed: 0.64, idle_wake: 20µs, node_mbit: 2657, peer_mbit: 1136, standing_queue: 8.228ms, tunnel_message: 285µs, tunnel_mb: 4.91ms}
    s4-n15: {cores: 4, speed: 0.68, idle_wake: 11µs, node_mbit: 2878, peer_mbit: 860, standing_queue: 11.853ms, tunnel_message: 122µs, tunnel_mb: 4.809ms}
    s4-n16: {cores: 4, speed: 0.66, idle_wake: 20µs, node_mbit: 3137, peer_mbit: 1620, standing_queue: 8.147ms, tunnel_message: 96µs, tunnel_mb: 3.776ms}
    s4-n17: {cores: 4, speed: 0.77, idle_wake: 9µs, node_mbit: 2823, peer_mbit: 1220, standing_queue: 7.575ms, tunnel_message: 161µs, tunnel_mb: 4.433ms}
    s4-n18: {cores: 4, speed: 0.77, idle_wake: 7µs, node_mbit: 3047, peer_mbit: 1395, standing_queue: 6.836ms, tunnel_message: 112µs, tunnel_mb: 3.782ms}
    s4-n19: {cores: 4, speed: 0.68, idle_wake: 9µs, node_mbit: 3074, peer_mbit: 1150, standing_queue: 10.448ms, tunnel_message: 126µs, tunnel_mb: 3.909ms}
    s5-n0: {cores: 4, speed: 0.69, idle_wake: 15µs, node_mbit: 2746, peer_mbit: 1207, standing_queue: 14.095ms, tunnel_message: 208µs, tunnel_mb: 4.615ms}
    s5-n1: {cores: 4, speed: 0.59, idle_wake: 12µs, node_mbit: 1969, peer_mbit: 963, standing_queue: 12.535ms, tunnel_message: 412µs, tunnel_mb: 7.526ms}
    s5-n2: {cores: 4, speed: 0.83, idle_wake: 14µs, node_mbit: 3323, peer_mbit: 1856, standing_queue: 7.317ms, tunnel_message: 92µs, tunnel_mb: 3.861ms}
    s5-n3: {cores: 4, speed: 0.69, idle_wake: 24µs, node_mbit: 3135, peer_mbit: 1816, standing_queue: 6.623ms, tunnel_message: 116µs, tunnel_mb: 3.831ms}
    s5-n4: {cores: 4, speed: 0.64, idle_wake: 21µs, node_mbit: 3255, peer_mbit: 1362, standing_queue: 8.74ms, tunnel_message: 115µs, tunnel_mb: 3.998ms}
    s5-n5: {cores: 4, speed: 0.63, idle_wake: 9µs, node_mbit: 2475, peer_mbit: 1102, standing_queue: 8.784ms, tunnel_message: 404µs, tunnel_mb: 5.489ms}
    s5-n6: {cores: 4, speed: 0.77, idle_wake: 12µs, node_mbit: 2939, peer_mbit: 1569, standing_queue: 9.395ms, tunnel_message: 116µs, tunnel_mb: 3.828ms}
    s5-n7: {cores: 4, speed: 0.65, idle_wake: 24µs, node_mbit: 2307, peer_mbit: 1008, standing_queue: 8.992ms, tunnel_message: 81µs, tunnel_mb: 4.855ms}
    s5-n8: {cores: 4, speed: 0.69, idle_wake: 14µs, node_mbit: 3037, peer_mbit: 1073, standing_queue: 5.89ms, tunnel_message: 185µs, tunnel_mb: 3.971ms}
    s5-n9: {cores: 4, speed: 0.82, idle_wake: 14µs, node_mbit: 3429, peer_mbit: 1581, standing_queue: 4.538ms, tunnel_message: 100µs, tunnel_mb: 3.567ms}
    s5-n10: {cores: 4, speed: 0.95, idle_wake: 14µs, node_mbit: 3723, peer_mbit: 1702, standing_queue: 7.126ms, tunnel_message: 84µs, tunnel_mb: 3.202ms}
    s5-n11: {cores: 4, speed: 0.77, idle_wake: 7µs, node_mbit: 2765, peer_mbit: 1353, standing_queue: 8.942ms, tunnel_message: 184µs, tunnel_mb: 4.678ms}
    s5-n12: {cores: 4, speed: 0.78, idle_wake: 15µs, node_mbit: 2621, peer_mbit: 975, standing_queue: 13.136ms, tunnel_message: 103µs, tunnel_mb: 4.783ms}
    s5-n13: {cores: 4, speed: 0.66, idle_wake: 14µs, node_mbit: 1952, peer_mbit: 1350, standing_queue: 11.583ms, tunnel_message: 151µs, tunnel_mb: 5.838ms}
    s5-n14: {cores: 4, speed: 0.82, idle_wake: 10µs, node_mbit: 3127, peer_mbit: 1418, standing_queue: 8.846ms, tunnel_message: 94µs, tunnel_mb: 3.934ms}
    s5-n15: {cores: 4, speed: 0.63, idle_wake: 25µs, node_mbit: 2427, peer_mbit: 1003, standing_queue: 9.437ms, tunnel_message: 164µs, tunnel_mb: 5.295ms}
    s5-n16: {cores: 4, speed: 0.66, idle_wake: 8µs, node_mbit: 3036, peer_mbit: 1473, standing_queue: 7.882ms, tunnel_message: 120µs, tunnel_mb: 4.104ms}
    s5-n17: {cores: 4, speed: 0.43, idle_wake: 16µs, node_mbit: 2729, peer_mbit: 1604, standing_queue: 6.722ms, tunnel_message: 171µs, tunnel_mb: 4.399ms}
    s5-n18: {cores: 4, speed: 0.77, idle_wake: 12µs, node_mbit: 3671, peer_mbit: 935, standing_queue: 8.625ms, tunnel_message: 88µs, tunnel_mb: 3.834ms}
    s5-n19: {cores: 4, speed: 0.7, idle_wake: 2µs, node_mbit: 2658, peer_mbit: 1373, standing_queue: 8.454ms, tunnel_message: 293µs, tunnel_mb: 5.174ms}
    s6-n0: {cores: 4, speed: 0.74, idle_wake: 10µs, node_mbit: 2628, peer_mbit: 1270, standing_queue: 7.816ms, tunnel_message: 142µs, tunnel_mb: 4.899ms}
    s6-n1: {cores: 4, speed: 0.75, idle_wake: 11µs, node_mbit: 2918, peer_mbit: 1686, standing_queue: 11.459ms, tunnel_message: 105µs, tunnel_mb: 3.988ms}
    s6-n2: {cores: 4, speed: 0.59, idle_wake: 13µs, node_mbit: 2248, peer_mbit: 1114, standing_queue: 9.625ms, tunnel_message: 233µs, tunnel_mb: 5.804ms}
    s6-n3: {cores: 4, speed: 0.96, idle_wake: 8µs, node_mbit: 3027, peer_mbit: 1400, standing_queue: 7.11ms, tunnel_message: 80µs, tunnel_mb: 3.983ms}
    s6-n4: {cores: 4, speed: 0.65, idle_wake: 17µs, node_mbit: 2796, peer_mbit: 1184, standing_queue: 8.422ms, tunnel_message: 153µs, tunnel_mb: 4.367ms}
    s6-n5: {cores: 4, speed: 0.66, idle_wake: 15µs, node_mbit: 2968, peer_mbit: 1139, standing_queue: 6.869ms, tunnel_message: 123µs, tunnel_mb: 4.024ms}
    s6-n6: {cores: 4, speed: 0.7, idle_wake: 12µs, node_mbit: 3091, peer_mbit: 1367, standing_queue: 6.66ms, tunnel_message: 126µs, tunnel_mb: 3.933ms}
    s6-n7: {cores: 4, speed: 0.69, idle_wake: 17µs, node_mbit: 2778, peer_mbit: 1202, standing_queue: 8.279ms, tunnel_message: 277µs, tunnel_mb: 5.159ms}
    s6-n8: {cores: 4, speed: 0.71, idle_wake: 6µs, node_mbit: 2775, peer_mbit: 1568, standing_queue: 7.414ms, tunnel_message: 184µs, tunnel_mb: 4.575ms}
    s6-n9: {cores: 4, speed: 0.71, idle_wake: 16µs, node_mbit: 3070, peer_mbit: 1585, standing_queue: 8.968ms, tunnel_message: 103µs, tunnel_mb: 4.037ms}
    s6-n10: {cores: 4, speed: 0.68, idle_wake: 27µs, node_mbit: 2728, peer_mbit: 1425, standing_queue: 8.071ms, tunnel_message: 215µs, tunnel_mb: 4.771ms}
    s6-n11: {cores: 4, speed: 0.69, idle_wake: 6µs, node_mbit: 2923, peer_mbit: 988, standing_queue: 9.596ms, tunnel_message: 239µs, tunnel_mb: 4.483ms}
    s6-n12: {cores: 4, speed: 0.67, idle_wake: 3µs, node_mbit: 2602, peer_mbit: 1362, standing_queue: 6.771ms, tunnel_message: 152µs, tunnel_mb: 4.829ms}
    s6-n13: {cores: 4, speed: 0.97, idle_wake: 8µs, node_mbit: 3221, peer_mbit: 1819, standing_queue: 6.542ms, tunnel_message: 79µs, tunnel_mb: 3.657ms}
    s6-n14: {cores: 4, speed: 0.83, idle_wake: 14µs, node_mbit: 2932, peer_mbit: 811, standing_queue: 10.283ms, tunnel_message: 125µs, tunnel_mb: 4.858ms}
    s6-n15: {cores: 4, speed: 0.72, idle_wake: 18µs, node_mbit: 2991, peer_mbit: 1149, standing_queue: 9.638ms, tunnel_message: 208µs, tunnel_mb: 4.295ms}
    s6-n16: {cores: 4, speed: 0.73, idle_wake: 9µs, node_mbit: 2366, peer_mbit: 1059, standing_queue: 7.982ms, tunnel_message: 219µs, tunnel_mb: 5.421ms}
    s6-n17: {cores: 4, speed: 0.9, idle_wake: 15µs, node_mbit: 3135, peer_mbit: 1334, standing_queue: 7.785ms, tunnel_message: 104µs, tunnel_mb: 3.828ms}
    s6-n18: {cores: 4, speed: 0.67, idle_wake: 28µs, node_mbit: 2390, peer_mbit: 1054, standing_queue: 9.619ms, tunnel_message: 420µs, tunnel_mb: 5.723ms}
    s6-n19: {cores: 4, speed: 0.69, idle_wake: 14µs, node_mbit: 2696, peer_mbit: 1228, standing_queue: 9.652ms, tunnel_message: 135µs, tunnel_mb: 4.533ms}
    s7-n0: {cores: 4, speed: 0.99, idle_wake: 9µs, node_mbit: 3484, peer_mbit: 1406, standing_queue: 8.452ms, tunnel_message: 93µs, tunnel_mb: 3.581ms}
    s7-n1: {cores: 4, speed: 0.77, idle_wake: 14µs, node_mbit: 2286, peer_mbit: 1485, standing_queue: 7.249ms, tunnel_message: 90µs, tunnel_mb: 5.254ms}
    s7-n2: {cores: 4, speed: 0.88, idle_wake: 12µs, node_mbit: 3511, peer_mbit: 1852, standing_queue: 5.084ms, tunnel_message: 70µs, tunnel_mb: 3.444ms}
    s7-n3: {cores: 4, speed: 0.76, idle_wake: 16µs, node_mbit: 2936, peer_mbit: 1659, standing_queue: 5.677ms, tunnel_message: 122µs, tunnel_mb: 4.128ms}
    s7-n4: {cores: 4, speed: 0.93, idle_wake: 9µs, node_mbit: 3462, peer_mbit: 1288, standing_queue: 11.603ms, tunnel_message: 85µs, tunnel_mb: 3.402ms}
    s7-n5: {cores: 4, speed: 0.66, idle_wake: 239µs, node_mbit: 1669, peer_mbit: 649, standing_queue: 12.652ms, tunnel_message: 521µs, tunnel_mb: 9.221ms}
    s7-n6: {cores: 4, speed: 0.71, idle_wake: 62µs, node_mbit: 2469, peer_mbit: 912, standing_queue: 11.758ms, tunnel_message: 349µs, tunnel_mb: 5.806ms}
    s7-n7: {cores: 4, speed: 0.66, idle_wake: 10µs, node_mbit: 2167, peer_mbit: 1144, standing_queue: 10.683ms, tunnel_message: 106µs, tunnel_mb: 4.967ms}
    s7-n8: {cores: 4, speed: 0.67, idle_wake: 16µs, node_mbit: 2904, peer_mbit: 1318, standing_queue: 8.601ms, tunnel_message: 198µs, tunnel_mb: 4.704ms}
    s7-n9: {cores: 4, speed: 0.67, idle_wake: 287µs, node_mbit: 3069, peer_mbit: 1156, standing_queue: 8.591ms, tunnel_message: 104µs, tunnel_mb: 4.686ms}
    s7-n10: {cores: 4, speed: 0.67, idle_wake: 15µs, node_mbit: 2835, peer_mbit: 1107, standing_queue: 7.127ms, tunnel_message: 122µs, tunnel_mb: 4.008ms}
    s7-n11: {cores: 4, speed: 0.74, idle_wake: 12µs, node_mbit: 3481, peer_mbit: 1291, standing_queue: 3.833ms, tunnel_message: 88µs, tunnel_mb: 3.678ms}
    s7-n12: {cores: 4, speed: 0.95, idle_wake: 13µs, node_mbit: 3996, peer_mbit: 1441, standing_queue: 7.366ms, tunnel_message: 61µs, tunnel_mb: 3.077ms}
    s7-n13: {cores: 4, speed: 0.71, idle_wake: 30µs, node_mbit: 2194, peer_mbit: 636, standing_queue: 9.109ms, tunnel_message: 675µs, tunnel_mb: 6.789ms}
    s7-n14: {cores: 4, speed: 0.66, idle_wake: 14µs, node_mbit: 3230, peer_mbit: 1445, standing_queue: 7.087ms, tunnel_message: 83µs, tunnel_mb: 3.968ms}
    s7-n15: {cores: 4, speed: 0.64, idle_wake: 21µs, node_mbit: 3179, peer_mbit: 1329, standing_queue: 9.815ms, tunnel_message: 123µs, tunnel_mb: 4.049ms}
    s7-n16: {cores: 4, speed: 0.68, idle_wake: 23µs, node_mbit: 2128, peer_mbit: 801, standing_queue: 10.262ms, tunnel_message: 368µs, tunnel_mb: 7.115ms}
    s7-n17: {cores: 4, speed: 0.74, idle_wake: 10µs, node_mbit: 3184, peer_mbit: 927, standing_queue: 11.689ms, tunnel_message: 121µs, tunnel_mb: 4.306ms}
    s7-n18: {cores: 4, speed: 0.95, idle_wake: 3µs, node_mbit: 3455, peer_mbit: 1569, standing_queue: 8.589ms, tunnel_message: 115µs, tunnel_mb: 3.559ms}
    s7-n19: {cores: 4, speed: 0.7, idle_wake: 125µs, node_mbit: 2165, peer_mbit: 871, standing_queue: 8.948ms, tunnel_message: 388µs, tunnel_mb: 7.042ms}
    s8-n0: {cores: 4, speed: 1.02, idle_wake: 12µs, node_mbit: 3398, peer_mbit: 947, standing_queue: 7.585ms, tunnel_message: 78µs, tunnel_mb: 3.409ms}
    s8-n1: {cores: 4, speed: 0.82, idle_wake: 12µs, node_mbit: 3642, peer_mbit: 1356, standing_queue: 7.396ms, tunnel_message: 97µs, tunnel_mb: 3.663ms}
    s8-n2: {cores: 4, speed: 0.64, idle_wake: 16µs, node_mbit: 3142, peer_mbit: 1597, standing_queue: 6.66ms, tunnel_message: 93µs, tunnel_mb: 3.935ms}
    s8-n3: {cores: 4, speed: 0.88, idle_wake: 10µs, node_mbit: 3373, peer_mbit: 1214, standing_queue: 6.359ms, tunnel_message: 97µs, tunnel_mb: 3.632ms}
    s8-n4: {cores: 4, speed: 0.72, idle_wake: 22µs, node_mbit: 2971, peer_mbit: 400, standing_queue: 12.325ms, tunnel_message: 336µs, tunnel_mb: 6.127ms}
    s8-n5: {cores: 4, speed: 0.77, idle_wake: 9µs, node_mbit: 2782, peer_mbit: 1319, standing_queue: 6.999ms, tunnel_message: 97µs, tunnel_mb: 4.19ms}
    s8-n6: {cores: 4, speed: 0.91, idle_wake: 17µs, node_mbit: 3638, peer_mbit: 1684, standing_queue: 5.637ms, tunnel_message: 83µs, tunnel_mb: 3.34ms}
    s8-n7: {cores: 4, speed: 0.8, idle_wake: 36µs, node_mbit: 3183, peer_mbit: 662, standing_queue: 13.222ms, tunnel_message: 256µs, tunnel_mb: 5.4ms}
    s8-n8: {cores: 4, speed: 0.83, idle_wake: 9µs, node_mbit: 3295, peer_mbit: 1536, standing_queue: 8.579ms, tunnel_message: 133µs, tunnel_mb: 4.009ms}
    s8-n9: {cores: 4, speed: 0.72, idle_wake: 14µs, node_mbit: 2668, peer_mbit: 1122, standing_queue: 9.988ms, tunnel_message: 345µs, tunnel_mb: 5.421ms}
    s8-n10: {cores: 4, speed: 0.68, idle_wake: 6µs, node_mbit: 2878, peer_mbit: 1438, standing_queue: 7.488ms, tunnel_message: 187µs, tunnel_mb: 4.751ms}
    s8-n11: {cores: 4, speed: 0.71, idle_wake: 17µs, node_mbit: 3213, peer_mbit: 1218, standing_queue: 8.794ms, tunnel_message: 109µs, tunnel_mb: 3.672ms}
    s8-n12: {cores: 4, speed: 0.68, idle_wake: 64µs, node_mbit: 2593, peer_mbit: 1041, standing_queue: 9.657ms, tunnel_message: 461µs, tunnel_mb: 6.29ms}
    s8-n13: {cores: 4, speed: 0.76, idle_wake: 21µs, node_mbit: 2521, peer_mbit: 367, standing_queue: 15.522ms, tunnel_message: 439µs, tunnel_mb: 8.136ms}
    s8-n14: {cores: 4, speed: 0.96, idle_wake: 8µs, node_mbit: 4349, peer_mbit: 1525, standing_queue: 3.606ms, tunnel_message: 74µs, tunnel_mb: 2.851ms}
    s8-n15: {cores: 4, speed: 0.84, idle_wake: 17µs, node_mbit: 3405, peer_mbit: 1106, standing_queue: 9.179ms, tunnel_message: 78µs, tunnel_mb: 3.791ms}
    s8-n16: {cores: 4, speed: 0.85, idle_wake: 17µs, node_mbit: 4071, peer_mbit: 1614, standing_queue: 8.167ms, tunnel_message: 107µs, tunnel_mb: 3.19ms}
    s8-n17: {cores: 4, speed: 0.62, idle_wake: 237µs, node_mbit: 2006, peer_mbit: 891, standing_queue: 10.441ms, tunnel_message: 438µs, tunnel_mb: 7.818ms}
    s8-n18: {cores: 4, speed: 0.82, idle_wake: 10µs, node_mbit: 3316, peer_mbit: 1263, standing_queue: 8.418ms, tunnel_message: 193µs, tunnel_mb: 4.276ms}
    s8-n19: {cores: 4, speed: 0.71, idle_wake: 20µs, node_mbit: 2446, peer_mbit: 576, standing_queue: 15.893ms, tunnel_message: 138µs, tunnel_mb: 5.882ms}
    s9-n0: {cores: 4, speed: 0.7, idle_wake: 9µs, node_mbit: 1811, peer_mbit: 403, standing_queue: 19.766ms, tunnel_message: 290µs, tunnel_mb: 8.528ms}
    s9-n1: {cores: 4, speed: 0.71, idle_wake: 9µs, node_mbit: 2951, peer_mbit: 1278, standing_queue: 9.03ms, tunnel_message: 105µs, tunnel_mb: 4.118ms}
    s9-n2: {cores: 4, speed: 0.77, idle_wake: 12µs, node_mbit: 2898, peer_mbit: 1249, standing_queue: 6.868ms, tunnel_message: 162µs, tunnel_mb: 4.542ms}
    s9-n3: {cores: 4, speed: 0.99, idle_wake: 10µs, node_mbit: 3402, peer_mbit: 1446, standing_queue: 7.119ms, tunnel_message: 84µs, tunnel_mb: 3.493ms}
    s9-n4: {cores: 4, speed: 0.76, idle_wake: 22µs, node_mbit: 2996, peer_mbit: 1743, standing_queue: 8.912ms, tunnel_message: 128µs, tunnel_mb: 3.586ms}
    s9-n5: {cores: 4, speed: 0.67, idle_wake: 10µs, node_mbit: 2463, peer_mbit: 950, standing_queue: 8.806ms, tunnel_message: 98µs, tunnel_mb: 4.698ms}
    s9-n6: {cores: 4, speed: 0.68, idle_wake: 7µs, node_mbit: 2981, peer_mbit: 1347, standing_queue: 7.653ms, tunnel_message: 100µs, tunnel_mb: 3.91ms}
    s9-n7: {cores: 4, speed: 0.61, idle_wake: 15µs, node_mbit: 2696, peer_mbit: 1017, standing_queue: 9.038ms, tunnel_message: 289µs, tunnel_mb: 4.885ms}
    s9-n8: {cores: 4, speed: 0.72, idle_wake: 22µs, node_mbit: 2939, peer_mbit: 1452, standing_queue: 9.079ms, tunnel_message: 128µs, tunnel_mb: 4.426ms}
    s9-n9: {cores: 4, speed: 0.7, idle_wake: 9µs, node_mbit: 2634, peer_mbit: 1401, standing_queue: 8.445ms, tunnel_message: 188µs, tunnel_mb: 4.905ms}
    s9-n10: {cores: 4, speed: 0.84, idle_wake: 8µs, node_mbit: 3464, peer_mbit: 1328, standing_queue: 8.478ms, tunnel_message: 112µs, tunnel_mb: 3.444ms}
    s9-n11: {cores: 4, speed: 0.63, idle_wake: 14µs, node_mbit: 2550, peer_mbit: 1009, standing_queue: 8.584ms, tunnel_message: 103µs, tunnel_mb: 4.911ms}
    s9-n12: {cores: 4, speed: 0.85, idle_wake: 16µs, node_mbit: 3348, peer_mbit: 1665, standing_queue: 7.142ms, tunnel_message: 100µs, tunnel_mb: 3.524ms}
    s9-n13: {cores: 4, speed: 0.87, idle_wake: 6µs, node_mbit: 2615, peer_mbit: 1265, standing_queue: 8.89ms, tunnel_message: 114µs, tunnel_mb: 4.007ms}
    s9-n14: {cores: 4, speed: 0.74, idle_wake: 15µs, node_mbit: 2722, peer_mbit: 1196, standing_queue: 6.982ms, tunnel_message: 319µs, tunnel_mb: 5.278ms}
    s9-n15: {cores: 4, speed: 0.9, idle_wake: 11µs, node_mbit: 3565, peer_mbit: 1897, standing_queue: 7.445ms, tunnel_message: 88µs, tunnel_mb: 3.214ms}
    s9-n16: {cores: 4, speed: 0.69, idle_wake: 13µs, node_mbit: 2902, peer_mbit: 1283, standing_queue: 7.481ms, tunnel_message: 209µs, tunnel_mb: 4.584ms}
    s9-n17: {cores: 4, speed: 0.71, idle_wake: 8µs, node_mbit: 3182, peer_mbit: 1271, standing_queue: 6.284ms, tunnel_message: 107µs, tunnel_mb: 3.808ms}
    s9-n18: {cores: 4, speed: 0.69, idle_wake: 13µs, node_mbit: 3373, peer_mbit: 1518, standing_queue: 4.831ms, tunnel_message: 234µs, tunnel_mb: 3.591ms}
    s9-n19: {cores: 4, speed: 0.97, idle_wake: 7µs, node_mbit: 3795, peer_mbit: 1348, standing_queue: 11.292ms, tunnel_message: 70µs, tunnel_mb: 2.954ms}
    s10-n0: {cores: 4, speed: 0.65, idle_wake: 13µs, node_mbit: 2056, peer_mbit: 811, standing_queue: 12.523ms, tunnel_message: 120µs, tunnel_mb: 5.298ms}
    s10-n1: {cores: 4, speed: 0.72, idle_wake: 17µs, node_mbit: 2273, peer_mbit: 1360, standing_queue: 10.865ms, tunnel_message: 318µs, tunnel_mb: 6.33ms}
    s10-n2: {cores: 4, speed: 0.75, idle_wake: 31µs, node_mbit: 2613, peer_mbit: 1499, standing_queue: 10.283ms, tunnel_message: 244µs, tunnel_mb: 5.218ms}
    s10-n3: {cores: 4, speed: 0.74, idle_wake: 12µs, node_mbit: 2662, peer_mbit: 1705, standing_queue: 5.436ms, tunnel_message: 135µs, tunnel_mb: 4.58ms}
    s10-n4: {cores: 4, speed: 0.87, idle_wake: 12µs, node_mbit: 3701, peer_mbit: 1961, standing_queue: 4.411ms, tunnel_message: 104µs, tunnel_mb: 3.523ms}
    s10-n5: {cores: 4, speed: 0.65, idle_wake: 13µs, node_mbit: 3117, peer_mbit: 1515, standing_queue: 10.222ms, tunnel_message: 103µs, tunnel_mb: 3.95ms}
    s10-n6: {cores: 4, speed: 0.52, idle_wake: 56µs, node_mbit: 1599, peer_mbit: 704, standing_queue: 16.961ms, tunnel_message: 445µs, tunnel_mb: 9.492ms}
    s10-n7: {cores: 4, speed: 0.69, idle_wake: 60µs, node_mbit: 2276, peer_mbit: 887, standing_queue: 10.96ms, tunnel_message: 430µs, tunnel_mb: 6.848ms}
    s10-n8: {cores: 4, speed: 0.79, idle_wake: 16µs, node_mbit: 2748, peer_mbit: 1153, standing_queue: 7.51ms, tunnel_message: 313µs, tunnel_mb: 5.575ms}
    s10-n9: {cores: 4, speed: 0.89, idle_wake: 9µs, node_mbit: 3736, peer_mbit: 1638, standing_queue: 7.544ms, tunnel_message: 89µs, tunnel_mb: 3.386ms}
    s10-n10: {cores: 4, speed: 0.69, idle_wake: 17µs, node_mbit: 2480, peer_mbit: 625, standing_queue: 11.99ms, tunnel_message: 142µs, tunnel_mb: 5.9ms}
    s10-n11: {cores: 4, speed: 0.82, idle_wake: 12µs, node_mbit: 3566, peer_mbit: 1265, standing_queue: 7.999ms, tunnel_message: 104µs, tunnel_mb: 3.582ms}
    s10-n12: {cores: 4, speed: 0.66, idle_wake: 361µs, node_mbit: 2405, peer_mbit: 773, standing_queue: 9.375ms, tunnel_message: 217µs, tunnel_mb: 6.357ms}
    s10-n13: {cores: 4, speed: 0.7, idle_wake: 26µs, node_mbit: 3094, peer_mbit: 1141, standing_queue: 6.72ms, tunnel_message: 104µs, tunnel_mb: 4.066ms}
    s10-n14: {cores: 4, speed: 0.7, idle_wake: 16µs, node_mbit: 3149, peer_mbit: 1640, standing_queue: 4.001ms, tunnel_message: 143µs, tunnel_mb: 4.022ms}
    s10-n15: {cores: 4, speed: 1.12, idle_wake: 14µs, node_mbit: 4169, peer_mbit: 1555, standing_queue: 7.914ms, tunnel_message: 49µs, tunnel_mb: 3.077ms}
    s10-n16: {cores: 4, speed: 0.63, idle_wake: 14µs, node_mbit: 2129, peer_mbit: 936, standing_queue: 9.281ms, tunnel_message: 439µs, tunnel_mb: 6.777ms}
    s10-n17: {cores: 4, speed: 0.69, idle_wake: 7µs, node_mbit: 3084, peer_mbit: 617, standing_queue: 16.176ms, tunnel_message: 181µs, tunnel_mb: 5.101ms}
    s10-n18: {cores: 4, speed: 0.74, idle_wake: 13µs, node_mbit: 2820, peer_mbit: 564, standing_queue: 17.794ms, tunnel_message: 269µs, tunnel_mb: 6.381ms}
    s10-n19: {cores: 4, speed: 0.66, idle_wake: 20µs, node_mbit: 3038, peer_mbit: 1294, standing_queue: 10.208ms, tunnel_message: 151µs, tunnel_mb: 4.242ms}
    s11-n0: {cores: 4, speed: 0.77, idle_wake: 10µs, node_mbit: 2745, peer_mbit: 1266, standing_queue: 11.703ms, tunnel_message: 327µs, tunnel_mb: 5.191ms}
    s11-n1: {cores: 4, speed: 0.62, idle_wake: 174µs, node_mbit: 1857, peer_mbit: 279, standing_queue: 21.109ms, tunnel_message: 154µs, tunnel_mb: 9.766ms}
    s11-n2: {cores: 4, speed: 0.8, idle_wake: 8µs, node_mbit: 3678, peer_mbit: 1808, standing_queue: 6.642ms, tunnel_message: 82µs, tunnel_mb: 3.214ms}
    s11-n3: {cores: 4, speed: 0.76, idle_wake: 8µs, node_mbit: 3148, peer_mbit: 1495, standing_queue: 5.303ms, tunnel_message: 125µs, tunnel_mb: 4.237ms}
    s11-n4: {cores: 4, speed: 0.84, idle_wake: 14µs, node_mbit: 3700, peer_mbit: 1586, standing_queue: 6.692ms, tunnel_message: 108µs, tunnel_mb: 3.556ms}
    s11-n5: {cores: 4, speed: 0.76, idle_wake: 39µs, node_mbit: 2481, peer_mbit: 677, standing_queue: 11.36ms, tunnel_message: 260µs, tunnel_mb: 5.878ms}
    s11-n6: {cores: 4, speed: 0.79, idle_wake: 9µs, node_mbit: 3101, peer_mbit: 1276, standing_queue: 5.355ms, tunnel_message: 137µs, tunnel_mb: 4.149ms}
    s11-n7: {cores: 4, speed: 0.51, idle_wake: 16µs, node_mbit: 3250, peer_mbit: 1394, standing_queue: 7.942ms, tunnel_message: 65µs, tunnel_mb: 3.441ms}
    s11-n8: {cores: 4, speed: 0.7, idle_wake: 16µs, node_mbit: 2645, peer_mbit: 1708, standing_queue: 7.001ms, tunnel_message: 111µs, tunnel_mb: 4.374ms}
    s11-n9: {cores: 4, speed: 0.85, idle_wake: 13µs, node_mbit: 3287, peer_mbit: 1790, standing_queue: 7.717ms, tunnel_message: 115µs, tunnel_mb: 3.883ms}
    s11-n10: {cores: 4, speed: 0.75, idle_wake: 15µs, node_mbit: 2819, peer_mbit: 1099, standing_queue: 7.964ms, tunnel_message: 123µs, tunnel_mb: 4.121ms}
    s11-n11: {cores: 4, speed: 0.65, idle_wake: 16µs, node_mbit: 2739, peer_mbit: 1409, standing_queue: 9.246ms, tunnel_message: 114µs, tunnel_mb: 4.345ms}
    s11-n12: {cores: 4, speed: 0.79, idle_wake: 6µs, node_mbit: 2544, peer_mbit: 1465, standing_queue: 9.102ms, tunnel_message: 115µs, tunnel_mb: 4.136ms}
    s11-n13: {cores: 4, speed: 0.64, idle_wake: 80µs, node_mbit: 2361, peer_mbit: 1292, standing_queue: 8.273ms, tunnel_message: 338µs, tunnel_mb: 5.454ms}
    s11-n14: {cores: 4, speed: 0.75, idle_wake: 15µs, node_mbit: 3039, peer_mbit: 1522, standing_queue: 6.77ms, tunnel_message: 112µs, tunnel_mb: 4.092ms}
    s11-n15: {cores: 4, speed: 0.91, idle_wake: 11µs, node_mbit: 3119, peer_mbit: 1082, standing_queue: 10.043ms, tunnel_message: 83µs, tunnel_mb: 3.706ms}
    s11-n16: {cores: 4, speed: 0.75, idle_wake: 206µs, node_mbit: 2097, peer_mbit: 1070, standing_queue: 10.488ms, tunnel_message: 320µs, tunnel_mb: 7.021ms}
    s11-n17: {cores: 4, speed: 0.84, idle_wake: 15µs, node_mbit: 3253, peer_mbit: 1530, standing_queue: 8.017ms, tunnel_message: 88µs, tunnel_mb: 3.713ms}
    s11-n18: {cores: 4, speed: 0.71, idle_wake: 32µs, node_mbit: 2643, peer_mbit: 1106, standing_queue: 9.629ms, tunnel_message: 188µs, tunnel_mb: 5.114ms}
    s11-n19: {cores: 4, speed: 0.67, idle_wake: 155µs, node_mbit: 2227, peer_mbit: 843, standing_queue: 11.566ms, tunnel_message: 424µs, tunnel_mb: 6.587ms}
    s12-n0: {cores: 4, speed: 0.66, idle_wake: 355µs, node_mbit: 1736, peer_mbit: 839, standing_queue: 23.102ms, tunnel_message: 559µs, tunnel_mb: 8.735ms}
    s12-n1: {cores: 4, speed: 0.6, idle_wake: 498µs, node_mbit: 1267, peer_mbit: 658, standing_queue: 18.138ms, tunnel_message: 681µs, tunnel_mb: 13.055ms}
    s12-n2: {cores: 4, speed: 0.86, idle_wake: 9µs, node_mbit: 2882, peer_mbit: 1875, standing_queue: 9.359ms, tunnel_message: 83µs, tunnel_mb: 3.905ms}
    s12-n3: {cores: 4, speed: 0.76, idle_wake: 30µs, node_mbit: 2663, peer_mbit: 982, standing_queue: 7.536ms, tunnel_message: 219µs, tunnel_mb: 5.309ms}
    s12-n4: {cores: 4, speed: 0.68, idle_wake: 14µs, node_mbit: 3222, peer_mbit: 1844, standing_queue: 5.596ms, tunnel_message: 109µs, tunnel_mb: 3.788ms}
    s12-n5: {cores: 4, speed: 0.68, idle_wake: 15µs, node_mbit: 3257, peer_mbit: 1234, standing_queue: 7.911ms, tunnel_message: 122µs, tunnel_mb: 3.791ms}
    s12-n6: {cores: 4, speed: 0.67, idle_wake: 17µs, node_mbit: 2606, peer_mbit: 1495, standing_queue: 9.017ms, tunnel_message: 160µs, tunnel_mb: 4.915ms}
    s12-n7: {cores: 4, speed: 0.82, idle_wake: 16µs, node_mbit: 2774, peer_mbit: 1585, standing_queue: 7ms, tunnel_message: 77µs, tunnel_mb: 4.356ms}
    s12-n8: {cores: 4, speed: 0.64, idle_wake: 15µs, node_mbit: 3366, peer_mbit: 1526, standing_queue: 8.403ms, tunnel_message: 104µs, tunnel_mb: 3.662ms}
    s12-n9: {cores: 4, speed: 0.7, idle_wake: 145µs, node_mbit: 2303, peer_mbit: 688, standing_queue: 9.759ms, tunnel_message: 250µs, tunnel_mb: 6.524ms}
    s12-n10: {cores: 4, speed: 0.81, idle_wake: 9µs, node_mbit: 3051, peer_mbit: 1676, standing_queue: 7.43ms, tunnel_message: 109µs, tunnel_mb: 3.853ms}
    s12-n11: {cores: 4, speed: 0.71, idle_wake: 23µs, node_mbit: 2918, peer_mbit: 1845, standing_queue: 8.371ms, tunnel_message: 195µs, tunnel_mb: 4.054ms}
    s12-n12: {cores: 4, speed: 0.59, idle_wake: 82µs, node_mbit: 2757, peer_mbit: 1287, standing_queue: 7.808ms, tunnel_message: 283µs, tunnel_mb: 4.747ms}
    s12-n13: {cores: 4, speed: 0.67, idle_wake: 16µs, node_mbit: 3068, peer_mbit: 1563, standing_queue: 8.039ms, tunnel_message: 105µs, tunnel_mb: 4.151ms}
    s12-n14: {cores: 4, speed: 0.67, idle_wake: 15µs, node_mbit: 2611, peer_mbit: 1663, standing_queue: 7.131ms, tunnel_message: 102µs, tunnel_mb: 4.256ms}
    s12-n15: {cores: 4, speed: 0.82, idle_wake: 7µs, node_mbit: 3366, peer_mbit: 1625, standing_queue: 7.128ms, tunnel_message: 129µs, tunnel_mb: 3.958ms}
    s12-n16: {cores: 4, speed: 0.71, idle_wake: 40µs, node_mbit: 2696, peer_mbit: 1119, standing_queue: 8.659ms, tunnel_message: 155µs, tunnel_mb: 4.885ms}
    s12-n17: {cores: 4, speed: 0.71, idle_wake: 21µs, node_mbit: 2728, peer_mbit: 1453, standing_queue: 7.704ms, tunnel_message: 336µs, tunnel_mb: 5.177ms}
    s12-n18: {cores: 4, speed: 0.75, idle_wake: 13µs, node_mbit: 2911, peer_mbit: 1261, standing_queue: 7.924ms, tunnel_message: 139µs, tunnel_mb: 4.739ms}
    s12-n19: {cores: 4, speed: 0.83, idle_wake: 16µs, node_mbit: 2929, peer_mbit: 1091, standing_queue: 13.13ms, tunnel_message: 157µs, tunnel_mb: 4.49ms}
    s13-n0: {cores: 4, speed: 0.97, idle_wake: 12µs, node_mbit: 3372, peer_mbit: 1430, standing_queue: 11.774ms, tunnel_message: 93µs, tunnel_mb: 3.926ms}
    s13-n1: {cores: 4, speed: 0.68, idle_wake: 391µs, node_mbit: 1916, peer_mbit: 635, standing_queue: 14.067ms, tunnel_message: 431µs, tunnel_mb: 8.337ms}
    s13-n2: {cores: 4, speed: 0.76, idle_wake: 14µs, node_mbit: 2056, peer_mbit: 357, standing_queue: 19.217ms, tunnel_message: 449µs, tunnel_mb: 8.639ms}
    s13-n3: {cores: 4, speed: 0.8, idle_wake: 22µs, node_mbit: 3178, peer_mbit: 1422, standing_queue: 5.832ms, tunnel_message: 133µs, tunnel_mb: 4.456ms}
    s13-n4: {cores: 4, speed: 0.73, idle_wake: 19µs, node_mbit: 3005, peer_mbit: 1029, standing_queue: 8.895ms, tunnel_message: 91µs, tunnel_mb: 4.19ms}
    s13-n5: {cores: 4, speed: 0.77, idle_wake: 9µs, node_mbit: 3210, peer_mbit: 1440, standing_queue: 7.736ms, tunnel_message: 121µs, tunnel_mb: 4.419ms}
    s13-n6: {cores: 4, speed: 0.68, idle_wake: 14µs, node_mbit: 2756, peer_mbit: 1161, standing_queue: 7.287ms, tunnel_message: 281µs, tunnel_mb: 4.907ms}
    s13-n7: {cores: 4, speed: 0.62, idle_wake: 2µs, node_mbit: 3824, peer_mbit: 1807, standing_queue: 4.309ms, tunnel_message: 105µs, tunnel_mb: 3.515ms}
    s13-n8: {cores: 4, speed: 0.89, idle_wake: 13µs, node_mbit: 3227, peer_mbit: 1378, standing_queue: 6.2ms, tunnel_message: 87µs, tunnel_mb: 3.303ms}
    s13-n9: {cores: 4, speed: 0.85, idle_wake: 7µs, node_mbit: 3049, peer_mbit: 1659, standing_queue: 7.246ms, tunnel_message: 140µs, tunnel_mb: 4.443ms}
    s13-n10: {cores: 4, speed: 0.75, idle_wake: 1µs, node_mbit: 2885, peer_mbit: 1658, standing_queue: 9.149ms, tunnel_message: 108µs, tunnel_mb: 3.935ms}
    s13-n11: {cores: 4, speed: 0.58, idle_wake: 1µs, node_mbit: 2627, peer_mbit: 1399, standing_queue: 9.093ms, tunnel_message: 131µs, tunnel_mb: 4.586ms}
    s13-n12: {cores: 4, speed: 0.77, idle_wake: 15µs, node_mbit: 2755, peer_mbit: 1160, standing_queue: 7.838ms, tunnel_message: 230µs, tunnel_mb: 4.865ms}
    s13-n13: {cores: 4, speed: 0.68, idle_wake: 15µs, node_mbit: 2902, peer_mbit: 1102, standing_queue: 6.656ms, tunnel_message: 242µs, tunnel_mb: 4.719ms}
    s13-n14: {cores: 4, speed: 0.92, idle_wake: 10µs, node_mbit: 3556, peer_mbit: 1340, standing_queue: 6.762ms, tunnel_message: 117µs, tunnel_mb: 3.772ms}
    s13-n15: {cores: 4, speed: 0.63, idle_wake: 12µs, node_mbit: 3074, peer_mbit: 1619, standing_queue: 8.049ms, tunnel_message: 233µs, tunnel_mb: 4.571ms}
    s13-n16: {cores: 4, speed: 0.67, idle_wake: 5µs, node_mbit: 2781, peer_mbit: 1477, standing_queue: 8.921ms, tunnel_message: 128µs, tunnel_mb: 4.55ms}
    s13-n17: {cores: 4, speed: 0.66, idle_wake: 8µs, node_mbit: 2659, peer_mbit: 1528, standing_queue: 8.706ms, tunnel_message: 147µs, tunnel_mb: 4.64ms}
    s13-n18: {cores: 4, speed: 0.61, idle_wake: 12µs, node_mbit: 2697, peer_mbit: 872, standing_queue: 16.169ms, tunnel_message: 134µs, tunnel_mb: 4.412ms}
    s13-n19: {cores: 4, speed: 0.67, idle_wake: 251µs, node_mbit: 1618, peer_mbit: 707, standing_queue: 13.422ms, tunnel_message: 491µs, tunnel_mb: 10.145ms}
    s14-n0: {cores: 4, speed: 1.14, idle_wake: 7µs, node_mbit: 3355, peer_mbit: 1760, standing_queue: 9.234ms, tunnel_message: 63µs, tunnel_mb: 3.434ms}
    s14-n1: {cores: 4, speed: 0.72, idle_wake: 40µs, node_mbit: 2214, peer_mbit: 916, standing_queue: 10.759ms, tunnel_message: 261µs, tunnel_mb: 6.319ms}
    s14-n2: {cores: 4, speed: 0.69, idle_wake: 18µs, node_mbit: 2715, peer_mbit: 1454, standing_queue: 8.353ms, tunnel_message: 122µs, tunnel_mb: 4.769ms}
    s14-n3: {cores: 4, speed: 0.82, idle_wake: 17µs, node_mbit: 2607, peer_mbit: 635, standing_queue: 10.888ms, tunnel_message: 245µs, tunnel_mb: 5.384ms}
    s14-n4: {cores: 4, speed: 0.68, idle_wake: 13µs, node_mbit: 2388, peer_mbit: 1452, standing_queue: 8.658ms, tunnel_message: 298µs, tunnel_mb: 5.723ms}
    s14-n5: {cores: 4, speed: 0.99, idle_wake: 15µs, node_mbit: 2976, peer_mbit: 1708, standing_queue: 7.066ms, tunnel_message: 69µs, tunnel_mb: 4.049ms}
    s14-n6: {cores: 4, speed: 0.72, idle_wake: 17µs, node_mbit: 2986, peer_mbit: 1710, standing_queue: 8.389ms, tunnel_message: 109µs, tunnel_mb: 3.971ms}
    s14-n7: {cores: 4, speed: 0.73, idle_wake: 4µs, node_mbit: 2667, peer_mbit: 1402, standing_queue: 8.695ms, tunnel_message: 324µs, tunnel_mb: 5.362ms}
    s14-n8: {cores: 4, speed: 0.75, idle_wake: 22µs, node_mbit: 3100, peer_mbit: 646, standing_queue: 11.14ms, tunnel_message: 196µs, tunnel_mb: 5.225ms}
    s14-n9: {cores: 4, speed: 0.79, idle_wake: 18µs, node_mbit: 3032, peer_mbit: 1346, standing_queue: 8.566ms, tunnel_message: 116µs, tunnel_mb: 4.542ms}
    s14-n10: {cores: 4, speed: 0.68, idle_wake: 19µs, node_mbit: 2671, peer_mbit: 1050, standing_queue: 8.503ms, tunnel_message: 204µs, tunnel_mb: 5.017ms}
    s14-n11: {cores: 4, speed: 0.76, idle_wake: 22µs, node_mbit: 2542, peer_mbit: 634, standing_queue: 12.778ms, tunnel_message: 193µs, tunnel_mb: 5.759ms}
    s14-n12: {cores: 4, speed: 0.62, idle_wake: 30µs, node_mbit: 2242, peer_mbit: 1304, standing_queue: 9.359ms, tunnel_message: 180µs, tunnel_mb: 5.095ms}
    s14-n13: {cores: 4, speed: 0.73, idle_wake: 20µs, node_mbit: 3015, peer_mbit: 1242, standing_queue: 7.386ms, tunnel_message: 121µs, tunnel_mb: 3.962ms}
    s14-n14: {cores: 4, speed: 0.66, idle_wake: 8µs, node_mbit: 2785, peer_mbit: 1815, standing_queue: 7.36ms, tunnel_message: 165µs, tunnel_mb: 4.571ms}
    s14-n15: {cores: 4, speed: 0.83, idle_wake: 7µs, node_mbit: 3085, peer_mbit: 1385, standing_queue: 6.527ms, tunnel_message: 111µs, tunnel_mb: 4.19ms}
    s14-n16: {cores: 4, speed: 0.65, idle_wake: 65µs, node_mbit: 2517, peer_mbit: 464, standing_queue: 15.97ms, tunnel_message: 282µs, tunnel_mb: 6.513ms}
    s14-n17: {cores: 4, speed: 0.86, idle_wake: 11µs, node_mbit: 2914, peer_mbit: 1505, standing_queue: 7.578ms, tunnel_message: 120µs, tunnel_mb: 4.324ms}
    s14-n18: {cores: 4, speed: 0.8, idle_wake: 12µs, node_mbit: 2555, peer_mbit: 1240, standing_queue: 10.411ms, tunnel_message: 125µs, tunnel_mb: 4.469ms}
    s14-n19: {cores: 4, speed: 0.71, idle_wake: 9µs, node_mbit: 2675, peer_mbit: 1191, standing_queue: 6.282ms, tunnel_message: 189µs, tunnel_mb: 5.148ms}
    s15-n0: {cores: 4, speed: 0.73, idle_wake: 15µs, node_mbit: 2761, peer_mbit: 1796, standing_queue: 6.767ms, tunnel_message: 157µs, tunnel_mb: 4.283ms}
    s15-n1: {cores: 4, speed: 0.84, idle_wake: 12µs, node_mbit: 3050, peer_mbit: 875, standing_queue: 10.048ms, tunnel_message: 98µs, tunnel_mb: 3.963ms}
    s15-n2: {cores: 4, speed: 0.77, idle_wake: 15µs, node_mbit: 2941, peer_mbit: 1559, standing_queue: 7.85ms, tunnel_message: 97µs, tunnel_mb: 3.86ms}
    s15-n3: {cores: 4, speed: 0.64, idle_wake: 15µs, node_mbit: 2874, peer_mbit: 1305, standing_queue: 10.259ms, tunnel_message: 105µs, tunnel_mb: 4.265ms}
    s15-n4: {cores: 4, speed: 0.61, idle_wake: 64µs, node_mbit: 2242, peer_mbit: 912, standing_queue: 10.772ms, tunnel_message: 330µs, tunnel_mb: 6.661ms}
    s15-n5: {cores: 4, speed: 0.68, idle_wake: 186µs, node_mbit: 3015, peer_mbit: 1143, standing_queue: 6.562ms, tunnel_message: 119µs, tunnel_mb: 4.701ms}
    s15-n6: {cores: 4, speed: 0.78, idle_wake: 11µs, node_mbit: 3479, peer_mbit: 1208, standing_queue: 4.803ms, tunnel_message: 98µs, tunnel_mb: 3.514ms}
    s15-n7: {cores: 4, speed: 0.84, idle_wake: 33µs, node_mbit: 3306, peer_mbit: 1643, standing_queue: 6.883ms, tunnel_message: 144µs, tunnel_mb: 3.51ms}
    s15-n8: {cores: 4, speed: 0.82, idle_wake: 4µs, node_mbit: 2752, peer_mbit: 1425, standing_queue: 7.772ms, tunnel_message: 162µs, tunnel_mb: 4.578ms}
    s15-n9: {cores: 4, speed: 0.72, idle_wake: 16µs, node_mbit: 3146, peer_mbit: 1525, standing_queue: 8.747ms, tunnel_message: 104µs, tunnel_mb: 3.997ms}
    s15-n10: {cores: 4, speed: 0.83, idle_wake: 15µs, node_mbit: 2611, peer_mbit: 639, standing_queue: 8.192ms, tunnel_message: 105µs, tunnel_mb: 4.483ms}
    s15-n11: {cores: 4, speed: 0.79, idle_wake: 14µs, node_mbit: 2841, peer_mbit: 1147, standing_queue: 8.384ms, tunnel_message: 98µs, tunnel_mb: 4.546ms}
    s15-n12: {cores: 4, speed: 0.75, idle_wake: 9µs, node_mbit: 2859, peer_mbit: 1509, standing_queue: 8.972ms, tunnel_message: 105µs, tunnel_mb: 4.031ms}
    s15-n13: {cores: 4, speed: 0.82, idle_wake: 13µs, node_mbit: 2684, peer_mbit: 1334, standing_queue: 7.74ms, tunnel_message: 293µs, tunnel_mb: 4.847ms}
    s15-n14: {cores: 4, speed: 0.55, idle_wake: 10µs, node_mbit: 3062, peer_mbit: 1528, standing_queue: 9.925ms, tunnel_message: 102µs, tunnel_mb: 3.572ms}
    s15-n15: {cores: 4, speed: 0.69, idle_wake: 2µs, node_mbit: 2085, peer_mbit: 1104, standing_queue: 9.579ms, tunnel_message: 157µs, tunnel_mb: 6.21ms}
    s15-n16: {cores: 4, speed: 0.71, idle_wake: 5µs, node_mbit: 3378, peer_mbit: 1589, standing_queue: 7.005ms, tunnel_message: 109µs, tunnel_mb: 3.539ms}
    s15-n17: {cores: 4, speed: 0.73, idle_wake: 17µs, node_mbit: 2610, peer_mbit: 1266, standing_queue: 9.065ms, tunnel_message: 99µs, tunnel_mb: 4.744ms}
    s15-n18: {cores: 4, speed: 0.63, idle_wake: 14µs, node_mbit: 2615, peer_mbit: 1182, standing_queue: 9.617ms, tunnel_message: 185µs, tunnel_mb: 4.889ms}
    s15-n19: {cores: 4, speed: 0.85, idle_wake: 8µs, node_mbit: 3143, peer_mbit: 1470, standing_queue: 8.542ms, tunnel_message: 97µs, tunnel_mb: 3.906ms}
