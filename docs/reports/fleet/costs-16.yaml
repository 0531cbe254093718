# The 16-machine fleet of ../../performance-fleet.md. Links are the probe's; other costs are made as in costs-100.yaml.
cores: 2
node_mbit: 1750
node_rtt: 520us
send_mb: 3050us
receive_mb: 3580us
fill_mb: 320us
forward_cpu: 310us    # not measured apart on this fleet
gateway_cpu: 260us
standing_queue: 7ms
site_rtts:
  - [520us, 20ms, 40ms, 60ms]
  - [20ms, 520us, 30ms, 50ms]
  - [40ms, 30ms, 520us, 10ms]
  - [60ms, 50ms, 10ms, 520us]
