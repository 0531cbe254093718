name: shop
runtime: process
command: [node, server.js]
port: 8080
ready: /
clone: true
concurrency: 1
quota: 32
# A request waits, and is not refused, however crowded the machine's cores are.
deadline: 1m
timeout: 1m
