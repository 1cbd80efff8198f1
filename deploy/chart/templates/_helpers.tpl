{{- define "tailwatch.labels" -}}
app.kubernetes.io/name: tailwatch
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tailwatch.serverLabels" -}}
{{ include "tailwatch.labels" . }}
app.kubernetes.io/component: server
{{- end }}

{{/* As JSON, under "all": the founders and the added servers, without the retired. */}}
{{- define "tailwatch.servers" -}}
{{- $advice := .Release.IsUpgrade | ternary "upgrade with --reuse-values" "install with --set-file config=FOLDER/config.json" }}
{{- $config := required (printf "%s -f FOLDER/chart-values.json" $advice) .Values.config | mustFromJson }}
{{- $members := $config.members }}
{{- range .Values.added }}
{{- $members = append $members (mustFromJson .) }}
{{- end }}
{{- $all := list }}
{{- range $members }}
{{- $labels := splitList "." .host }}
{{- if not (and (regexMatch "^[a-z]([-a-z0-9]{0,50}[a-z0-9])?$" (first $labels)) (hasPrefix (printf "%s.%s.svc" (first $labels) $.Release.Namespace) .host)) }}
{{- fail (printf "the host %s must be like NAME.%s.svc, since it becomes a Service" .host $.Release.Namespace) }}
{{- end }}
{{- if not (has (toString (int .id)) (toStrings $.Values.retired)) }}
{{- $_ := set . "zone" (get $.Values.zones (toString (int .id)) | default .zone) }}
{{- $all = append $all (set . "name" (first $labels)) }}
{{- end }}
{{- end }}
{{- range $all }}
{{- if ne (empty .zone) (empty (first $all).zone) }}
{{- fail (printf "only one of %s and %s has a zone: run set-zones, and give -f FOLDER/chart-values.json" .name (first $all).name) }}
{{- end }}
{{- end }}
{{- dict "all" $all | toJson }}
{{- end }}

{{- define "tailwatch.pod" -}}
automountServiceAccountToken: false
# Kubernetes would set variables that begin with TAILWATCH_, and those are read as options.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tailwatch.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
