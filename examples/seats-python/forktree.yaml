# Every node needs Debian's python3-flask and python3-waitress. Or bring them along:
#   build: pip install --target . flask waitress
name: seats-python
clone: true
runtime: process
command: [/usr/bin/python3, app.py]
port: 8080
ready: /healthz
concurrency: 4

env:
  SEATS: 500000

sample:
  method: POST
  path: /orders/42
