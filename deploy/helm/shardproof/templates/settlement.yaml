{{- $urls := list }}
{{- range until (int .Values.coordinator.replicas) }}
{{- $urls = append $urls (printf "https://%s-coordinator-%d:7400" $.Release.Name .) }}
{{- end }}
{{- range $command, $all := dict "relay" .Values.relays "span" .Values.spans }}
{{- range $name, $own := $all }}
{{- $labels := printf "{ %s, app.kubernetes.io/component: %s, shardproof/name: %q }" (include "shardproof.labels" $) $command $name }}
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ $.Release.Name }}-{{ $command }}-{{ $name }}, labels: {{ $labels }} }
spec:
  replicas: 1
  # The old pod may have the options that were wrong, and the new one is not ready while it waits for a chain.
  strategy: { type: Recreate }
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "shardproof.security" $ | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 1 # it keeps no state
      containers:
        - name: {{ $command }}
          {{- include "shardproof.container" $ | nindent 10 }}
          args: {{ prepend ($own.args | default list) $command | toJson }}
          envFrom: [{ secretRef: { name: {{ required (printf "set %ss.%s.secret" $command $name) $own.secret | quote }} } }]
          env:
            - { name: SHARDPROOF_URL, value: {{ join "," $urls | quote }} }
            - { name: SHARDPROOF_CA, value: /etc/shardproof/ca.pem }
            - { name: SHARDPROOF_LOG_FORMAT, value: json }
          {{- if eq $command "relay" }}
            - { name: SHARDPROOF_RELAY_METRICS, value: "0.0.0.0:7402" }
          ports: [{ name: metrics, containerPort: 7402 }]
          # No probe of liveness: a restart mends nothing that fails this one.
          readinessProbe: { httpGet: { path: /healthz, port: metrics }, timeoutSeconds: 5 }
          {{- end }}
          resources: {{ toJson ($own.resources | default dict) }}
          volumeMounts:
            - { name: config, mountPath: /etc/shardproof, readOnly: true }
            {{- if $own.configMap }}
            - { name: files, mountPath: /srv/shardproof, readOnly: true }
            {{- end }}
      volumes:
        - { name: config, secret: { secretName: {{ $.Values.configSecret | quote }}, items: [{ key: ca.pem, path: ca.pem }] } }
        {{- with $own.configMap }}
        - { name: files, configMap: { name: {{ . | quote }} } }
        {{- end }}
{{- end }}
{{- end }}
