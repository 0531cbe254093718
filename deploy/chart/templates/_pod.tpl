{{- define "forktree.labels" -}}
app.kubernetes.io/name: forktree
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "forktree.voterLabels" -}}
{{ include "forktree.labels" . }}
app.kubernetes.io/component: voter
{{- end }}

{{- define "forktree.securityContext" -}}
{{- if eq .Values.privileges "none" -}}
runAsNonRoot: true
runAsUser: 7700
runAsGroup: 7700
allowPrivilegeEscalation: false
capabilities: {drop: [ALL]}
seccompProfile: {type: RuntimeDefault}
{{- else if eq .Values.privileges "servers" -}}
runAsUser: 0
capabilities:
  drop: [ALL]
  add: [CHOWN, DAC_OVERRIDE, FOWNER, KILL, NET_ADMIN, NET_BIND_SERVICE, NET_RAW, SETGID, SETPCAP, SETUID, SYS_ADMIN, SYS_CHROOT, SYS_PTRACE, SYS_TIME]
# The runtime's profiles refuse pivot_root, mount and userfaultfd. Each server gets a seccomp profile from its node.
seccompProfile: {type: Unconfined}
appArmorProfile: {type: Unconfined}
{{- else if eq .Values.privileges "images" -}}
runAsUser: 0
privileged: true # for /dev/fuse
{{- else }}
{{- fail "privileges must be none, servers or images" }}
{{- end }}
readOnlyRootFilesystem: true
{{- end }}

{{- /* The pod of either kind. It takes the root context, and voter or node. */}}
{{- define "forktree.pod" -}}
{{- $ := index . 0 }}{{ $role := index . 1 }}{{ $voter := eq $role "voter" -}}
{{- $name := $.Release.Name }}{{ $all := $.Values }}{{ $own := ternary $all.voters $all.nodes $voter -}}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $all.gateway.tlsSecret) -}}
metadata:
  labels:
    {{- include "forktree.labels" $ | nindent 4 }}
    app.kubernetes.io/component: {{ $role }}
  {{- if not $voter }}
  annotations:
    cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true" # so that it drains before its machine goes
  {{- end }}
spec:
  serviceAccountName: {{ $name }}
  enableServiceLinks: false
  # Above --drain-timeout, the graces of a chain of functions and the wait for servers' last bytes together.
  terminationGracePeriodSeconds: 300
  imagePullSecrets: {{ toJson $all.imagePullSecrets }}
  nodeSelector: {{ toJson $own.nodeSelector }}
  tolerations: {{ toJson $own.tolerations }}
  priorityClassName: {{ quote $own.priorityClassName }}
  {{- if eq $all.privileges "none" }}
  securityContext: {fsGroup: 7700}
  {{- end }}
  {{- if $voter }}
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      nodeTaintsPolicy: Honor
      whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" (eq . "kubernetes.io/hostname") }}
      labelSelector:
        matchLabels: {{- include "forktree.voterLabels" $ | nindent 10 }}
    {{- end }}
  {{- end }}
  containers:
    - name: node
      image: {{ required "set image to the one that `make dist` built" $all.image | quote }}
      securityContext: {{- include "forktree.securityContext" $ | nindent 8 }}
      resources: {{ toJson $own.resources }}
      env:
        - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: RELEASE, value: {{ quote $name }}}
        - {name: TRUST_DELETION, value: {{ quote $all.fencing.trustDeletion }}}
      command: [/etc/forktree/scripts/start]
      args:
        - --name={{ ternary "$(POD)" "$(RELEASE).$(MACHINE)" $voter }}
        - --temporary={{ not $voter }}
        - --advertise=$(POD_IP)
        - --data=/var/lib/forktree/node
        - --token-file=/etc/forktree/token/join-token
        - --metrics-listen=:7703
        - --log-format=json
        {{- if $all.etcd.endpoints }}
        - --etcd={{ join "," $all.etcd.endpoints }}
        {{- else }}
        {{- range until 3 }}
        - --voter={{ $name }}-voter-{{ . }}={{ $name }}-voter-{{ . }}.{{ $name }}-voters.{{ $.Release.Namespace }}.svc:7702
        {{- end }}
        {{- end }}
        {{- if $all.etcd.tlsSecret }}
        - --etcd-ca=/etc/forktree/etcd/ca.crt
        - --etcd-cert=/etc/forktree/etcd/tls.crt
        - --etcd-key=/etc/forktree/etcd/tls.key
        {{- end }}
        {{- if $all.gateway.tlsSecret }}
        - --gateway-cert=/etc/forktree/gateway/tls.crt
        - --gateway-key=/etc/forktree/gateway/tls.key
        {{- end }}
        {{- if $all.fencing.enabled }}
        - --fence-confirm-command=/etc/forktree/scripts/fence
        {{- end }}
        {{- range concat $all.flags $own.flags }}
        - {{ quote . }}
        {{- end }}
      ports:
        - {name: gateway, containerPort: 7700}
        - {name: control, containerPort: 7701}
        - {name: peer, containerPort: 7702}
        - {name: metrics, containerPort: 7703}
      # A node keeps its gateway closed until it has the catalog, and a restart would not bring that sooner.
      startupProbe: {httpGet: {path: /healthz, port: gateway, scheme: {{ $scheme }}}, periodSeconds: 1, timeoutSeconds: 5, failureThreshold: 86400}
      # These are patient, since a node that is slow in a spike is still needed.
      readinessProbe: {httpGet: {path: /readyz, port: gateway, scheme: {{ $scheme }}}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 3}
      livenessProbe: {httpGet: {path: /healthz, port: gateway, scheme: {{ $scheme }}}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
      {{- $secrets := dict "token" (required "set tokenSecret" $all.tokenSecret) "etcd" $all.etcd.tlsSecret "gateway" $all.gateway.tlsSecret }}
      volumeMounts:
        - {name: data, mountPath: /var/lib/forktree}
        - {name: tmp, mountPath: /tmp}
        - {name: scripts, mountPath: /etc/forktree/scripts}
        {{- range $volume, $secret := $secrets }}{{ if $secret }}
        - {name: {{ $volume }}, mountPath: /etc/forktree/{{ $volume }}}
        {{- end }}{{ end }}
  volumes:
    {{- if not $voter }}
    - {name: data, emptyDir: {}}
    {{- end }}
    - {name: tmp, emptyDir: {}}
    - {name: scripts, configMap: {name: {{ $name }}, defaultMode: 0555}}
    {{- range $volume, $secret := $secrets }}{{ if $secret }}
    - {name: {{ $volume }}, secret: {secretName: {{ quote $secret }}, defaultMode: 0400}}
    {{- end }}{{ end }}
{{- end }}
