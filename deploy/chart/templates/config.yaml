{{- /* Helm forgets earlier values once it is given any, and would delete the added servers. */}}
{{- if .Capabilities.APIVersions.Has "v1/ConfigMap" }}
{{- $known := list "config.json" }}
{{- range .Values.added }}
{{- $known = append $known (printf "server-%d.json" (int (mustFromJson .).id)) }}
{{- end }}
{{- range $file, $_ := (lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-config" .Release.Name)).data }}
{{- if not (has $file $known) }}
{{- fail (printf "these values lack %s: upgrade with --reuse-values -f FOLDER/chart-values.json" $file) }}
{{- end }}
{{- end }}
{{- end }}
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
