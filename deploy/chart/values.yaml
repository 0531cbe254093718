# docs/kubernetes.md explains these.

# What `make dist` built, in your registry.
image: ""
imagePullSecrets: []

# A Secret whose key join-token holds the output of `forktree token new`.
tokenSecret: forktree

# none: Go functions, in restricted pods.
# servers: ordinary servers too, as root with some capabilities.
# images: servers that come as container images too, in privileged pods.
privileges: none

# Further flags of `forktree node` for all pods, such as --host=shop.example.com=shop.
flags: []

# Three pods with volumes. They hold the stored copies, and embed etcd unless that is external.
voters:
  storage: 20Gi
  storageClass: ""
  # A voter's new address must have reached every DNS cache before the next one restarts.
  minReadySeconds: 35
  flags: []
  resources: {requests: {cpu: 1, memory: 4Gi}, limits: {memory: 4Gi}}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# One temporary node on each machine that the selector matches.
nodes:
  # How many an upgrade restarts at once. The others must have room for their load.
  maxUnavailable: 10%
  flags: []
  resources: {requests: {cpu: 1, memory: 4Gi}, limits: {memory: 4Gi}}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

gateway:
  type: ClusterIP
  port: 80
  annotations: {}
  # Local shows buyers' addresses to the nodes, which fair admission needs. It applies unless the type is ClusterIP.
  externalTrafficPolicy: Local
  # A Secret with tls.crt and tls.key, which makes the gateway speak HTTPS.
  tlsSecret: ""

etcd:
  # With any, the voters embed none.
  endpoints: []
  # A Secret with ca.crt, tls.crt and tls.key.
  tlsSecret: ""

fencing:
  # Frees the quota of a node whose machine is tainted as shut down or out of service.
  enabled: true
  # Takes a deleted Node for a machine that is off, which frees quota when a cloud takes a machine back. It is off because
  # deleting the Node of one that is only unreachable would let the quota be exceeded. Turn it on if only your cloud's
  # controller deletes Nodes. See journal/decisions/kubernetes.md.
  trustDeletion: false

# A PodMonitor and alerts for the Prometheus Operator, and a dashboard for Grafana's sidecar. They are off because an install fails
# without the operator's definitions. Turn them on where it runs. See journal/decisions/kubernetes.md.
monitors:
  enabled: false
  labels: {}
