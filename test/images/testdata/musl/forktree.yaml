name: musl
clone: true
image: $REGISTRY/musl:1
quota: 8
deadline: 10s
sample: {path: /session}
shared_generators: [server]
