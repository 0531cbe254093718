cores: 8
speed: 0.59
idle_wake: 42µs
node_mbit: 1623
peer_mbit: 1118
standing_queue: 15.554ms
tunnel_message: 303µs
tunnel_mb: 10.983ms
shared_cores: false
fleet_run: true
crowded_wake: 1.2ms
wake_share: 0.5
background_cores: 0.11
gateway_cpu: 140µs
forward_cpu: 150µs
instance_cpu: 360µs
call_cpu: 500µs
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
note_bytes: 100
note_cpu: 30µs
entry_cpu: 2µs
decision_cpu: 8µs
site_mbit: 0
node_rtt: 1.905ms
site_rtts:
    - - 1.905ms
      - 14.6ms
      - 35.323ms
      - 55.422ms
      - 20.201ms
      - 30.278ms
      - 40.36ms
      - 50.761ms
      - 1.488ms
      - 15.268ms
      - 34.697ms
      - 56.116ms
      - 21.344ms
      - 29.788ms
      - 40.794ms
      - 50.726ms
      - 1.843ms
      - 15.36ms
      - 34.788ms
      - 55.13ms
      - 20.07ms
      - 29.688ms
      - 39.886ms
      - 50.53ms
      - 1.476ms
      - 14.827ms
      - 35.012ms
      - 54.524ms
      - 20.96ms
      - 30.181ms
      - 40.336ms
      - 49.596ms
      - 1.548ms
      - 14.742ms
      - 35.119ms
      - 54.418ms
      - 22.732ms
      - 30.282ms
      - 39.953ms
      - 49.674ms
    - - 14.6ms
      - 1.905ms
      - 24.507ms
      - 44.594ms
      - 19.821ms
      - 24.566ms
      - 34.765ms
      - 44.615ms
      - 15.063ms
      - 1.805ms
      - 24.963ms
      - 44.65ms
      - 19.52ms
      - 24.571ms
      - 35.075ms
      - 45.39ms
      - 15.703ms
      - 1.664ms
      - 24.47ms
      - 44.733ms
      - 20.39ms
      - 24.887ms
      - 34.273ms
      - 45.701ms
      - 14.628ms
      - 2.655ms
      - 24.703ms
      - 44.886ms
      - 19.749ms
      - 24.891ms
      - 34.682ms
      - 44.721ms
      - 14.314ms
      - 1.311ms
      - 25.107ms
      - 45.052ms
      - 19.664ms
      - 24.597ms
      - 34.322ms
      - 45.04ms
    - - 35.323ms
      - 24.507ms
      - 1.905ms
      - 29.655ms
      - 34.891ms
      - 20.055ms
      - 19.569ms
      - 29.838ms
      - 34.809ms
      - 25.531ms
      - 1.693ms
      - 31.338ms
      - 35.044ms
      - 19.56ms
      - 19.255ms
      - 30.265ms
      - 34.528ms
      - 24.306ms
      - 1.773ms
      - 30.764ms
      - 34.714ms
      - 19.63ms
      - 20.033ms
      - 30.227ms
      - 35.532ms
      - 24.647ms
      - 1.37ms
      - 29.598ms
      - 35.422ms
      - 19.901ms
      - 20.154ms
      - 29.251ms
      - 34.844ms
      - 24.362ms
      - 1.52ms
      - 29.501ms
      - 35.584ms
      - 19.788ms
      - 19.71ms
      - 29.586ms
    - - 55.422ms
      - 44.594ms
      - 29.655ms
      - 1.905ms
      - 55.142ms
      - 39.547ms
      - 24.297ms
      - 15.006ms
      - 57.92ms
      - 45.958ms
      - 30.337ms
      - 1.631ms
      - 56.415ms
      - 40.234ms
      - 24.794ms
      - 15.144ms
      - 54.568ms
      - 45.609ms
      - 29.651ms
      - 1.985ms
      - 54.757ms
      - 40.245ms
      - 25.516ms
      - 14.559ms
      - 54.756ms
      - 45.133ms
      - 29.817ms
      - 1.167ms
      - 54.687ms
      - 40.01ms
      - 25.522ms
      - 14.336ms
      - 54.464ms
      - 44.865ms
      - 31.75ms
      - 2.771ms
      - 55.027ms
      - 39.619ms
      - 24.359ms
      - 14.621ms
    - - 20.201ms
      - 19.821ms
      - 34.891ms
      - 55.142ms
      - 1.905ms
      - 25.029ms
      - 39.664ms
      - 50.498ms
      - 19.617ms
      - 22.754ms
      - 35.115ms
      - 55.473ms
      - 1.825ms
      - 24.941ms
      - 40.764ms
      - 50.63ms
      - 20.125ms
      - 19.612ms
      - 34.647ms
      - 55.134ms
      - 1.438ms
      - 24.828ms
      - 39.64ms
      - 50.801ms
      - 20.001ms
      - 19.614ms
      - 34.572ms
      - 54.69ms
      - 2.588ms
      - 24.332ms
      - 39.518ms
      - 49.843ms
      - 19.656ms
      - 20.145ms
      - 34.908ms
      - 54.9ms
      - 1.48ms
      - 25.241ms
      - 39.301ms
      - 50.304ms
    - - 30.278ms
      - 24.566ms
      - 20.055ms
      - 39.547ms
      - 25.029ms
      - 1.905ms
      - 19.89ms
      - 34.489ms
      - 30.401ms
      - 25.723ms
      - 20.134ms
      - 39.672ms
      - 26.134ms
      - 1.389ms
      - 20.095ms
      - 34.808ms
      - 29.399ms
      - 24.68ms
      - 20.482ms
      - 40.204ms
      - 25.106ms
      - 1.42ms
      - 19.536ms
      - 34.451ms
      - 29.798ms
      - 25.43ms
      - 20.156ms
      - 39.452ms
      - 25.109ms
      - 1.679ms
      - 21.117ms
      - 34.311ms
      - 30.121ms
      - 24.811ms
      - 21.087ms
      - 40.675ms
      - 25.407ms
      - 1.379ms
      - 22.121ms
      - 35.086ms
    - - 40.36ms
      - 34.765ms
      - 19.569ms
      - 24.297ms
      - 39.664ms
      - 19.89ms
      - 1.905ms
      - 19.88ms
      - 39.808ms
      - 35.028ms
      - 19.715ms
      - 25.86ms
      - 40.007ms
      - 19.661ms
      - 1.471ms
      - 20.164ms
      - 42.559ms
      - 34.597ms
      - 19.689ms
      - 25.052ms
      - 39.726ms
      - 20.369ms
      - 2.095ms
      - 19.729ms
      - 40.391ms
      - 34.616ms
      - 19.771ms
      - 25.021ms
      - 39.816ms
      - 19.765ms
      - 1.515ms
      - 19.631ms
      - 39.597ms
      - 34.824ms
      - 19.772ms
      - 24.685ms
      - 39.846ms
      - 20.223ms
      - 1.203ms
      - 19.693ms
    - - 50.761ms
      - 44.615ms
      - 29.838ms
      - 15.006ms
      - 50.498ms
      - 34.489ms
      - 19.88ms
      - 1.905ms
      - 49.911ms
      - 45.032ms
      - 29.965ms
      - 14.494ms
      - 49.593ms
      - 35.358ms
      - 21.265ms
      - 1.595ms
      - 50.26ms
      - 44.669ms
      - 29.495ms
      - 15.207ms
      - 50.642ms
      - 35.214ms
      - 19.889ms
      - 1.967ms
      - 49.478ms
      - 46.326ms
      - 29.611ms
      - 14.762ms
      - 50.405ms
      - 34.963ms
      - 20.142ms
      - 990µs
      - 49.91ms
      - 45.019ms
      - 32.174ms
      - 15.655ms
      - 49.565ms
      - 34.792ms
      - 21.53ms
      - 2.394ms
    - - 1.488ms
      - 15.063ms
      - 34.809ms
      - 57.92ms
      - 19.617ms
      - 30.401ms
      - 39.808ms
      - 49.911ms
      - 1.905ms
      - 15.308ms
      - 35.112ms
      - 54.985ms
      - 20.282ms
      - 29.625ms
      - 41.343ms
      - 50.467ms
      - 1.374ms
      - 14.484ms
      - 34.623ms
      - 56.769ms
      - 20.095ms
      - 29.456ms
      - 40.091ms
      - 50.049ms
      - 1.563ms
      - 14.677ms
      - 34.623ms
      - 54.399ms
      - 20.805ms
      - 29.436ms
      - 39.776ms
      - 49.5ms
      - 1.139ms
      - 14.803ms
      - 35.032ms
      - 54.471ms
      - 19.8ms
      - 30.11ms
      - 39.195ms
      - 50.05ms
    - - 15.268ms
      - 1.805ms
      - 25.531ms
      - 45.958ms
      - 22.754ms
      - 25.723ms
      - 35.028ms
      - 45.032ms
      - 15.308ms
      - 1.905ms
      - 25.528ms
      - 44.994ms
      - 19.877ms
      - 25.048ms
      - 34.796ms
      - 45.695ms
      - 14.712ms
      - 2.079ms
      - 25.324ms
      - 45.883ms
      - 20.047ms
      - 25.138ms
      - 34.744ms
      - 44.755ms
      - 15.891ms
      - 2.088ms
      - 25.142ms
      - 44.792ms
      - 21.244ms
      - 25.394ms
      - 35.57ms
      - 44.425ms
      - 15.174ms
      - 2.451ms
      - 27.272ms
      - 45.057ms
      - 20.145ms
      - 24.917ms
      - 34.797ms
      - 45.448ms
    - - 34.697ms
      - 24.963ms
      - 1.693ms
      - 30.337ms
      - 35.115ms
      - 20.134ms
      - 19.715ms
      - 29.965ms
      - 35.112ms
      - 25.528ms
      - 1.905ms
      - 30.643ms
      - 35.069ms
      - 20.213ms
      - 19.987ms
      - 30.28ms
      - 36.791ms
      - 25.158ms
      - 1.496ms
      - 30.152ms
      - 34.596ms
      - 19.659ms
      - 19.751ms
      - 30.393ms
      - 35.269ms
      - 24.821ms
      - 1.649ms
      - 29.782ms
      - 35.059ms
      - 20.342ms
      - 19.792ms
      - 30.041ms
      - 34.5ms
      - 25.065ms
      - 1.222ms
      - 29.629ms
      - 34.908ms
      - 19.887ms
      - 19.488ms
      - 30.194ms
    - - 56.116ms
      - 44.65ms
      - 31.338ms
      - 1.631ms
      - 55.473ms
      - 39.672ms
      - 25.86ms
      - 14.494ms
      - 54.985ms
      - 44.994ms
      - 30.643ms
      - 1.905ms
      - 55.819ms
      - 40.028ms
      - 25.953ms
      - 14.217ms
      - 54.529ms
      - 44.682ms
      - 33.368ms
      - 1.294ms
      - 55.562ms
      - 40.007ms
      - 25.003ms
      - 14.826ms
      - 55.254ms
      - 45.221ms
      - 30.655ms
      - 1.144ms
      - 55.446ms
      - 39.562ms
      - 25.691ms
      - 14.348ms
      - 55.272ms
      - 45.216ms
      - 33.175ms
      - 2.86ms
      - 55.341ms
      - 39.65ms
      - 25.521ms
      - 15.061ms
    - - 21.344ms
      - 19.52ms
      - 35.044ms
      - 56.415ms
      - 1.825ms
      - 26.134ms
      - 40.007ms
      - 49.593ms
      - 20.282ms
      - 19.877ms
      - 35.069ms
      - 55.819ms
      - 1.905ms
      - 24.722ms
      - 42.005ms
      - 50.416ms
      - 21.063ms
      - 19.568ms
      - 34.65ms
      - 56.165ms
      - 1.382ms
      - 25.204ms
      - 39.862ms
      - 50.12ms
      - 20.026ms
      - 19.876ms
      - 34.992ms
      - 54.81ms
      - 2.6ms
      - 24.968ms
      - 40.029ms
      - 49.472ms
      - 19.926ms
      - 19.727ms
      - 35.039ms
      - 54.528ms
      - 1.706ms
      - 24.871ms
      - 39.67ms
      - 50.365ms
    - - 29.788ms
      - 24.571ms
      - 19.56ms
      - 40.234ms
      - 24.941ms
      - 1.389ms
      - 19.661ms
      - 35.358ms
      - 29.625ms
      - 25.048ms
      - 20.213ms
      - 40.028ms
      - 24.722ms
      - 1.905ms
      - 19.672ms
      - 35.539ms
      - 30.866ms
      - 24.755ms
      - 19.939ms
      - 39.969ms
      - 25.023ms
      - 1.975ms
      - 19.72ms
      - 35.422ms
      - 29.507ms
      - 25.473ms
      - 19.706ms
      - 40.04ms
      - 24.944ms
      - 1.868ms
      - 20.35ms
      - 34.445ms
      - 29.51ms
      - 25.258ms
      - 21.122ms
      - 42.635ms
      - 24.72ms
      - 1.517ms
      - 20.476ms
      - 35.121ms
    - - 40.794ms
      - 35.075ms
      - 19.255ms
      - 24.794ms
      - 40.764ms
      - 20.095ms
      - 1.471ms
      - 21.265ms
      - 41.343ms
      - 34.796ms
      - 19.987ms
      - 25.953ms
      - 42.005ms
      - 19.672ms
      - 1.905ms
      - 20.5ms
      - 41.734ms
      - 34.736ms
      - 20.159ms
      - 25.023ms
      - 40.038ms
      - 19.391ms
      - 1.496ms
      - 22.109ms
      - 44.21ms
      - 34.359ms
      - 20.039ms
      - 24.977ms
      - 41.873ms
      - 20.106ms
      - 2.091ms
      - 20.146ms
      - 40.29ms
      - 34.675ms
      - 19.732ms
      - 24.724ms
      - 43.15ms
      - 19.76ms
      - 1.33ms
      - 20.371ms
    - - 50.726ms
      - 45.39ms
      - 30.265ms
      - 15.144ms
      - 50.63ms
      - 34.808ms
      - 20.164ms
      - 1.595ms
      - 50.467ms
      - 45.695ms
      - 30.28ms
      - 14.217ms
      - 50.416ms
      - 35.539ms
      - 20.5ms
      - 1.905ms
      - 51.268ms
      - 45.981ms
      - 29.907ms
      - 14.742ms
      - 50.274ms
      - 36.191ms
      - 20.106ms
      - 1.506ms
      - 49.919ms
      - 47.567ms
      - 29.971ms
      - 14.592ms
      - 50.213ms
      - 35.582ms
      - 20.433ms
      - 1.129ms
      - 50.758ms
      - 46.415ms
      - 31.856ms
      - 14.86ms
      - 50.949ms
      - 35.783ms
      - 20.774ms
      - 2.142ms
    - - 1.843ms
      - 15.703ms
      - 34.528ms
      - 54.568ms
      - 20.125ms
      - 29.399ms
      - 42.559ms
      - 50.26ms
      - 1.374ms
      - 14.712ms
      - 36.791ms
      - 54.529ms
      - 21.063ms
      - 30.866ms
      - 41.734ms
      - 51.268ms
      - 1.905ms
      - 14.97ms
      - 34.483ms
      - 56.336ms
      - 21.337ms
      - 29.464ms
      - 40.706ms
      - 51.891ms
      - 1.506ms
      - 14.778ms
      - 34.568ms
      - 54.702ms
      - 19.722ms
      - 31.292ms
      - 39.697ms
      - 50.107ms
      - 1.179ms
      - 14.857ms
      - 34.436ms
      - 55.21ms
      - 19.536ms
      - 32.236ms
      - 39.249ms
      - 49.913ms
    - - 15.36ms
      - 1.664ms
      - 24.306ms
      - 45.609ms
      - 19.612ms
      - 24.68ms
      - 34.597ms
      - 44.669ms
      - 14.484ms
      - 2.079ms
      - 25.158ms
      - 44.682ms
      - 19.568ms
      - 24.755ms
      - 34.736ms
      - 45.981ms
      - 14.97ms
      - 1.905ms
      - 24.521ms
      - 46.17ms
      - 19.56ms
      - 24.512ms
      - 34.961ms
      - 44.974ms
      - 14.378ms
      - 3.546ms
      - 24.571ms
      - 44.497ms
      - 19.623ms
      - 24.72ms
      - 34.906ms
      - 44.773ms
      - 14.54ms
      - 1.204ms
      - 25.092ms
      - 44.543ms
      - 19.438ms
      - 24.93ms
      - 35.313ms
      - 45.069ms
    - - 34.788ms
      - 24.47ms
      - 1.773ms
      - 29.651ms
      - 34.647ms
      - 20.482ms
      - 19.689ms
      - 29.495ms
      - 34.623ms
      - 25.324ms
      - 1.496ms
      - 33.368ms
      - 34.65ms
      - 19.939ms
      - 20.159ms
      - 29.907ms
      - 34.483ms
      - 24.521ms
      - 1.905ms
      - 29.726ms
      - 34.625ms
      - 20.011ms
      - 19.769ms
      - 29.313ms
      - 34.818ms
      - 24.568ms
      - 1.433ms
      - 29.446ms
      - 34.531ms
      - 19.478ms
      - 20.142ms
      - 29.378ms
      - 34.403ms
      - 24.59ms
      - 1.477ms
      - 29.495ms
      - 34.48ms
      - 19.693ms
      - 19.33ms
      - 29.798ms
    - - 55.13ms
      - 44.733ms
      - 30.764ms
      - 1.985ms
      - 55.134ms
      - 40.204ms
      - 25.052ms
      - 15.207ms
      - 56.769ms
      - 45.883ms
      - 30.152ms
      - 1.294ms
      - 56.165ms
      - 39.969ms
      - 25.023ms
      - 14.742ms
      - 56.336ms
      - 46.17ms
      - 29.726ms
      - 1.905ms
      - 54.956ms
      - 41.699ms
      - 24.59ms
      - 15.525ms
      - 54.601ms
      - 45.769ms
      - 29.76ms
      - 1.602ms
      - 54.535ms
      - 40.033ms
      - 24.435ms
      - 14.71ms
      - 54.338ms
      - 47.261ms
      - 33.072ms
      - 1.547ms
      - 55.316ms
      - 40.793ms
      - 26.194ms
      - 15.646ms
    - - 20.07ms
      - 20.39ms
      - 34.714ms
      - 54.757ms
      - 1.438ms
      - 25.106ms
      - 39.726ms
      - 50.642ms
      - 20.095ms
      - 20.047ms
      - 34.596ms
      - 55.562ms
      - 1.382ms
      - 25.023ms
      - 40.038ms
      - 50.274ms
      - 21.337ms
      - 19.56ms
      - 34.625ms
      - 54.956ms
      - 1.905ms
      - 25.611ms
      - 39.83ms
      - 50.664ms
      - 19.973ms
      - 19.823ms
      - 34.811ms
      - 54.684ms
      - 2.457ms
      - 24.876ms
      - 40.361ms
      - 49.517ms
      - 19.76ms
      - 19.859ms
      - 34.787ms
      - 54.803ms
      - 1.485ms
      - 24.323ms
      - 39.784ms
      - 49.851ms
    - - 29.688ms
      - 24.887ms
      - 19.63ms
      - 40.245ms
      - 24.828ms
      - 1.42ms
      - 20.369ms
      - 35.214ms
      - 29.456ms
      - 25.138ms
      - 19.659ms
      - 40.007ms
      - 25.204ms
      - 1.975ms
      - 19.391ms
      - 36.191ms
      - 29.464ms
      - 24.512ms
      - 20.011ms
      - 41.699ms
      - 25.611ms
      - 1.905ms
      - 19.473ms
      - 34.662ms
      - 29.482ms
      - 25.426ms
      - 19.567ms
      - 39.694ms
      - 25.269ms
      - 1.448ms
      - 20.044ms
      - 34.466ms
      - 29.799ms
      - 24.404ms
      - 22.152ms
      - 41.06ms
      - 24.57ms
      - 1.657ms
      - 19.576ms
      - 34.545ms
    - - 39.886ms
      - 34.273ms
      - 20.033ms
      - 25.516ms
      - 39.64ms
      - 19.536ms
      - 2.095ms
      - 19.889ms
      - 40.091ms
      - 34.744ms
      - 19.751ms
      - 25.003ms
      - 39.862ms
      - 19.72ms
      - 1.496ms
      - 20.106ms
      - 40.706ms
      - 34.961ms
      - 19.769ms
      - 24.59ms
      - 39.83ms
      - 19.473ms
      - 1.905ms
      - 19.808ms
      - 40.124ms
      - 34.54ms
      - 19.617ms
      - 24.738ms
      - 39.64ms
      - 19.979ms
      - 1.318ms
      - 19.556ms
      - 39.605ms
      - 34.565ms
      - 19.891ms
      - 24.863ms
      - 40.205ms
      - 20.146ms
      - 1.418ms
      - 20.061ms
    - - 50.53ms
      - 45.701ms
      - 30.227ms
      - 14.559ms
      - 50.801ms
      - 34.451ms
      - 19.729ms
      - 1.967ms
      - 50.049ms
      - 44.755ms
      - 30.393ms
      - 14.826ms
      - 50.12ms
      - 35.422ms
      - 22.109ms
      - 1.506ms
      - 51.891ms
      - 44.974ms
      - 29.313ms
      - 15.525ms
      - 50.664ms
      - 34.662ms
      - 19.808ms
      - 1.905ms
      - 50.449ms
      - 45.351ms
      - 30.247ms
      - 14.53ms
      - 50.278ms
      - 34.801ms
      - 20.474ms
      - 994µs
      - 50.053ms
      - 44.787ms
      - 29.827ms
      - 15.021ms
      - 50.404ms
      - 34.585ms
      - 20.821ms
      - 1.766ms
    - - 1.476ms
      - 14.628ms
      - 35.532ms
      - 54.756ms
      - 20.001ms
      - 29.798ms
      - 40.391ms
      - 49.478ms
      - 1.563ms
      - 15.891ms
      - 35.269ms
      - 55.254ms
      - 20.026ms
      - 29.507ms
      - 44.21ms
      - 49.919ms
      - 1.506ms
      - 14.378ms
      - 34.818ms
      - 54.601ms
      - 19.973ms
      - 29.482ms
      - 40.124ms
      - 50.449ms
      - 1.905ms
      - 14.804ms
      - 34.731ms
      - 54.565ms
      - 20.038ms
      - 30.037ms
      - 40.141ms
      - 49.525ms
      - 1.412ms
      - 14.614ms
      - 34.731ms
      - 54.408ms
      - 19.626ms
      - 30.206ms
      - 39.714ms
      - 50.211ms
    - - 14.827ms
      - 2.655ms
      - 24.647ms
      - 45.133ms
      - 19.614ms
      - 25.43ms
      - 34.616ms
      - 46.326ms
      - 14.677ms
      - 2.088ms
      - 24.821ms
      - 45.221ms
      - 19.876ms
      - 25.473ms
      - 34.359ms
      - 47.567ms
      - 14.778ms
      - 3.546ms
      - 24.568ms
      - 45.769ms
      - 19.823ms
      - 25.426ms
      - 34.54ms
      - 45.351ms
      - 14.804ms
      - 1.905ms
      - 24.753ms
      - 45.104ms
      - 19.469ms
      - 26.123ms
      - 34.915ms
      - 45.04ms
      - 14.558ms
      - 2.888ms
      - 25.333ms
      - 48.064ms
      - 19.663ms
      - 25.783ms
      - 35.925ms
      - 45.509ms
    - - 35.012ms
      - 24.703ms
      - 1.37ms
      - 29.817ms
      - 34.572ms
      - 20.156ms
      - 19.771ms
      - 29.611ms
      - 34.623ms
      - 25.142ms
      - 1.649ms
      - 30.655ms
      - 34.992ms
      - 19.706ms
      - 20.039ms
      - 29.971ms
      - 34.568ms
      - 24.571ms
      - 1.433ms
      - 29.76ms
      - 34.811ms
      - 19.567ms
      - 19.617ms
      - 30.247ms
      - 34.731ms
      - 24.753ms
      - 1.905ms
      - 29.692ms
      - 35.218ms
      - 20.334ms
      - 19.698ms
      - 29.388ms
      - 34.711ms
      - 24.461ms
      - 1.493ms
      - 29.576ms
      - 34.803ms
      - 19.919ms
      - 19.246ms
      - 29.715ms
    - - 54.524ms
      - 44.886ms
      - 29.598ms
      - 1.167ms
      - 54.69ms
      - 39.452ms
      - 25.021ms
      - 14.762ms
      - 54.399ms
      - 44.792ms
      - 29.782ms
      - 1.144ms
      - 54.81ms
      - 40.04ms
      - 24.977ms
      - 14.592ms
      - 54.702ms
      - 44.497ms
      - 29.446ms
      - 1.602ms
      - 54.684ms
      - 39.694ms
      - 24.738ms
      - 14.53ms
      - 54.565ms
      - 45.104ms
      - 29.692ms
      - 1.905ms
      - 54.634ms
      - 39.639ms
      - 24.728ms
      - 14.402ms
      - 54.466ms
      - 45.08ms
      - 31.781ms
      - 2.06ms
      - 55.039ms
      - 39.562ms
      - 25.065ms
      - 14.792ms
    - - 20.96ms
      - 19.749ms
      - 35.422ms
      - 54.687ms
      - 2.588ms
      - 25.109ms
      - 39.816ms
      - 50.405ms
      - 20.805ms
      - 21.244ms
      - 35.059ms
      - 55.446ms
      - 2.6ms
      - 24.944ms
      - 41.873ms
      - 50.213ms
      - 19.722ms
      - 19.623ms
      - 34.531ms
      - 54.535ms
      - 2.457ms
      - 25.269ms
      - 39.64ms
      - 50.278ms
      - 20.038ms
      - 19.469ms
      - 35.218ms
      - 54.634ms
      - 1.905ms
      - 24.701ms
      - 41.038ms
      - 49.578ms
      - 20.385ms
      - 19.494ms
      - 35.453ms
      - 54.575ms
      - 2.702ms
      - 25.283ms
      - 39.845ms
      - 50.115ms
    - - 30.181ms
      - 24.891ms
      - 19.901ms
      - 40.01ms
      - 24.332ms
      - 1.679ms
      - 19.765ms
      - 34.963ms
      - 29.436ms
      - 25.394ms
      - 20.342ms
      - 39.562ms
      - 24.968ms
      - 1.868ms
      - 20.106ms
      - 35.582ms
      - 31.292ms
      - 24.72ms
      - 19.478ms
      - 40.033ms
      - 24.876ms
      - 1.448ms
      - 19.979ms
      - 34.801ms
      - 30.037ms
      - 26.123ms
      - 20.334ms
      - 39.639ms
      - 24.701ms
      - 1.905ms
      - 20.56ms
      - 34.431ms
      - 29.416ms
      - 25.904ms
      - 21.065ms
      - 41.68ms
      - 24.851ms
      - 2.011ms
      - 21.264ms
      - 35.335ms
    - - 40.336ms
      - 34.682ms
      - 20.154ms
      - 25.522ms
      - 39.518ms
      - 21.117ms
      - 1.515ms
      - 20.142ms
      - 39.776ms
      - 35.57ms
      - 19.792ms
      - 25.691ms
      - 40.029ms
      - 20.35ms
      - 2.091ms
      - 20.433ms
      - 39.697ms
      - 34.906ms
      - 20.142ms
      - 24.435ms
      - 40.361ms
      - 20.044ms
      - 1.318ms
      - 20.474ms
      - 40.141ms
      - 34.915ms
      - 19.698ms
      - 24.728ms
      - 41.038ms
      - 20.56ms
      - 1.905ms
      - 20.193ms
      - 39.506ms
      - 35.216ms
      - 19.97ms
      - 25.04ms
      - 40.364ms
      - 21.728ms
      - 1.113ms
      - 19.743ms
    - - 49.596ms
      - 44.721ms
      - 29.251ms
      - 14.336ms
      - 49.843ms
      - 34.311ms
      - 19.631ms
      - 990µs
      - 49.5ms
      - 44.425ms
      - 30.041ms
      - 14.348ms
      - 49.472ms
      - 34.445ms
      - 20.146ms
      - 1.129ms
      - 50.107ms
      - 44.773ms
      - 29.378ms
      - 14.71ms
      - 49.517ms
      - 34.466ms
      - 19.556ms
      - 994µs
      - 49.525ms
      - 45.04ms
      - 29.388ms
      - 14.402ms
      - 49.578ms
      - 34.431ms
      - 20.193ms
      - 1.905ms
      - 49.182ms
      - 44.498ms
      - 31.558ms
      - 14.95ms
      - 49.436ms
      - 34.487ms
      - 19.703ms
      - 1.902ms
    - - 1.548ms
      - 14.314ms
      - 34.844ms
      - 54.464ms
      - 19.656ms
      - 30.121ms
      - 39.597ms
      - 49.91ms
      - 1.139ms
      - 15.174ms
      - 34.5ms
      - 55.272ms
      - 19.926ms
      - 29.51ms
      - 40.29ms
      - 50.758ms
      - 1.179ms
      - 14.54ms
      - 34.403ms
      - 54.338ms
      - 19.76ms
      - 29.799ms
      - 39.605ms
      - 50.053ms
      - 1.412ms
      - 14.558ms
      - 34.711ms
      - 54.466ms
      - 20.385ms
      - 29.416ms
      - 39.506ms
      - 49.182ms
      - 1.905ms
      - 14.422ms
      - 34.479ms
      - 54.337ms
      - 19.511ms
      - 30.053ms
      - 39.249ms
      - 49.839ms
    - - 14.742ms
      - 1.311ms
      - 24.362ms
      - 44.865ms
      - 20.145ms
      - 24.811ms
      - 34.824ms
      - 45.019ms
      - 14.803ms
      - 2.451ms
      - 25.065ms
      - 45.216ms
      - 19.727ms
      - 25.258ms
      - 34.675ms
      - 46.415ms
      - 14.857ms
      - 1.204ms
      - 24.59ms
      - 47.261ms
      - 19.859ms
      - 24.404ms
      - 34.565ms
      - 44.787ms
      - 14.614ms
      - 2.888ms
      - 24.461ms
      - 45.08ms
      - 19.494ms
      - 25.904ms
      - 35.216ms
      - 44.498ms
      - 14.422ms
      - 1.905ms
      - 26.773ms
      - 45.603ms
      - 19.799ms
      - 24.774ms
      - 35.482ms
      - 45.424ms
    - - 35.119ms
      - 25.107ms
      - 1.52ms
      - 31.75ms
      - 34.908ms
      - 21.087ms
      - 19.772ms
      - 32.174ms
      - 35.032ms
      - 27.272ms
      - 1.222ms
      - 33.175ms
      - 35.039ms
      - 21.122ms
      - 19.732ms
      - 31.856ms
      - 34.436ms
      - 25.092ms
      - 1.477ms
      - 33.072ms
      - 34.787ms
      - 22.152ms
      - 19.891ms
      - 29.827ms
      - 34.731ms
      - 25.333ms
      - 1.493ms
      - 31.781ms
      - 35.453ms
      - 21.065ms
      - 19.97ms
      - 31.558ms
      - 34.479ms
      - 26.773ms
      - 1.905ms
      - 31.601ms
      - 34.857ms
      - 23.381ms
      - 19.486ms
      - 31.116ms
    - - 54.418ms
      - 45.052ms
      - 29.501ms
      - 2.771ms
      - 54.9ms
      - 40.675ms
      - 24.685ms
      - 15.655ms
      - 54.471ms
      - 45.057ms
      - 29.629ms
      - 2.86ms
      - 54.528ms
      - 42.635ms
      - 24.724ms
      - 14.86ms
      - 55.21ms
      - 44.543ms
      - 29.495ms
      - 1.547ms
      - 54.803ms
      - 41.06ms
      - 24.863ms
      - 15.021ms
      - 54.408ms
      - 48.064ms
      - 29.576ms
      - 2.06ms
      - 54.575ms
      - 41.68ms
      - 25.04ms
      - 14.95ms
      - 54.337ms
      - 45.603ms
      - 31.601ms
      - 1.905ms
      - 54.71ms
      - 40.579ms
      - 25.567ms
      - 15.745ms
    - - 22.732ms
      - 19.664ms
      - 35.584ms
      - 55.027ms
      - 1.48ms
      - 25.407ms
      - 39.846ms
      - 49.565ms
      - 19.8ms
      - 20.145ms
      - 34.908ms
      - 55.341ms
      - 1.706ms
      - 24.72ms
      - 43.15ms
      - 50.949ms
      - 19.536ms
      - 19.438ms
      - 34.48ms
      - 55.316ms
      - 1.485ms
      - 24.57ms
      - 40.205ms
      - 50.404ms
      - 19.626ms
      - 19.663ms
      - 34.803ms
      - 55.039ms
      - 2.702ms
      - 24.851ms
      - 40.364ms
      - 49.436ms
      - 19.511ms
      - 19.799ms
      - 34.857ms
      - 54.71ms
      - 1.905ms
      - 25.079ms
      - 39.54ms
      - 49.861ms
    - - 30.282ms
      - 24.597ms
      - 19.788ms
      - 39.619ms
      - 25.241ms
      - 1.379ms
      - 20.223ms
      - 34.792ms
      - 30.11ms
      - 24.917ms
      - 19.887ms
      - 39.65ms
      - 24.871ms
      - 1.517ms
      - 19.76ms
      - 35.783ms
      - 32.236ms
      - 24.93ms
      - 19.693ms
      - 40.793ms
      - 24.323ms
      - 1.657ms
      - 20.146ms
      - 34.585ms
      - 30.206ms
      - 25.783ms
      - 19.919ms
      - 39.562ms
      - 25.283ms
      - 2.011ms
      - 21.728ms
      - 34.487ms
      - 30.053ms
      - 24.774ms
      - 23.381ms
      - 40.579ms
      - 25.079ms
      - 1.905ms
      - 22.079ms
      - 34.919ms
    - - 39.953ms
      - 34.322ms
      - 19.71ms
      - 24.359ms
      - 39.301ms
      - 22.121ms
      - 1.203ms
      - 21.53ms
      - 39.195ms
      - 34.797ms
      - 19.488ms
      - 25.521ms
      - 39.67ms
      - 20.476ms
      - 1.33ms
      - 20.774ms
      - 39.249ms
      - 35.313ms
      - 19.33ms
      - 26.194ms
      - 39.784ms
      - 19.576ms
      - 1.418ms
      - 20.821ms
      - 39.714ms
      - 35.925ms
      - 19.246ms
      - 25.065ms
      - 39.845ms
      - 21.264ms
      - 1.113ms
      - 19.703ms
      - 39.249ms
      - 35.482ms
      - 19.486ms
      - 25.567ms
      - 39.54ms
      - 22.079ms
      - 1.905ms
      - 21.263ms
    - - 49.674ms
      - 45.04ms
      - 29.586ms
      - 14.621ms
      - 50.304ms
      - 35.086ms
      - 19.693ms
      - 2.394ms
      - 50.05ms
      - 45.448ms
      - 30.194ms
      - 15.061ms
      - 50.365ms
      - 35.121ms
      - 20.371ms
      - 2.142ms
      - 49.913ms
      - 45.069ms
      - 29.798ms
      - 15.646ms
      - 49.851ms
      - 34.545ms
      - 20.061ms
      - 1.766ms
      - 50.211ms
      - 45.509ms
      - 29.715ms
      - 14.792ms
      - 50.115ms
      - 35.335ms
      - 19.743ms
      - 1.902ms
      - 49.839ms
      - 45.424ms
      - 31.116ms
      - 15.745ms
      - 49.861ms
      - 34.919ms
      - 21.263ms
      - 1.905ms
