name: django
clone: true
image: $REGISTRY/django:3
quota: 8
deadline: 10s
concurrency: 3
sample: {path: "/price?show=1"}
