{{- if gt (int .Values.worker.replicas) 0 }}
{{- if not .Values.openAdmission }}{{ fail "workers inside the cluster need openAdmission" }}{{ end }}
{{- $labels := printf "{ %s, app.kubernetes.io/component: worker }" (include "shardproof.labels" .) }}
{{- $gateways := list }}
{{- range until (int .Values.coordinator.replicas) }}
{{- $gateways = append $gateways (printf "https://%s-coordinator-%d:7401" $.Release.Name .) }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ .Release.Name }}-worker, labels: {{ $labels }} }
spec:
  replicas: {{ .Values.worker.replicas }}
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "shardproof.security" . | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      containers:
        - name: worker
          {{- include "shardproof.container" . | nindent 10 }}
          args: {{ prepend .Values.worker.extraArgs "worker" | toJson }}
          env:
            - { name: SHARDPROOF_COORDINATORS, value: {{ join "," $gateways | quote }} }
            - { name: SHARDPROOF_WORKER_DIR, value: /var/lib/shardproof }
            - { name: SHARDPROOF_CA, value: /etc/shardproof/ca.pem }
            - { name: SHARDPROOF_LOG_FORMAT, value: json }
          resources: {{ toJson .Values.worker.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/shardproof }
            - { name: config, mountPath: /etc/shardproof, readOnly: true }
      volumes:
        - { name: data, emptyDir: {} }
        - { name: config, secret: { secretName: {{ .Values.configSecret | quote }}, items: [{ key: ca.pem, path: ca.pem }] } }
{{- end }}
