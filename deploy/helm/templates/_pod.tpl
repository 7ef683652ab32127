{{/* Each of these takes a dict of root, role ("server" or "worker") and zone, which may be empty. */}}

{{- define "idem.name" -}}
{{ list .root.Release.Name .role .zone | compact | join "-" }}
{{- end }}

{{- define "idem.labels" -}}
app.kubernetes.io/name: idem
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- with .zone }}
idem.dev/zone: {{ quote . }}
{{- end }}
{{- end }}

{{- define "idem.confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{- define "idem.pod" -}}
{{- $values := .root.Values }}
{{- $release := .root.Release }}
{{- $isServer := eq .role "server" }}
{{- $group := ternary $values.servers $values.workers $isServer -}}
metadata:
  labels: {{- include "idem.labels" . | nindent 4 }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: "7780"
spec:
  automountServiceAccountToken: false
  # A Service named idem would otherwise set IDEM_PORT and its like.
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ add $values.graceSeconds 5 }}
  imagePullSecrets: {{ toJson $values.imagePullSecrets }}
  nodeSelector: {{ merge (empty .zone | ternary (dict) (dict "topology.kubernetes.io/zone" .zone)) $group.nodeSelector | toJson }}
  tolerations: {{ toJson $group.tolerations }}
  {{- if $isServer }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "idem.labels" (omit . "zone") | nindent 14 }}
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- if $isServer }}
  initContainers:
    # Charts before 0.3.0 kept the notes on the volume that has the data.
    - name: move-notes
      image: {{ quote $values.image }}
      command:
        - sh
        - -ec
        - |
          old=/var/lib/idem/state new=/var/lib/idem-state/notes
          if [ -d $old ] && [ ! -d $new ]; then rm -rf $new.draft; cp -R $old $new.draft; sync; mv $new.draft $new; fi
      securityContext: {{- include "idem.confined" . | nindent 8 }}
      volumeMounts:
        - {name: data, mountPath: /var/lib/idem}
        - {name: state, mountPath: /var/lib/idem-state}
  {{- end }}
  containers:
    - name: node
      image: {{ required "set image to the one that you built from deploy/Containerfile" $values.image | quote }}
      args:
        - node
        - --role={{ .role }}
        - --cluster=/etc/idem/cluster
        - --data=/var/lib/idem/data
        - --state=/var/lib/idem-state/notes
        - --bind=0.0.0.0
        - --http=0.0.0.0:7780
        - --machine=$(MACHINE)
        - --cores={{ $group.cores }}
        - --grace={{ $values.graceSeconds }}
        {{- with .zone }}
        - --zone={{ . }}
        {{- end }}
        {{- if $isServer }}
        - --address=$(POD).{{ $release.Name }}.{{ $release.Namespace }}.svc:7700
        - --found=$(FOUND)
        {{- else }}
        - --address=$(POD_IP):7700
        {{- end }}
      env:
        # A command that is run in the pod remembers there what it has seen.
        - {name: XDG_STATE_HOME, value: /var/lib/idem-state/commands}
        - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        {{- if $isServer }}
        - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: FOUND, valueFrom: {configMapKeyRef: {name: {{ quote $release.Name }}, key: found}}}
        {{- else }}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        {{- end }}
      ports:
        - {name: cluster, containerPort: 7700}
        - {name: http, containerPort: 7780}
      resources:
        requests: {cpu: {{ quote $group.cores }}, memory: {{ quote $group.memory }}}
        limits: {memory: {{ quote $group.memory }}}
      # Importing an older data folder comes before the first answer.
      startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 900}
      livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 10, failureThreshold: 12}
      readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2, timeoutSeconds: 5}
      securityContext: {{- include "idem.confined" . | nindent 8 }}
      volumeMounts:
        - {name: credentials, mountPath: /etc/idem/cluster, readOnly: true}
        - {name: data, mountPath: /var/lib/idem}
        - {name: state, mountPath: /var/lib/idem-state}
        - {name: tmp, mountPath: /tmp}
  volumes:
    - {name: credentials, secret: {secretName: {{ ternary $values.credentials ($values.workerCredentials | default "idem-workers") $isServer | quote }}, defaultMode: 0440}}
    - {name: tmp, emptyDir: {}}
    {{- if not $isServer }}
    - {name: data, emptyDir: {sizeLimit: {{ quote $group.storage }}}}
    - {name: state, emptyDir: {}}
    {{- end }}
{{- end }}
