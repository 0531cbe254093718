name: checkout-node
runtime: process
build: |
  test -d node_modules || npm ci --prefer-offline
  cc -shared -fPIC -o forktree/adjoin.so forktree/adjoin.c
command:
  - env
  - LD_PRELOAD=/app/forktree/adjoin.so
  - node
  - --no-memory-reducer        # or V8 goes through the whole heap whenever it is idle
  - --max-semi-space-size=4    # every clone needs its own
  - --max-old-space-size=4000
  - --v8-pool-size=1
  - server.js
port: 8080
ready: /healthz
concurrency: 8
warmup_requests: 2000  # so that clones are born with compiled code
share_memory: true     # clones copy only the pages that they write to
dirty_budget_mb: 200   # and are replaced once those come to this much

quota: 96
deadline: 250ms

env:  # ../checkout/README.md explains each
  HEAP_MB: 600
  INCOMPRESSIBLE: 0.3
  SERVICE_MS: 3
  LOOKUPS: 20
  WRITES: 2
  DATA_SEED: 1
  DATA_VERSION: 1

sample:
  method: POST
  path: /
  header: {Content-Type: application/json}
  body: '{"key": 42, "quantity": 2}'
