{{- if lt (int .Values.replicas) 3 }}{{ fail (printf "replicas=%v is below the minimum of 3" .Values.replicas) }}{{ end }}
{{- $peerDomain := include "epochstore.peerDomain" . }}
# One StatefulSet covers all zones, so that an update restarts one node at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "epochstore.selector" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.replicas }}
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "epochstore.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "epochstore.selector" . | nindent 8 }}
      annotations: {{ merge (dict "checksum/config" (include "epochstore.config" . | sha256sum)) .Values.podAnnotations | toJson }}
    spec:
      {{- include "epochstore.podSettings" . | nindent 6 }}
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "epochstore.selector" . | nindent 18 }}
      {{- if .Values.spreadOverZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "epochstore.selector" . | nindent 14 }}
      {{- end }}
      containers:
        - name: epochstore
          {{- include "epochstore.containerSettings" . | nindent 10 }}
          args:
            - server
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --advertise-host=$(POD_NAME).{{ $peerDomain }}
            - --data-dir=/var/lib/epochstore/data
            - --config=/etc/epochstore/config/config.yaml
            - --grpc-address=:4317
            - --http-address=:4318
            - --rpc-address=:4319
            - --log-format=json
            {{- range until 3 }}
            - --join={{ $.Release.Name }}-{{ . }}.{{ $peerDomain }}:4319
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          {{- with .Values.secrets.environment }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          ports:
            - {name: grpc, containerPort: 4317}
            - {name: https, containerPort: 4318}
            - {name: rpc, containerPort: 4319}
          # There is no liveness probe: a restart does not help a node that is overloaded or catching up.
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/epochstore}
            - {name: temporary, mountPath: /tmp}
            {{- range list "config" "keys" "tls" "node-tls" }}
            - {name: {{ . }}, mountPath: /etc/epochstore/{{ . }}, readOnly: true}
            {{- end }}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: config, configMap: {name: {{ .Release.Name }}}}
        - {name: keys, secret: {secretName: {{ quote .Values.secrets.keys }}}}
        - {name: tls, secret: {secretName: {{ quote .Values.secrets.tls }}}}
        - {name: node-tls, secret: {secretName: {{ quote .Values.secrets.nodeTLS }}}}
        {{- range .Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.storage.size }}}}
