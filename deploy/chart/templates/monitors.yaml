{{- if .Values.monitors.enabled }}
{{- $labels := merge (include "forktree.labels" . | fromYaml) .Values.monitors.labels }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "forktree.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - {port: metrics, path: /metrics, honorLabels: true, relabelings: [{targetLabel: job, replacement: forktree}]}
    - {port: metrics, path: /metrics/instances, honorLabels: true, relabelings: [{targetLabel: job, replacement: functions}]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "files/alerts.yaml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {{ merge (dict "grafana_dashboard" "1") $labels | toJson }}
data:
  forktree.json: {{ .Files.Get "files/grafana.json" | quote }}
{{- end }}
