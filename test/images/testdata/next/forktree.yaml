name: next
clone: true
image: $REGISTRY/next:16
quota: 8
deadline: 10s
sample: {path: /shows/1}
warmup_requests: 100
