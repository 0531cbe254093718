name: numbers
clone: true
runtime: process
build: CGO_ENABLED=0 go build -buildvcs=false -ldflags='-s -w' -o server .
command: [./server]
port: 8080
ready: /healthz
concurrency: 4
warmup_requests: 5
sample: {method: GET, path: /warm}
env: {TZ: UTC}
shared_generators: [math/rand/v2]
