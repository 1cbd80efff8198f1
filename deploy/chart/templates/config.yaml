apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- include "tailwatch.labels" . | nindent 4 }}
data:
  config.json: {{ .Values.config | toJson }}
  {{- range .Values.added }}
  server-{{ int (mustFromJson .).id }}.json: {{ toJson . }}
  {{- end }}
