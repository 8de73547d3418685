image:
  repository: "" # Required: where you pushed the image of the Dockerfile.
  tag: "" # Default: the chart's appVersion.
  pullSecrets: []

# At least 3. Drain and remove the pods with the highest ordinals before you lower it.
replicas: 6
# Used only to create the cluster; "epochstore admin add-shards" raises it. About one per core.
shards: 24

# Spreads the pods evenly over at least three zones. Turn it off if the machines are in fewer.
spreadOverZones: true
nodeSelector: {}
tolerations: []
# The memory budget is 75% of the limit. A CPU limit would stall replication.
resources:
  requests: {cpu: "4", memory: 16Gi}
  limits: {memory: 16Gi}
storage:
  size: 500Gi
  className: "" # It needs fast fsync, and volumeBindingMode: WaitForFirstConsumer.

# The names of existing Secrets. Nodes reload the first three when they change.
secrets:
  keys: epochstore-keys # keys.yaml
  tls: epochstore-tls # tls.crt, tls.key and ca.crt, for RELEASE.NAMESPACE.svc and *.RELEASE-peers.NAMESPACE.svc
  nodeTLS: epochstore-node-tls # The same keys, for *.RELEASE-peers.NAMESPACE.svc, from an authority of its own
  adminKey: epochstore-admin-key # admin.key, for the Job that creates the cluster
  environment: "" # Optional variables, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY

# The configuration file, as in docs/configuration.md. The chart adds the paths of keys and certificates.
config: {}
#  object_store: {url: "s3://telemetry/production", region: ap-south-1}

service:
  type: ClusterIP
  annotations: {}
serviceAccountName: ""
podAnnotations: {}
# For further files that config names, such as the certificate authority of the bucket.
extraVolumes: []
extraVolumeMounts: []
