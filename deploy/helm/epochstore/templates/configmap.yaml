apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "epochstore.selector" . | nindent 4 }}
data:
  config.yaml: {{ include "epochstore.config" . | quote }}
