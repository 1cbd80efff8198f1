{{- /* The time is the operator's. One that the chart computed would found an empty cluster again after all volumes were lost. */}}
{{- if and .Values.config (not (mustFromJson .Values.config).found_at) }}
{{- fail "config.json has no founding time: run tailwatch init with --found-at" }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "tailwatch.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: post-install
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "tailwatch.labels" . | nindent 8 }}
    spec:
      {{- include "tailwatch.pod" . | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: found
          {{- include "tailwatch.container" . | nindent 10 }}
          args: [found]
          env:
            - {name: TAILWATCH_CLUSTER, value: /etc/tailwatch}
            - {name: TAILWATCH_JAVA_OPTS, value: {{ .Values.javaOptions | quote }}}
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: files, mountPath: /etc/tailwatch, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tmp
          emptyDir: {}
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ .Release.Name }}-config}
              - secret:
                  name: {{ .Values.secret | quote }}
                  items:
                    - {key: ca.pem, path: ca.pem}
                    - {key: tokens.json, path: tokens.json}
