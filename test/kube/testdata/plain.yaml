# The same server with no forktree, and the quickest probe that Kubernetes allows.
apiVersion: apps/v1
kind: Deployment
metadata: {name: plain}
spec:
  replicas: 1
  selector: {matchLabels: {role: plain}}
  template:
    metadata: {labels: {role: plain}}
    spec:
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      containers:
        - name: server
          image: example.test/forktree:test
          command: [node, /app/server.js]
          env: [{name: PORT, value: "8080"}]
          readinessProbe: {httpGet: {path: /, port: 8080}, periodSeconds: 1}
          volumeMounts: [{name: app, mountPath: /app}]
      volumes: [{name: app, hostPath: {path: FOLDER}}]