ledger_sync: 2ms
ledger_turn: 200µs
election: 1.5s
restart: 500ms
publish_mb: 7ms
patch_mb: 1.5ms
patch_share: 0.01
store_mb: 2ms
machines:
    s0-n0: {cores: 8, speed: 0.73, idle_wake: 43µs, node_mbit: 2587, peer_mbit: 573, standing_queue: 28.033ms, tunnel_message: 136µs, tunnel_mb: 4.577ms}
    s0-n1: {cores: 8, speed: 0.37, idle_wake: 653µs, node_mbit: 777, peer_mbit: 527, standing_queue: 28.565ms, tunnel_message: 1.587ms, tunnel_mb: 29.061ms}
    s0-n2: {cores: 8, speed: 0.53, idle_wake: 25µs, node_mbit: 1932, peer_mbit: 1561, standing_queue: 11.296ms, tunnel_message: 122µs, tunnel_mb: 6.134ms}
    s0-n3: {cores: 8, speed: 0.58, idle_wake: 166µs, node_mbit: 1768, peer_mbit: 1704, standing_queue: 7.155ms, tunnel_message: 455µs, tunnel_mb: 12.198ms}
    s0-n4: {cores: 8, speed: 0.63, idle_wake: 16µs, node_mbit: 2551, peer_mbit: 1542, standing_queue: 6.18ms, tunnel_message: 243µs, tunnel_mb: 6.975ms}
    s0-n5: {cores: 8, speed: 0.68, idle_wake: 280µs, node_mbit: 2172, peer_mbit: 1407, standing_queue: 13.417ms, tunnel_message: 401µs, tunnel_mb: 8.676ms}
    s0-n6: {cores: 8, speed: 0.59, idle_wake: 260µs, node_mbit: 1608, peer_mbit: 554, standing_queue: 34.239ms, tunnel_message: 990µs, tunnel_mb: 12.668ms}
    s0-n7: {cores: 8, speed: 0.61, idle_wake: 332µs, node_mbit: 786, peer_mbit: 485, standing_queue: 30.721ms, tunnel_message: 628µs, tunnel_mb: 30.395ms}
    s0-n8: {cores: 8, speed: 0.69, idle_wake: 28µs, node_mbit: 1434, peer_mbit: 1431, standing_queue: 19.903ms, tunnel_message: 127µs, tunnel_mb: 16.495ms}
    s0-n9: {cores: 8, speed: 0.63, idle_wake: 42µs, node_mbit: 1815, peer_mbit: 1666, standing_queue: 9.592ms, tunnel_message: 558µs, tunnel_mb: 11.659ms}
    s0-n10: {cores: 8, speed: 0.65, idle_wake: 175µs, node_mbit: 2315, peer_mbit: 2089, standing_queue: 7.601ms, tunnel_message: 71µs, tunnel_mb: 6.063ms}
    s0-n11: {cores: 8, speed: 0.69, idle_wake: 19µs, node_mbit: 2084, peer_mbit: 1057, standing_queue: 13.209ms, tunnel_message: 291µs, tunnel_mb: 7.518ms}
    s0-n12: {cores: 8, speed: 0.49, idle_wake: 410µs, node_mbit: 1525, peer_mbit: 1301, standing_queue: 13.867ms, tunnel_message: 980µs, tunnel_mb: 15.763ms}
    s0-n13: {cores: 8, speed: 0.63, idle_wake: 22µs, node_mbit: 2054, peer_mbit: 1524, standing_queue: 9.066ms, tunnel_message: 203µs, tunnel_mb: 8.57ms}
    s0-n14: {cores: 8, speed: 0.7, idle_wake: 22µs, node_mbit: 1820, peer_mbit: 1543, standing_queue: 10.917ms, tunnel_message: 154µs, tunnel_mb: 9.486ms}
    s0-n15: {cores: 8, speed: 0.59, idle_wake: 34µs, node_mbit: 1866, peer_mbit: 2011, standing_queue: 8.775ms, tunnel_message: 572µs, tunnel_mb: 11.151ms}
    s0-n16: {cores: 8, speed: 0.9, idle_wake: 16µs, node_mbit: 2261, peer_mbit: 2490, standing_queue: 9.135ms, tunnel_message: 80µs, tunnel_mb: 4.586ms}
    s0-n17: {cores: 8, speed: 0.58, idle_wake: 22µs, node_mbit: 1827, peer_mbit: 1800, standing_queue: 14.211ms, tunnel_message: 356µs, tunnel_mb: 8.719ms}
    s0-n18: {cores: 8, speed: 0.65, idle_wake: 19µs, node_mbit: 1689, peer_mbit: 1368, standing_queue: 11.77ms, tunnel_message: 458µs, tunnel_mb: 11.337ms}
    s0-n19: {cores: 8, speed: 0.6, idle_wake: 10µs, node_mbit: 1951, peer_mbit: 1971, standing_queue: 9.907ms, tunnel_message: 255µs, tunnel_mb: 7.817ms}
    s0-n20: {cores: 8, speed: 0.77, idle_wake: 22µs, node_mbit: 1988, peer_mbit: 1181, standing_queue: 11.599ms, tunnel_message: 225µs, tunnel_mb: 6.498ms}
    s0-n21: {cores: 8, speed: 0.66, idle_wake: 28µs, node_mbit: 1929, peer_mbit: 1027, standing_queue: 13.378ms, tunnel_message: 314µs, tunnel_mb: 8.317ms}
    s0-n22: {cores: 8, speed: 0.36, idle_wake: 147µs, node_mbit: 1560, peer_mbit: 1416, standing_queue: 13.167ms, tunnel_message: 325µs, tunnel_mb: 7.748ms}
    s0-n23: {cores: 8, speed: 0.65, idle_wake: 18µs, node_mbit: 2330, peer_mbit: 1537, standing_queue: 17.049ms, tunnel_message: 125µs, tunnel_mb: 5.327ms}
    s0-n24: {cores: 8, speed: 0.5, idle_wake: 100µs, node_mbit: 1062, peer_mbit: 1623, standing_queue: 16.694ms, tunnel_message: 1ms, tunnel_mb: 21.687ms}
    s0-n25: {cores: 8, speed: 0.59, idle_wake: 24µs, node_mbit: 1959, peer_mbit: 1773, standing_queue: 9.921ms, tunnel_message: 351µs, tunnel_mb: 7.288ms}
    s0-n26: {cores: 8, speed: 0.68, idle_wake: 20µs, node_mbit: 2000, peer_mbit: 2300, standing_queue: 9.396ms, tunnel_message: 266µs, tunnel_mb: 8.289ms}
    s0-n27: {cores: 8, speed: 0.79, idle_wake: 10µs, node_mbit: 2283, peer_mbit: 1840, standing_queue: 9.58ms, tunnel_message: 100µs, tunnel_mb: 5.264ms}
    s0-n28: {cores: 8, speed: 0.65, idle_wake: 23µs, node_mbit: 1785, peer_mbit: 1379, standing_queue: 9.906ms, tunnel_message: 549µs, tunnel_mb: 8.788ms}
    s0-n29: {cores: 8, speed: 0.69, idle_wake: 36µs, node_mbit: 2000, peer_mbit: 998, standing_queue: 10.023ms, tunnel_message: 135µs, tunnel_mb: 9.217ms}
    s0-n30: {cores: 8, speed: 0.76, idle_wake: 17µs, node_mbit: 1761, peer_mbit: 716, standing_queue: 35.836ms, tunnel_message: 406µs, tunnel_mb: 11.158ms}
    s0-n31: {cores: 8, speed: 0.25, idle_wake: 333µs, node_mbit: 672, peer_mbit: 646, standing_queue: 32.683ms, tunnel_message: 1.609ms, tunnel_mb: 39.622ms}
    s0-n32: {cores: 8, speed: 0.76, idle_wake: 19µs, node_mbit: 2505, peer_mbit: 858, standing_queue: 17.254ms, tunnel_message: 95µs, tunnel_mb: 4.74ms}
    s0-n33: {cores: 8, speed: 0.63, idle_wake: 37µs, node_mbit: 1280, peer_mbit: 1125, standing_queue: 13.24ms, tunnel_message: 1.182ms, tunnel_mb: 18.387ms}
    s1-n0: {cores: 8, speed: 0.59, idle_wake: 10µs, node_mbit: 1685, peer_mbit: 1336, standing_queue: 11.664ms, tunnel_message: 591µs, tunnel_mb: 11.517ms}
    s1-n1: {cores: 8, speed: 0.53, idle_wake: 36µs, node_mbit: 1610, peer_mbit: 488, standing_queue: 17.419ms, tunnel_message: 708µs, tunnel_mb: 10.815ms}
    s1-n2: {cores: 8, speed: 0.52, idle_wake: 267µs, node_mbit: 1047, peer_mbit: 1592, standing_queue: 15.637ms, tunnel_message: 1.392ms, tunnel_mb: 20.057ms}
    s1-n3: {cores: 8, speed: 0.83, idle_wake: 16µs, node_mbit: 2432, peer_mbit: 967, standing_queue: 11.808ms, tunnel_message: 83µs, tunnel_mb: 4.75ms}
    s1-n4: {cores: 8, speed: 0.43, idle_wake: 307µs, node_mbit: 1537, peer_mbit: 857, standing_queue: 15.207ms, tunnel_message: 863µs, tunnel_mb: 13.178ms}
    s1-n5: {cores: 8, speed: 0.47, idle_wake: 153µs, node_mbit: 1138, peer_mbit: 753, standing_queue: 17.566ms, tunnel_message: 1.001ms, tunnel_mb: 19.355ms}
    s1-n6: {cores: 8, speed: 0.55, idle_wake: 392µs, node_mbit: 1623, peer_mbit: 1111, standing_queue: 27.653ms, tunnel_message: 417µs, tunnel_mb: 12.115ms}
    s1-n7: {cores: 8, speed: 0.41, idle_wake: 313µs, node_mbit: 839, peer_mbit: 824, standing_queue: 46.165ms, tunnel_message: 1.692ms, tunnel_mb: 27.314ms}
    s1-n8: {cores: 8, speed: 0.42, idle_wake: 361µs, node_mbit: 703, peer_mbit: 1307, standing_queue: 32.181ms, tunnel_message: 1.129ms, tunnel_mb: 35.17ms}
    s1-n9: {cores: 8, speed: 0.66, idle_wake: 13µs, node_mbit: 1836, peer_mbit: 561, standing_queue: 18.113ms, tunnel_message: 239µs, tunnel_mb: 9.284ms}
    s1-n10: {cores: 8, speed: 0.54, idle_wake: 398µs, node_mbit: 1066, peer_mbit: 890, standing_queue: 13.905ms, tunnel_message: 1.183ms, tunnel_mb: 23.07ms}
    s1-n11: {cores: 8, speed: 0.49, idle_wake: 178µs, node_mbit: 1902, peer_mbit: 1446, standing_queue: 11.502ms, tunnel_message: 530µs, tunnel_mb: 10.71ms}
    s1-n12: {cores: 8, speed: 0.62, idle_wake: 337µs, node_mbit: 1436, peer_mbit: 1157, standing_queue: 8.04ms, tunnel_message: 1.156ms, tunnel_mb: 17.418ms}
    s1-n13: {cores: 8, speed: 0.69, idle_wake: 11µs, node_mbit: 2457, peer_mbit: 1580, standing_queue: 8.631ms, tunnel_message: 137µs, tunnel_mb: 6.189ms}
    s1-n14: {cores: 8, speed: 0.54, idle_wake: 98µs, node_mbit: 1559, peer_mbit: 775, standing_queue: 19.751ms, tunnel_message: 303µs, tunnel_mb: 14.289ms}
    s1-n15: {cores: 8, speed: 0.49, idle_wake: 76µs, node_mbit: 1377, peer_mbit: 942, standing_queue: 12.46ms, tunnel_message: 546µs, tunnel_mb: 16.531ms}
    s1-n16: {cores: 8, speed: 0.7, idle_wake: 15µs, node_mbit: 2255, peer_mbit: 2319, standing_queue: 5.253ms, tunnel_message: 111µs, tunnel_mb: 5.65ms}
    s1-n17: {cores: 8, speed: 0.59, idle_wake: 38µs, node_mbit: 2108, peer_mbit: 776, standing_queue: 21.344ms, tunnel_message: 416µs, tunnel_mb: 8.33ms}
    s1-n18: {cores: 8, speed: 0.49, idle_wake: 254µs, node_mbit: 1082, peer_mbit: 853, standing_queue: 19.665ms, tunnel_message: 1.498ms, tunnel_mb: 22.214ms}
    s2-n0: {cores: 8, speed: 0.64, idle_wake: 9µs, node_mbit: 2316, peer_mbit: 1654, standing_queue: 8.373ms, tunnel_message: 83µs, tunnel_mb: 5.585ms}
    s2-n1: {cores: 8, speed: 0.59, idle_wake: 23µs, node_mbit: 1552, peer_mbit: 1897, standing_queue: 10.41ms, tunnel_message: 333µs, tunnel_mb: 8.905ms}
    s2-n2: {cores: 8, speed: 0.67, idle_wake: 12µs, node_mbit: 2046, peer_mbit: 851, standing_queue: 8.502ms, tunnel_message: 181µs, tunnel_mb: 8.091ms}
    s2-n3: {cores: 8, speed: 0.77, idle_wake: 178µs, node_mbit: 2252, peer_mbit: 1205, standing_queue: 18.41ms, tunnel_message: 136µs, tunnel_mb: 5.995ms}
    s2-n4: {cores: 8, speed: 0.33, idle_wake: 690µs, node_mbit: 952, peer_mbit: 1162, standing_queue: 26.353ms, tunnel_message: 1.618ms, tunnel_mb: 25.723ms}
    s2-n5: {cores: 8, speed: 0.47, idle_wake: 60µs, node_mbit: 1571, peer_mbit: 1520, standing_queue: 14.55ms, tunnel_message: 887µs, tunnel_mb: 12.718ms}
    s2-n6: {cores: 8, speed: 0.59, idle_wake: 44µs, node_mbit: 1690, peer_mbit: 628, standing_queue: 34.523ms, tunnel_message: 162µs, tunnel_mb: 6.386ms}
    s2-n7: {cores: 8, speed: 0.28, idle_wake: 280µs, node_mbit: 890, peer_mbit: 507, standing_queue: 37.538ms, tunnel_message: 1.379ms, tunnel_mb: 25.824ms}
    s2-n8: {cores: 8, speed: 0.39, idle_wake: 444µs, node_mbit: 900, peer_mbit: 440, standing_queue: 23.807ms, tunnel_message: 1.695ms, tunnel_mb: 27.187ms}
    s2-n9: {cores: 8, speed: 0.66, idle_wake: 11µs, node_mbit: 2578, peer_mbit: 1971, standing_queue: 4.761ms, tunnel_message: 224µs, tunnel_mb: 6.097ms}
    s2-n10: {cores: 8, speed: 0.58, idle_wake: 77µs, node_mbit: 2292, peer_mbit: 2075, standing_queue: 6.243ms, tunnel_message: 141µs, tunnel_mb: 6.875ms}
    s2-n11: {cores: 8, speed: 0.81, idle_wake: 24µs, node_mbit: 2148, peer_mbit: 1275, standing_queue: 10.125ms, tunnel_message: 143µs, tunnel_mb: 6.124ms}
    s2-n12: {cores: 8, speed: 0.42, idle_wake: 329µs, node_mbit: 1565, peer_mbit: 1013, standing_queue: 12.893ms, tunnel_message: 641µs, tunnel_mb: 13.563ms}
    s2-n13: {cores: 8, speed: 0.64, idle_wake: 53µs, node_mbit: 1786, peer_mbit: 1270, standing_queue: 7.217ms, tunnel_message: 370µs, tunnel_mb: 11.306ms}
    s3-n0: {cores: 8, speed: 0.66, idle_wake: 12µs, node_mbit: 2007, peer_mbit: 1379, standing_queue: 7.1ms, tunnel_message: 205µs, tunnel_mb: 9.786ms}
    s3-n1: {cores: 8, speed: 0.64, idle_wake: 11µs, node_mbit: 1950, peer_mbit: 941, standing_queue: 11.893ms, tunnel_message: 135µs, tunnel_mb: 8.087ms}
    s3-n2: {cores: 8, speed: 0.51, idle_wake: 401µs, node_mbit: 1594, peer_mbit: 1373, standing_queue: 10.204ms, tunnel_message: 717µs, tunnel_mb: 13.359ms}
    s3-n3: {cores: 8, speed: 0.63, idle_wake: 26µs, node_mbit: 2091, peer_mbit: 1674, standing_queue: 10.231ms, tunnel_message: 201µs, tunnel_mb: 6.975ms}
    s3-n4: {cores: 8, speed: 0.42, idle_wake: 79µs, node_mbit: 1641, peer_mbit: 475, standing_queue: 13.217ms, tunnel_message: 823µs, tunnel_mb: 14.8ms}
    s3-n5: {cores: 8, speed: 0.58, idle_wake: 126µs, node_mbit: 1431, peer_mbit: 1466, standing_queue: 15.171ms, tunnel_message: 525µs, tunnel_mb: 11.235ms}
    s3-n6: {cores: 8, speed: 0.69, idle_wake: 24µs, node_mbit: 1443, peer_mbit: 940, standing_queue: 17.24ms, tunnel_message: 283µs, tunnel_mb: 14.015ms}
    s3-n7: {cores: 8, speed: 0.34, idle_wake: 229µs, node_mbit: 1528, peer_mbit: 534, standing_queue: 24.038ms, tunnel_message: 491µs, tunnel_mb: 14.341ms}
    s3-n8: {cores: 8, speed: 0.2, idle_wake: 663µs, node_mbit: 1163, peer_mbit: 600, standing_queue: 16.541ms, tunnel_message: 1.386ms, tunnel_mb: 22.58ms}
    s3-n9: {cores: 8, speed: 0.63, idle_wake: 7µs, node_mbit: 2061, peer_mbit: 1406, standing_queue: 7.025ms, tunnel_message: 409µs, tunnel_mb: 8.504ms}
    s3-n10: {cores: 8, speed: 0.64, idle_wake: 23µs, node_mbit: 1983, peer_mbit: 1060, standing_queue: 5.88ms, tunnel_message: 185µs, tunnel_mb: 10.115ms}
    s4-n0: {cores: 8, speed: 0.6, idle_wake: 49µs, node_mbit: 1680, peer_mbit: 709, standing_queue: 11.593ms, tunnel_message: 324µs, tunnel_mb: 12.637ms}
    s4-n1: {cores: 8, speed: 0.5, idle_wake: 30µs, node_mbit: 1701, peer_mbit: 1429, standing_queue: 13.519ms, tunnel_message: 447µs, tunnel_mb: 12.438ms}
    s4-n2: {cores: 8, speed: 0.54, idle_wake: 43µs, node_mbit: 2088, peer_mbit: 1795, standing_queue: 13.554ms, tunnel_message: 119µs, tunnel_mb: 5.799ms}
    s4-n3: {cores: 8, speed: 0.64, idle_wake: 18µs, node_mbit: 1705, peer_mbit: 1271, standing_queue: 10.658ms, tunnel_message: 147µs, tunnel_mb: 11.782ms}
    s4-n4: {cores: 8, speed: 0.64, idle_wake: 10µs, node_mbit: 1904, peer_mbit: 712, standing_queue: 10.433ms, tunnel_message: 174µs, tunnel_mb: 8.328ms}
    s4-n5: {cores: 8, speed: 0.56, idle_wake: 133µs, node_mbit: 1760, peer_mbit: 716, standing_queue: 6.748ms, tunnel_message: 512µs, tunnel_mb: 10.983ms}
    s4-n6: {cores: 8, speed: 0.65, idle_wake: 17µs, node_mbit: 2519, peer_mbit: 2728, standing_queue: 2.992ms, tunnel_message: 62µs, tunnel_mb: 4.482ms}
    s4-n7: {cores: 8, speed: 0.79, idle_wake: 15µs, node_mbit: 2488, peer_mbit: 593, standing_queue: 25.112ms, tunnel_message: 88µs, tunnel_mb: 4.878ms}
    s4-n8: {cores: 8, speed: 0.26, idle_wake: 412µs, node_mbit: 983, peer_mbit: 672, standing_queue: 17.875ms, tunnel_message: 1.651ms, tunnel_mb: 23.902ms}
    s5-n0: {cores: 8, speed: 0.4, idle_wake: 324µs, node_mbit: 986, peer_mbit: 603, standing_queue: 14.751ms, tunnel_message: 1.344ms, tunnel_mb: 22.464ms}
    s5-n1: {cores: 8, speed: 0.63, idle_wake: 18µs, node_mbit: 1984, peer_mbit: 1431, standing_queue: 14.088ms, tunnel_message: 147µs, tunnel_mb: 7.024ms}
    s5-n2: {cores: 8, speed: 0.45, idle_wake: 72µs, node_mbit: 1271, peer_mbit: 1370, standing_queue: 19.654ms, tunnel_message: 718µs, tunnel_mb: 16.219ms}
    s5-n3: {cores: 8, speed: 0.6, idle_wake: 116µs, node_mbit: 1548, peer_mbit: 644, standing_queue: 14.797ms, tunnel_message: 822µs, tunnel_mb: 13.211ms}
    s5-n4: {cores: 8, speed: 0.61, idle_wake: 54µs, node_mbit: 1641, peer_mbit: 851, standing_queue: 21.562ms, tunnel_message: 1.256ms, tunnel_mb: 11.924ms}
    s5-n5: {cores: 8, speed: 0.46, idle_wake: 182µs, node_mbit: 1095, peer_mbit: 938, standing_queue: 13.458ms, tunnel_message: 1.179ms, tunnel_mb: 20.036ms}
    s5-n6: {cores: 8, speed: 0.45, idle_wake: 34µs, node_mbit: 1824, peer_mbit: 970, standing_queue: 9.899ms, tunnel_message: 208µs, tunnel_mb: 8.196ms}
    s5-n7: {cores: 8, speed: 0.67, idle_wake: 43µs, node_mbit: 1729, peer_mbit: 500, standing_queue: 44.309ms, tunnel_message: 373µs, tunnel_mb: 10.074ms}
    s6-n0: {cores: 8, speed: 0.58, idle_wake: 33µs, node_mbit: 1473, peer_mbit: 1062, standing_queue: 12.322ms, tunnel_message: 503µs, tunnel_mb: 12.808ms}
    s6-n1: {cores: 8, speed: 0.64, idle_wake: 19µs, node_mbit: 1779, peer_mbit: 814, standing_queue: 25.953ms, tunnel_message: 207µs, tunnel_mb: 7.413ms}
    s6-n2: {cores: 8, speed: 0.38, idle_wake: 521µs, node_mbit: 837, peer_mbit: 518, standing_queue: 22.239ms, tunnel_message: 1.813ms, tunnel_mb: 28.121ms}
    s6-n3: {cores: 8, speed: 0.61, idle_wake: 16µs, node_mbit: 1809, peer_mbit: 1916, standing_queue: 13.031ms, tunnel_message: 227µs, tunnel_mb: 9.181ms}
    s6-n4: {cores: 8, speed: 0.6, idle_wake: 51µs, node_mbit: 1229, peer_mbit: 1705, standing_queue: 15.973ms, tunnel_message: 535µs, tunnel_mb: 14.894ms}
    s6-n5: {cores: 8, speed: 0.72, idle_wake: 54µs, node_mbit: 1362, peer_mbit: 1485, standing_queue: 16.687ms, tunnel_message: 536µs, tunnel_mb: 16.569ms}
    s6-n6: {cores: 8, speed: 0.63, idle_wake: 145µs, node_mbit: 1341, peer_mbit: 994, standing_queue: 16.253ms, tunnel_message: 482µs, tunnel_mb: 16.024ms}
    s7-n0: {cores: 8, speed: 0.63, idle_wake: 36µs, node_mbit: 1083, peer_mbit: 863, standing_queue: 15.554ms, tunnel_message: 601µs, tunnel_mb: 20.004ms}
    s7-n1: {cores: 8, speed: 0.55, idle_wake: 19µs, node_mbit: 1503, peer_mbit: 836, standing_queue: 16.811ms, tunnel_message: 613µs, tunnel_mb: 12.66ms}
    s7-n2: {cores: 8, speed: 0.46, idle_wake: 77µs, node_mbit: 1410, peer_mbit: 1085, standing_queue: 16.627ms, tunnel_message: 441µs, tunnel_mb: 15.745ms}
    s7-n3: {cores: 8, speed: 0.44, idle_wake: 71µs, node_mbit: 1542, peer_mbit: 963, standing_queue: 7.025ms, tunnel_message: 366µs, tunnel_mb: 11.91ms}
    s7-n4: {cores: 8, speed: 0.68, idle_wake: 20µs, node_mbit: 1833, peer_mbit: 1643, standing_queue: 6.229ms, tunnel_message: 142µs, tunnel_mb: 7.673ms}
    s7-n5: {cores: 8, speed: 0.58, idle_wake: 12µs, node_mbit: 1635, peer_mbit: 902, standing_queue: 34.606ms, tunnel_message: 272µs, tunnel_mb: 10.758ms}
    s8-n0: {cores: 8, speed: 0.61, idle_wake: 15µs, node_mbit: 1621, peer_mbit: 1250, standing_queue: 11.568ms, tunnel_message: 202µs, tunnel_mb: 13.198ms}
    s8-n1: {cores: 8, speed: 0.59, idle_wake: 48µs, node_mbit: 1727, peer_mbit: 1531, standing_queue: 11.707ms, tunnel_message: 520µs, tunnel_mb: 12.728ms}
    s8-n2: {cores: 8, speed: 0.72, idle_wake: 37µs, node_mbit: 1935, peer_mbit: 2536, standing_queue: 7.509ms, tunnel_message: 149µs, tunnel_mb: 5.208ms}
    s8-n3: {cores: 8, speed: 0.76, idle_wake: 34µs, node_mbit: 2399, peer_mbit: 567, standing_queue: 48.279ms, tunnel_message: 91µs, tunnel_mb: 4.698ms}
    s8-n4: {cores: 8, speed: 0.37, idle_wake: 815µs, node_mbit: 907, peer_mbit: 549, standing_queue: 26.618ms, tunnel_message: 1.293ms, tunnel_mb: 25.435ms}
    s8-n5: {cores: 8, speed: 0.74, idle_wake: 5µs, node_mbit: 2113, peer_mbit: 1771, standing_queue: 8.933ms, tunnel_message: 346µs, tunnel_mb: 7.31ms}
    s9-n0: {cores: 8, speed: 0.57, idle_wake: 186µs, node_mbit: 1586, peer_mbit: 1744, standing_queue: 11.009ms, tunnel_message: 590µs, tunnel_mb: 13.316ms}
    s9-n1: {cores: 8, speed: 0.62, idle_wake: 43µs, node_mbit: 2199, peer_mbit: 1414, standing_queue: 5.971ms, tunnel_message: 306µs, tunnel_mb: 7.6ms}
    s9-n2: {cores: 8, speed: 0.48, idle_wake: 26µs, node_mbit: 1890, peer_mbit: 1804, standing_queue: 6.873ms, tunnel_message: 204µs, tunnel_mb: 8.039ms}
    s9-n3: {cores: 8, speed: 0.54, idle_wake: 131µs, node_mbit: 1976, peer_mbit: 498, standing_queue: 38.382ms, tunnel_message: 330µs, tunnel_mb: 10.496ms}
    s9-n4: {cores: 8, speed: 0.26, idle_wake: 448µs, node_mbit: 679, peer_mbit: 499, standing_queue: 28.061ms, tunnel_message: 1.09ms, tunnel_mb: 34.2ms}
    s10-n0: {cores: 8, speed: 0.59, idle_wake: 351µs, node_mbit: 1305, peer_mbit: 823, standing_queue: 8.954ms, tunnel_message: 770µs, tunnel_mb: 15.953ms}
    s10-n1: {cores: 8, speed: 0.55, idle_wake: 40µs, node_mbit: 1788, peer_mbit: 1118, standing_queue: 15.526ms, tunnel_message: 153µs, tunnel_mb: 5.892ms}
    s10-n2: {cores: 8, speed: 0.65, idle_wake: 78µs, node_mbit: 1375, peer_mbit: 1252, standing_queue: 18.651ms, tunnel_message: 601µs, tunnel_mb: 15.435ms}
    s10-n3: {cores: 8, speed: 0.72, idle_wake: 11µs, node_mbit: 1585, peer_mbit: 1470, standing_queue: 8.77ms, tunnel_message: 150µs, tunnel_mb: 6.83ms}
    s10-n4: {cores: 8, speed: 0.57, idle_wake: 22µs, node_mbit: 2010, peer_mbit: 1111, standing_queue: 17.053ms, tunnel_message: 234µs, tunnel_mb: 8.892ms}
    s11-n0: {cores: 8, speed: 0.46, idle_wake: 61µs, node_mbit: 1292, peer_mbit: 723, standing_queue: 21.418ms, tunnel_message: 391µs, tunnel_mb: 18.314ms}
    s11-n1: {cores: 8, speed: 0.55, idle_wake: 8µs, node_mbit: 2435, peer_mbit: 531, standing_queue: 22.072ms, tunnel_message: 260µs, tunnel_mb: 6.666ms}
    s11-n2: {cores: 8, speed: 0.27, idle_wake: 528µs, node_mbit: 746, peer_mbit: 694, standing_queue: 27.74ms, tunnel_message: 1.167ms, tunnel_mb: 33.387ms}
    s11-n3: {cores: 8, speed: 0.66, idle_wake: 22µs, node_mbit: 2152, peer_mbit: 579, standing_queue: 21.299ms, tunnel_message: 78µs, tunnel_mb: 4.626ms}
    s12-n0: {cores: 8, speed: 0.5, idle_wake: 17µs, node_mbit: 1373, peer_mbit: 1499, standing_queue: 15.572ms, tunnel_message: 491µs, tunnel_mb: 12.587ms}
    s12-n1: {cores: 8, speed: 0.53, idle_wake: 77µs, node_mbit: 1227, peer_mbit: 874, standing_queue: 30.296ms, tunnel_message: 293µs, tunnel_mb: 14.971ms}
    s12-n2: {cores: 8, speed: 0.66, idle_wake: 119µs, node_mbit: 1310, peer_mbit: 883, standing_queue: 26.87ms, tunnel_message: 795µs, tunnel_mb: 15.394ms}
    s12-n3: {cores: 8, speed: 0.36, idle_wake: 315µs, node_mbit: 894, peer_mbit: 704, standing_queue: 27.217ms, tunnel_message: 929µs, tunnel_mb: 25.306ms}
    s13-n0: {cores: 8, speed: 0.62, idle_wake: 146µs, node_mbit: 1900, peer_mbit: 1481, standing_queue: 10.112ms, tunnel_message: 393µs, tunnel_mb: 10.392ms}
    s13-n1: {cores: 8, speed: 0.49, idle_wake: 292µs, node_mbit: 2248, peer_mbit: 1711, standing_queue: 16.958ms, tunnel_message: 1µs, tunnel_mb: 7.161ms}
    s13-n2: {cores: 8, speed: 0.58, idle_wake: 8µs, node_mbit: 2168, peer_mbit: 1451, standing_queue: 7.007ms, tunnel_message: 253µs, tunnel_mb: 6.405ms}
    s13-n3: {cores: 8, speed: 0.64, idle_wake: 20µs, node_mbit: 1790, peer_mbit: 1058, standing_queue: 16.079ms, tunnel_message: 340µs, tunnel_mb: 10.208ms}
    s14-n0: {cores: 8, speed: 0.56, idle_wake: 296µs, node_mbit: 1653, peer_mbit: 906, standing_queue: 9.671ms, tunnel_message: 669µs, tunnel_mb: 11.175ms}
    s14-n1: {cores: 8, speed: 0.51, idle_wake: 364µs, node_mbit: 1336, peer_mbit: 1166, standing_queue: 19.326ms, tunnel_message: 39µs, tunnel_mb: 14.803ms}
    s14-n2: {cores: 8, speed: 0.53, idle_wake: 19µs, node_mbit: 1230, peer_mbit: 637, standing_queue: 31.462ms, tunnel_message: 370µs, tunnel_mb: 18.751ms}
    s14-n3: {cores: 8, speed: 0.65, idle_wake: 34µs, node_mbit: 1651, peer_mbit: 1192, standing_queue: 12.395ms, tunnel_message: 196µs, tunnel_mb: 5.876ms}
    s15-n0: {cores: 8, speed: 0.48, idle_wake: 166µs, node_mbit: 995, peer_mbit: 964, standing_queue: 22.306ms, tunnel_message: 465µs, tunnel_mb: 22.842ms}
    s15-n1: {cores: 8, speed: 0.59, idle_wake: 164µs, node_mbit: 1324, peer_mbit: 836, standing_queue: 11.427ms, tunnel_message: 395µs, tunnel_mb: 14.708ms}
    s15-n2: {cores: 8, speed: 0.58, idle_wake: 191µs, node_mbit: 1167, peer_mbit: 1116, standing_queue: 18.965ms, tunnel_message: 288µs, tunnel_mb: 17.911ms}
    s15-n3: {cores: 8, speed: 0.53, idle_wake: 16µs, node_mbit: 1346, peer_mbit: 881, standing_queue: 25.93ms, tunnel_message: 340µs, tunnel_mb: 13.735ms}
    s16-n0: {cores: 8, speed: 0.45, idle_wake: 118µs, node_mbit: 875, peer_mbit: 795, standing_queue: 11.224ms, tunnel_message: 465µs, tunnel_mb: 23.762ms}
    s16-n1: {cores: 8, speed: 0.6, idle_wake: 15µs, node_mbit: 1105, peer_mbit: 843, standing_queue: 16.398ms, tunnel_message: 345µs, tunnel_mb: 11.053ms}
    s16-n2: {cores: 8, speed: 0.5, idle_wake: 430µs, node_mbit: 976, peer_mbit: 732, standing_queue: 33.05ms, tunnel_message: 864µs, tunnel_mb: 22.42ms}
    s17-n0: {cores: 8, speed: 0.75, idle_wake: 7µs, node_mbit: 1802, peer_mbit: 1299, standing_queue: 9.281ms, tunnel_message: 97µs, tunnel_mb: 5.936ms}
    s17-n1: {cores: 8, speed: 0.64, idle_wake: 126µs, node_mbit: 1184, peer_mbit: 976, standing_queue: 18.473ms, tunnel_message: 481µs, tunnel_mb: 19.326ms}
    s17-n2: {cores: 8, speed: 0.58, idle_wake: 92µs, node_mbit: 1541, peer_mbit: 1263, standing_queue: 12.124ms, tunnel_message: 324µs, tunnel_mb: 11.746ms}
    s18-n0: {cores: 8, speed: 0.67, idle_wake: 12µs, node_mbit: 2381, peer_mbit: 2517, standing_queue: 4.26ms, tunnel_message: 71µs, tunnel_mb: 4.816ms}
    s18-n1: {cores: 8, speed: 0.7, idle_wake: 9µs, node_mbit: 2467, peer_mbit: 1166, standing_queue: 19.172ms, tunnel_message: 87µs, tunnel_mb: 4.003ms}
    s18-n2: {cores: 8, speed: 0.45, idle_wake: 325µs, node_mbit: 1148, peer_mbit: 1142, standing_queue: 27.215ms, tunnel_message: 161µs, tunnel_mb: 19.603ms}
    s19-n0: {cores: 8, speed: 0.78, idle_wake: 14µs, node_mbit: 1946, peer_mbit: 987, standing_queue: 14.779ms, tunnel_message: 73µs, tunnel_mb: 5.427ms}
    s19-n1: {cores: 8, speed: 0.41, idle_wake: 126µs, node_mbit: 1742, peer_mbit: 933, standing_queue: 9.916ms, tunnel_message: 152µs, tunnel_mb: 7.558ms}
    s19-n2: {cores: 8, speed: 0.59, idle_wake: 297µs, node_mbit: 1697, peer_mbit: 1540, standing_queue: 9.99ms, tunnel_message: 101µs, tunnel_mb: 6.166ms}
    s20-n0: {cores: 8, speed: 0.6, idle_wake: 27µs, node_mbit: 1669, peer_mbit: 1588, standing_queue: 12.465ms, tunnel_message: 155µs, tunnel_mb: 10.513ms}
    s20-n1: {cores: 8, speed: 0.61, idle_wake: 17µs, node_mbit: 1632, peer_mbit: 1381, standing_queue: 24.569ms, tunnel_message: 230µs, tunnel_mb: 9.723ms}
    s20-n2: {cores: 8, speed: 0.62, idle_wake: 185µs, node_mbit: 1282, peer_mbit: 1406, standing_queue: 20.51ms, tunnel_message: 368µs, tunnel_mb: 16.895ms}
    s21-n0: {cores: 8, speed: 0.43, idle_wake: 356µs, node_mbit: 736, peer_mbit: 591, standing_queue: 29.444ms, tunnel_message: 1.179ms, tunnel_mb: 31.524ms}
    s21-n1: {cores: 8, speed: 0.44, idle_wake: 144µs, node_mbit: 911, peer_mbit: 800, standing_queue: 16.034ms, tunnel_message: 1.61ms, tunnel_mb: 25.052ms}
    s21-n2: {cores: 8, speed: 0.68, idle_wake: 23µs, node_mbit: 1049, peer_mbit: 713, standing_queue: 31.174ms, tunnel_message: 158µs, tunnel_mb: 9.833ms}
    s22-n0: {cores: 8, speed: 0.62, idle_wake: 7µs, node_mbit: 2039, peer_mbit: 1854, standing_queue: 11.021ms, tunnel_message: 100µs, tunnel_mb: 6.277ms}
    s22-n1: {cores: 8, speed: 0.72, idle_wake: 15µs, node_mbit: 2050, peer_mbit: 1551, standing_queue: 8.56ms, tunnel_message: 213µs, tunnel_mb: 7.471ms}
    s22-n2: {cores: 8, speed: 0.62, idle_wake: 9µs, node_mbit: 1525, peer_mbit: 1364, standing_queue: 6.877ms, tunnel_message: 253µs, tunnel_mb: 11.044ms}
    s23-n0: {cores: 8, speed: 0.51, idle_wake: 186µs, node_mbit: 1765, peer_mbit: 2040, standing_queue: 13.047ms, tunnel_message: 15µs, tunnel_mb: 8.271ms}
    s23-n1: {cores: 8, speed: 0.82, idle_wake: 19µs, node_mbit: 1987, peer_mbit: 1587, standing_queue: 6.72ms, tunnel_message: 107µs, tunnel_mb: 6.228ms}
    s23-n2: {cores: 8, speed: 0.55, idle_wake: 52µs, node_mbit: 1745, peer_mbit: 1402, standing_queue: 14.404ms, tunnel_message: 334µs, tunnel_mb: 8.762ms}
    s24-n0: {cores: 8, speed: 0.39, idle_wake: 15µs, node_mbit: 1327, peer_mbit: 1405, standing_queue: 62.778ms, tunnel_message: 300µs, tunnel_mb: 12.43ms}
    s24-n1: {cores: 8, speed: 0.48, idle_wake: 300µs, node_mbit: 1340, peer_mbit: 1508, standing_queue: 31.484ms, tunnel_message: 237µs, tunnel_mb: 10.831ms}
    s25-n0: {cores: 8, speed: 0.69, idle_wake: 1µs, node_mbit: 1727, peer_mbit: 1887, standing_queue: 17.31ms, tunnel_message: 150µs, tunnel_mb: 5.772ms}
    s25-n1: {cores: 8, speed: 0.56, idle_wake: 167µs, node_mbit: 1740, peer_mbit: 1401, standing_queue: 19.342ms, tunnel_message: 97µs, tunnel_mb: 9.978ms}
    s26-n0: {cores: 8, speed: 0.73, idle_wake: 23µs, node_mbit: 845, peer_mbit: 669, standing_queue: 40.044ms, tunnel_message: 56µs, tunnel_mb: 5.687ms}
    s26-n1: {cores: 8, speed: 0.55, idle_wake: 33µs, node_mbit: 835, peer_mbit: 369, standing_queue: 75.286ms, tunnel_message: 333µs, tunnel_mb: 23.41ms}
    s27-n0: {cores: 8, speed: 0.68, idle_wake: 15µs, node_mbit: 2084, peer_mbit: 1856, standing_queue: 24.526ms, tunnel_message: 132µs, tunnel_mb: 7.399ms}
    s27-n1: {cores: 8, speed: 0.57, idle_wake: 11µs, node_mbit: 2088, peer_mbit: 1546, standing_queue: 15.675ms, tunnel_message: 89µs, tunnel_mb: 6.014ms}
    s28-n0: {cores: 8, speed: 0.62, idle_wake: 10µs, node_mbit: 1133, peer_mbit: 996, standing_queue: 46.968ms, tunnel_message: 63µs, tunnel_mb: 7.71ms}
    s28-n1: {cores: 8, speed: 0.47, idle_wake: 66µs, node_mbit: 1153, peer_mbit: 943, standing_queue: 56.928ms, tunnel_message: 50µs, tunnel_mb: 11.924ms}
    s29-n0: {cores: 8, speed: 0.62, idle_wake: 12µs, node_mbit: 1321, peer_mbit: 1230, standing_queue: 32.087ms, tunnel_message: 21µs, tunnel_mb: 5.306ms}
    s29-n1: {cores: 8, speed: 0.67, idle_wake: 238µs, node_mbit: 1296, peer_mbit: 1042, standing_queue: 29.28ms, tunnel_message: 22µs, tunnel_mb: 15.744ms}
    s30-n0: {cores: 8, speed: 0.52, idle_wake: 18µs, node_mbit: 412, peer_mbit: 521, standing_queue: 48.471ms, tunnel_message: 524µs, tunnel_mb: 47.118ms}
    s30-n1: {cores: 8, speed: 0.41, idle_wake: 39µs, node_mbit: 398, peer_mbit: 446, standing_queue: 49.298ms, tunnel_message: 127µs, tunnel_mb: 20.569ms}
    s31-n0: {cores: 8, speed: 0.75, idle_wake: 3µs, node_mbit: 2232, peer_mbit: 2200, standing_queue: 17.127ms, tunnel_message: 65µs, tunnel_mb: 4.012ms}
    s31-n1: {cores: 8, speed: 0.8, idle_wake: 13µs, node_mbit: 2225, peer_mbit: 2108, standing_queue: 25.598ms, tunnel_message: 51µs, tunnel_mb: 4.38ms}
    s32-n0: {cores: 8, speed: 0.59, idle_wake: 10µs, node_mbit: 2132, peer_mbit: 1825, standing_queue: 23.411ms, tunnel_message: 85µs, tunnel_mb: 5.023ms}
    s32-n1: {cores: 8, speed: 0.62, idle_wake: 4µs, node_mbit: 2141, peer_mbit: 1996, standing_queue: 9.812ms, tunnel_message: 162µs, tunnel_mb: 6.501ms}
    s33-n0: {cores: 8, speed: 0.55, idle_wake: 36µs, node_mbit: 1254, peer_mbit: 1703, standing_queue: 13.77ms, tunnel_message: 148µs, tunnel_mb: 8.051ms}
    s33-n1: {cores: 8, speed: 0.67, idle_wake: 73µs, node_mbit: 1276, peer_mbit: 1551, standing_queue: 13.95ms, tunnel_message: 161µs, tunnel_mb: 14.114ms}
    s34-n0: {cores: 8, speed: 0.33, idle_wake: 234µs, node_mbit: 627, peer_mbit: 705, standing_queue: 31.558ms, tunnel_message: 22µs, tunnel_mb: 29.806ms}
    s34-n1: {cores: 8, speed: 0.65, idle_wake: 5µs, node_mbit: 625, peer_mbit: 719, standing_queue: 33.342ms, tunnel_message: 31µs, tunnel_mb: 5.489ms}
    s35-n0: {cores: 8, speed: 0.62, idle_wake: 50µs, node_mbit: 1442, peer_mbit: 849, standing_queue: 32.034ms, tunnel_message: 87µs, tunnel_mb: 6.325ms}
    s35-n1: {cores: 8, speed: 0.48, idle_wake: 199µs, node_mbit: 1443, peer_mbit: 639, standing_queue: 31.3ms, tunnel_message: 94µs, tunnel_mb: 10.532ms}
    s36-n0: {cores: 8, speed: 0.38, idle_wake: 131µs, node_mbit: 858, peer_mbit: 812, standing_queue: 18.545ms, tunnel_message: 541µs, tunnel_mb: 22.027ms}
    s36-n1: {cores: 8, speed: 0.58, idle_wake: 57µs, node_mbit: 868, peer_mbit: 710, standing_queue: 31.138ms, tunnel_message: 98µs, tunnel_mb: 18.643ms}
    s37-n0: {cores: 8, speed: 0.48, idle_wake: 208µs, node_mbit: 517, peer_mbit: 868, standing_queue: 54.207ms, tunnel_message: 127µs, tunnel_mb: 28.612ms}
    s37-n1: {cores: 8, speed: 0.64, idle_wake: 46µs, node_mbit: 504, peer_mbit: 462, standing_queue: 76.317ms, tunnel_message: 259µs, tunnel_mb: 42.024ms}
    s38-n0: {cores: 8, speed: 0.68, idle_wake: 323µs, node_mbit: 1093, peer_mbit: 1136, standing_queue: 13.844ms, tunnel_message: 458µs, tunnel_mb: 20.799ms}
    s38-n1: {cores: 8, speed: 0.75, idle_wake: 7µs, node_mbit: 1087, peer_mbit: 1302, standing_queue: 20.862ms, tunnel_message: 40µs, tunnel_mb: 3.904ms}
    s39-n0: {cores: 8, speed: 0.57, idle_wake: 198µs, node_mbit: 612, peer_mbit: 847, standing_queue: 33.736ms, tunnel_message: 458µs, tunnel_mb: 30.74ms}
    s39-n1: {cores: 8, speed: 0.43, idle_wake: 417µs, node_mbit: 581, peer_mbit: 908, standing_queue: 38.838ms, tunnel_message: 445µs, tunnel_mb: 29.05ms}
