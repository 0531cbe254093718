name: unruly
clone: true
memory_limit_mb: 256
env:
  START: normal
