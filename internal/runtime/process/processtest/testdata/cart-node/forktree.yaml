name: cart
runtime: process
build: npm ci --prefer-offline --omit=optional
command: [node, server.js]
port: 8080
ready: /healthz
sample: {path: /healthz}
clone: true
concurrency: 64
warmup_requests: 5
affinity: cookie
env: {BUILD: first}
