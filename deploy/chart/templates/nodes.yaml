apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "forktree.labels" . | nindent 4 }}
spec:
  minReadySeconds: 5 # for its images and rights to arrive
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ .Values.nodes.maxUnavailable }}, maxSurge: 0} # a machine's two pods would have one name
  selector:
    matchLabels:
      {{- include "forktree.labels" . | nindent 6 }}
      app.kubernetes.io/component: node
  template: {{- include "forktree.pod" (list . "node") | nindent 4 }}
