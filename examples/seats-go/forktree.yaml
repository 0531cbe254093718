name: seats-go
clone: true
runtime: process
build: CGO_ENABLED=0 go build -buildvcs=false -ldflags='-s -w' -o server .
command: [./server]
port: 8080
ready: /healthz
after_clone: /after-clone
concurrency: 4

env:
  SEATS: 500000

sample:
  method: POST
  path: /orders/42
