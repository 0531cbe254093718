apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-voter
  labels: {{- include "forktree.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-voters
  replicas: 3
  podManagementPolicy: Parallel # no voter is ready alone
  minReadySeconds: {{ .Values.voters.minReadySeconds }}
  selector:
    matchLabels: {{- include "forktree.voterLabels" . | nindent 6 }}
  template: {{- include "forktree.pod" (list . "voter") | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.voters.storage }}}}
        {{- with .Values.voters.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-voters
  labels: {{- include "forktree.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # they must find each other before any is ready
  selector: {{- include "forktree.voterLabels" . | nindent 4 }}
  ports: [{name: peer, port: 7702}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-voters
  labels: {{- include "forktree.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "forktree.voterLabels" . | nindent 6 }}
