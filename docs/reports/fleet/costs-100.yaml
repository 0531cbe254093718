# The 100-machine fleet of ../../performance-fleet.md, for `forktree sim --costs`. Nothing here is fitted to a run's loss.
cores: 2.4            # the mean; the simulator has one size of machine
node_mbit: 695        # the probe's medians
node_rtt: 1340us
send_mb: 4840us       # the default, plus half of the probe's 8.16 ms to relay a megabyte
receive_mb: 5370us
fill_mb: 510us        # touched memory
forward_cpu: 310us    # the default, plus half of the tunnel's 420 us for a hop
gateway_cpu: 324us    # the default, plus the generator's 163 us on the same cores
standing_queue: 20ms  # about the median of the lazy links' own timings
site_rtts:
  - [1340us, 20ms, 40ms, 60ms, 30ms]
  - [20ms, 1340us, 30ms, 50ms, 40ms]
  - [40ms, 30ms, 1340us, 10ms, 30ms]
  - [60ms, 50ms, 10ms, 1340us, 40ms]
  - [30ms, 40ms, 30ms, 40ms, 1340us]
