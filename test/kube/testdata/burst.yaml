# Nodes for the day, written without the chart and without --temporary.
apiVersion: apps/v1
kind: Deployment
metadata: {name: burst}
spec:
  replicas: 3
  selector: {matchLabels: {role: burst}}
  template:
    metadata: {labels: {role: burst}}
    spec:
      terminationGracePeriodSeconds: 300
      containers:
        - name: node
          image: example.test/forktree:test
          env: [{name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          args: [node, --data=/data, --token-file=/token/join-token, --advertise=$(IP), --drain-delay=1s, "--join=shop-voter-0.shop-voters.default.svc:7702"]
          readinessProbe: {httpGet: {path: /readyz, port: 7700}, periodSeconds: 1}
          volumeMounts: [{name: data, mountPath: /data}, {name: token, mountPath: /token}]
      volumes: [{name: data, emptyDir: {}}, {name: token, secret: {secretName: forktree}}]
