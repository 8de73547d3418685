{{- define "epochstore.selector" -}}
app.kubernetes.io/name: epochstore
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{- define "epochstore.peerDomain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "epochstore.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "epochstore.containerSettings" -}}
image: "{{ required "image.repository is required" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "epochstore.config" -}}
{{- $security := dict
  "keys_file" "/etc/epochstore/keys/keys.yaml"
  "tls" (dict "certificate_file" "/etc/epochstore/tls/tls.crt" "key_file" "/etc/epochstore/tls/tls.key")
  "node_tls" (dict "certificate_file" "/etc/epochstore/node-tls/tls.crt" "key_file" "/etc/epochstore/node-tls/tls.key"
    "ca_file" "/etc/epochstore/node-tls/ca.crt") }}
{{- mustMergeOverwrite (deepCopy .Values.config) (dict "security" $security) | toPrettyJson }}
{{- end }}
