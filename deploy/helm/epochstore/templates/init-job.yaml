{{- define "epochstore.initPod" -}}
{{ include "epochstore.podSettings" . }}
restartPolicy: OnFailure
containers:
  - name: init
    {{- include "epochstore.containerSettings" . | nindent 4 }}
    args:
      - admin
      - init
      - --url=https://{{ .Release.Name }}-0.{{ include "epochstore.peerDomain" . }}:4318
      - --nodes={{ .Values.replicas }}
      - --shards={{ .Values.shards }}
      - --api-key-file=/etc/epochstore/admin-key/admin.key
      - --ca-file=/etc/epochstore/ca/ca.crt
      - --retry-timeout=10m
    resources: {requests: {cpu: 50m, memory: 128Mi}, limits: {memory: 128Mi}}
    volumeMounts:
      - {name: admin-key, mountPath: /etc/epochstore/admin-key, readOnly: true}
      - {name: ca, mountPath: /etc/epochstore/ca, readOnly: true}
volumes:
  - {name: admin-key, secret: {secretName: {{ quote .Values.secrets.adminKey }}}}
  - {name: ca, secret: {secretName: {{ quote .Values.secrets.tls }}, items: [{key: ca.crt, path: ca.crt}]}}
{{- end }}
{{- $pod := include "epochstore.initPod" . }}
# A hook would run only after "helm install --wait" has seen the nodes ready, which needs this Job. A Job is immutable,
# so its name changes with its pod.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name | trunc 49 }}-init-{{ sha256sum $pod | trunc 8 }}
spec:
  template:
    spec: {{- $pod | nindent 6 }}
