{{- $name := printf "%s-coordinator" .Release.Name }}
{{- $labels := printf "{ %s, app.kubernetes.io/component: coordinator }" (include "shardproof.labels" .) }}
{{- if ne (empty .Values.etcd) (empty .Values.s3.endpoints) }}{{ fail "set both etcd and s3.endpoints, or neither" }}{{ end }}
{{- if and (gt (int .Values.coordinator.replicas) 1) (empty .Values.etcd) }}{{ fail "several coordinators need etcd and s3.endpoints" }}{{ end }}
{{- if eq (empty .Values.market) (not .Values.openAdmission) }}{{ fail "set either market or openAdmission" }}{{ end }}
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "shardproof.security" . | nindent 6 }}
      serviceAccountName: {{ .Values.coordinator.serviceAccountName | default "default" | quote }}
      topologySpreadConstraints:
        - { maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: {{ $labels }} } }
      containers:
        - name: coordinator
          {{- include "shardproof.container" . | nindent 10 }}
          args: {{ prepend .Values.coordinator.extraArgs "coordinator" | toJson }}
          # Variables rather than flags, so that `kubectl exec` can run found, doctor and backup with no options.
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: SHARDPROOF_ADVERTISE, value: {{ .Values.coordinator.advertise | default "https://$(POD_NAME):7400" | quote }} }
            - { name: SHARDPROOF_DIR, value: /var/lib/shardproof }
            - { name: SHARDPROOF_API, value: "0.0.0.0:7400" }
            - { name: SHARDPROOF_GATEWAY, value: "0.0.0.0:7401" }
            - { name: SHARDPROOF_API_TLS, value: "true" }
            - { name: SHARDPROOF_API_CA, value: /etc/shardproof/ca.pem }
            - { name: SHARDPROOF_SRS, value: /srv/shardproof/srs }
            - { name: SHARDPROOF_TENANTS, value: /etc/shardproof/tenants.hashed.toml }
            - { name: SHARDPROOF_RECEIPT_KEY, value: /etc/shardproof/receipts.key }
            - { name: SHARDPROOF_TLS_CERT, value: /etc/shardproof/coordinator.pem }
            - { name: SHARDPROOF_TLS_KEY, value: /etc/shardproof/coordinator.key }
            - { name: SHARDPROOF_LOG_FORMAT, value: json }
            - { name: SHARDPROOF_CELLS, value: {{ .Values.cells | default 1 | int | quote }} }
            {{- with .Values.cellStores }}
            - { name: SHARDPROOF_CELL_STORES, value: {{ printf "/etc/shardproof/%s" . | quote }} }
            {{- end }}
            {{- if .Values.market }}
            - { name: SHARDPROOF_MARKET, value: {{ .Values.market | quote }} }
            {{- else }}
            - { name: SHARDPROOF_OPEN_ADMISSION, value: "true" }
            {{- end }}
            {{- if .Values.etcd }}
            - { name: SHARDPROOF_ETCD, value: {{ join "," .Values.etcd | quote }} }
            {{- if hasPrefix "https://" (first .Values.etcd) }}
            - { name: SHARDPROOF_ETCD_CA, value: /etc/shardproof/etcd-ca.pem }
            - { name: SHARDPROOF_ETCD_CERT, value: /etc/shardproof/etcd.pem }
            - { name: SHARDPROOF_ETCD_KEY, value: /etc/shardproof/etcd.key }
            {{- end }}
            - { name: SHARDPROOF_S3, value: {{ join "," .Values.s3.endpoints | quote }} }
            - { name: SHARDPROOF_S3_BUCKET, value: {{ .Values.s3.bucket | quote }} }
            - { name: SHARDPROOF_S3_REGION, value: {{ .Values.s3.region | quote }} }
            {{- end }}
          {{- with .Values.environmentSecret }}
          envFrom: [{ secretRef: { name: {{ . | quote }} } }]
          {{- end }}
          ports: [{ name: api, containerPort: 7400 }, { name: gateway, containerPort: 7401 }]
          # Not /readyz: only the leader passes that, so a rollout would never end.
          readinessProbe: &healthy { httpGet: { path: /healthz, port: api, scheme: HTTPS }, timeoutSeconds: 5 }
          livenessProbe: *healthy
          resources: {{ toJson .Values.coordinator.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/shardproof }
            - { name: config, mountPath: /etc/shardproof, readOnly: true }
            - { name: setup, mountPath: /srv/shardproof, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: config, secret: { secretName: {{ required "set configSecret" .Values.configSecret | quote }} } }
        - { name: setup, persistentVolumeClaim: { claimName: {{ required "set setupClaim" .Values.setupClaim | quote }}, readOnly: true } }
        - { name: tmp, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: {{ .Values.coordinator.storage | quote }} } } }
---
apiVersion: v1
kind: Service
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec: { clusterIP: None, selector: {{ $labels }}, ports: [{ name: api, port: 7400 }] }
{{- range until (int .Values.coordinator.replicas) }}
---
apiVersion: v1
kind: Service
metadata: { name: {{ $name }}-{{ . }}, labels: {{ $labels }} }
spec:
  type: {{ $.Values.coordinator.serviceType }}
  selector: { statefulset.kubernetes.io/pod-name: {{ $name }}-{{ . }} }
  ports: [{ name: api, port: 7400 }, { name: gateway, port: 7401 }]
{{- end }}
{{- if gt (int .Values.coordinator.replicas) 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec: { maxUnavailable: 1, selector: { matchLabels: {{ $labels }} } }
{{- end }}
