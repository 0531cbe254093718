# Rented virtual machines whose network is a tunnel on their own cores, for `forktree-lab sim --costs`.
# Add `--like` with a run's report, which sets each node's cores and their speed. ../../simulator-0.4.md has the error.

# The medians of the probes of 32 machines, and what `fleet floor --costs` writes beside them.
speed: 0.65
idle_wake: 8us
node_mbit: 2508
peer_mbit: 1759
standing_queue: 16.478ms
tunnel_message: 93us
tunnel_mb: 4.88ms
node_rtt: 1.449ms
fleet_run: true
wake_share: 0.5
background_cores: 0.11
gateway_cpu: 140us
forward_cpu: 150us
instance_cpu: 360us
send_mb: 1.2ms
receive_mb: 650us
unpack_mb: 160us
fill_mb: 417us

# A Go instance that has its next requests at hand writes an answer in 27 µs, and finds and reads the next in 82.
hand_over: 110us
