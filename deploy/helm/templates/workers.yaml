{{- range .Values.zones | default (list "") | toStrings }}
{{- $group := dict "root" $ "role" "worker" "zone" . }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "idem.name" $group }}
  labels: {{- include "idem.labels" $group | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" $.Values.workers.replicas) }}
  replicas: {{ $.Values.workers.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- include "idem.labels" $group | nindent 6 }}
  template: {{- include "idem.pod" $group | nindent 4 }}
{{- end }}
