{{- $scales := gt (int .Values.worker.maxReplicas) 0 }}
{{- if or $scales (gt (int .Values.worker.replicas) 0) }}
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
  {{- if not $scales }}
  replicas: {{ .Values.worker.replicas }}
  {{- end }}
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
            {{- with .Values.worker.threads }}
            - { name: SHARDPROOF_THREADS, value: {{ . | int | quote }} }
            {{- end }}
          resources: {{ toJson .Values.worker.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/shardproof }
            - { name: config, mountPath: /etc/shardproof, readOnly: true }
      volumes:
        - { name: data, emptyDir: {} }
        - { name: config, secret: { secretName: {{ .Values.configSecret | quote }}, items: [{ key: ca.pem, path: ca.pem }] } }
{{- if $scales }}
{{- if not .Values.worker.threads }}{{ fail "worker.maxReplicas needs worker.threads" }}{{ end }}
{{- if gt (int .Values.worker.replicas) (int .Values.worker.maxReplicas) }}{{ fail "worker.replicas is above worker.maxReplicas" }}{{ end }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: { name: {{ .Release.Name }}-worker, labels: {{ $labels }} }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-worker }
  minReplicas: {{ max 1 (int .Values.worker.replicas) }}
  maxReplicas: {{ int .Values.worker.maxReplicas }}
  metrics:
    # Kubernetes adds up the series, one for each cell.
    - type: External
      external:
        metric: { name: shardproof_wanted_cores, selector: { matchLabels: {{ toJson .Values.worker.metricLabels }} } }
        target: { type: AverageValue, averageValue: {{ .Values.worker.threads | int | quote }} }
  behavior:
    scaleUp: { policies: [{ type: Pods, value: {{ int .Values.worker.maxReplicas }}, periodSeconds: 15 }] }
    # A new leader needs 90 s to learn the load.
    scaleDown: { stabilizationWindowSeconds: 120 }
{{- end }}
{{- end }}
