{{- $all := dict "root" . "role" "server" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idem.labels" $all | nindent 4 }}
spec:
  clusterIP: None
  # No server is ready until they have found each other.
  publishNotReadyAddresses: true
  selector: {{- include "idem.labels" $all | nindent 4 }}
  ports:
    - {name: cluster, port: 7700}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idem.labels" $all | nindent 4 }}
data:
  found: {{ quote .Values.found }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idem.labels" $all | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "idem.labels" $all | nindent 6 }}
{{- range .Values.zones | default (list "") | toStrings }}
{{- $group := dict "root" $ "role" "server" "zone" . }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "idem.name" $group }}
  labels: {{- include "idem.labels" $group | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $.Values.servers.replicas }}
  podManagementPolicy: Parallel
  # Pods may go one at a time only if the new image has the same protocol, so the operator deletes them.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "idem.labels" $group | nindent 6 }}
  template: {{- include "idem.pod" $group | nindent 4 }}
  volumeClaimTemplates:
    # The notes in `state` show if `data` has gone back, so they must not be in its snapshots.
    {{- range $name, $size := dict "data" $.Values.servers.storage "state" ($.Values.servers.stateStorage | default "1Gi") }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.servers.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $size }}}}
    {{- end }}
{{- end }}
