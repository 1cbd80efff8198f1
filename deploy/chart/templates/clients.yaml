# Leads to the servers that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tailwatch.labels" . | nindent 4 }}
spec:
  selector: {{- include "tailwatch.serverLabels" . | nindent 4 }}
  ports:
    - {name: https, port: 7400, targetPort: https}
