{{- define "shardproof.security" -}}
enableServiceLinks: false # their variables would start with SHARDPROOF_ too
securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
{{- end }}

{{- define "shardproof.container" -}}
image: {{ required "set image" .Values.image | quote }}
securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
{{- end }}

{{- define "shardproof.labels" -}}
app.kubernetes.io/name: shardproof, app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
