apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "epochstore.selector" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "epochstore.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 4318}
    - {name: grpc, port: 4317}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "epochstore.selector" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{- include "epochstore.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 4318}
    - {name: rpc, port: 4319}
