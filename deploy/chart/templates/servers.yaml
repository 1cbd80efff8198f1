{{- /* A StatefulSet for each server gives it its own zone and key, and lets any of them retire. */}}
{{- range (include "tailwatch.servers" . | mustFromJson).all }}
{{- $id := int .id }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name | quote }}
  labels: {{- include "tailwatch.serverLabels" $ | nindent 4 }}
spec:
  clusterIP: None
  # Servers become ready only by reaching each other.
  publishNotReadyAddresses: true
  selector:
    {{- include "tailwatch.serverLabels" $ | nindent 4 }}
    tailwatch/server: "{{ $id }}"
  ports:
    - {name: https, port: {{ int .http_port }}}
    - {name: peers, port: {{ int .peer_port }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
  labels: {{- include "tailwatch.serverLabels" $ | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .name | quote }}
  # Otherwise one change of the chart would restart every server at once.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels:
      {{- include "tailwatch.serverLabels" $ | nindent 6 }}
      tailwatch/server: "{{ $id }}"
  template:
    metadata:
      labels:
        {{- include "tailwatch.serverLabels" $ | nindent 8 }}
        tailwatch/server: "{{ $id }}"
    spec:
      {{- include "tailwatch.pod" $ | nindent 6 }}
      # A server takes up to 25 s to give its work away.
      terminationGracePeriodSeconds: 35
      nodeSelector: {{ merge (empty .zone | ternary dict (dict $.Values.zoneLabel .zone)) $.Values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tailwatch.serverLabels" $ | nindent 18 }}
      containers:
        - name: server
          {{- include "tailwatch.container" $ | nindent 10 }}
          args: [server]
          env:
            - {name: TAILWATCH_ID, value: "{{ $id }}"}
            - {name: TAILWATCH_CONFIG, value: /etc/tailwatch/config.json}
            - {name: TAILWATCH_GRAPH, value: /graph}
            - {name: TAILWATCH_DATA, value: /data/server}
            {{- if $.Values.restoreClaim }}
            - {name: TAILWATCH_RESTORE_FILE, value: /restore/restore.jsonl}
            {{- end }}
            # The road index is kept there.
            - {name: XDG_CACHE_HOME, value: /data/cache}
            # For a while its own name may still give its last pod's address.
            - {name: TAILWATCH_LISTEN, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - name: TAILWATCH_JAVA_OPTS
              value: {{ printf "-XX:ActiveProcessorCount=%d %s" (int $.Values.cores) $.Values.javaOptions | quote }}
          ports:
            - {name: https, containerPort: {{ int .http_port }}}
            - {name: peers, containerPort: {{ int .peer_port }}}
          resources:
            requests: {cpu: {{ int $.Values.cores }}, memory: {{ $.Values.memory | quote }}}
            # A CPU quota would stop the whole server during each tick's burst.
            limits: {memory: {{ $.Values.memory | quote }}}
          # The first start builds the road index.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          # Never /readyz: an unready server is waiting for something, and a restart prolongs that.
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: graph, mountPath: /graph, readOnly: true}
            - {name: files, mountPath: /etc/tailwatch, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if $.Values.restoreClaim }}
            - {name: restore, mountPath: /restore, readOnly: true}
            {{- end }}
      volumes:
        {{- with $.Values.restoreClaim }}
        - name: restore
          persistentVolumeClaim: {claimName: {{ . | quote }}, readOnly: true}
        {{- end }}
        - name: graph
          persistentVolumeClaim: {claimName: {{ $.Values.graphClaim | quote }}, readOnly: true}
        - name: tmp
          emptyDir: {}
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-config}
              - secret:
                  name: {{ $.Values.secret | quote }}
                  items:
                    {{- range list "ca.pem" "tokens.json" (printf "server-%d.pem" $id) (printf "server-%d.key" $id) }}
                    - {key: {{ . }}, path: {{ . }}}
                    {{- end }}
              - secret:
                  name: {{ $.Values.secret | quote }}
                  optional: true
                  items:
                    {{- range list "https.pem" "https.key" "restore.jsonl" }}
                    - {key: {{ . }}, path: {{ . }}}
                    {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: {{ $.Values.disk | quote }}}}
{{- end }}
