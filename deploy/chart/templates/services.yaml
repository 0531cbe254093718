apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "forktree.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.gateway.annotations }}
spec:
  type: {{ .Values.gateway.type }}
  {{- if ne .Values.gateway.type "ClusterIP" }}
  externalTrafficPolicy: {{ .Values.gateway.externalTrafficPolicy }}
  {{- end }}
  selector: {{- include "forktree.labels" . | nindent 4 }}
  ports: [{name: gateway, port: {{ .Values.gateway.port }}, targetPort: gateway}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-control
  labels: {{- include "forktree.labels" . | nindent 4 }}
spec:
  selector: {{- include "forktree.voterLabels" . | nindent 4 }}
  ports: [{name: control, port: 7701}]
