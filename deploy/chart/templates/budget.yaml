apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tailwatch.labels" . | nindent 4 }}
spec:
  # For maxUnavailable, Kubernetes would not count a server that has no pod.
  minAvailable: {{ sub (len (include "tailwatch.servers" . | mustFromJson).all) 1 }}
  selector:
    matchLabels: {{- include "tailwatch.serverLabels" . | nindent 6 }}
