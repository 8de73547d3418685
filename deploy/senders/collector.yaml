# An OpenTelemetry Collector (the contrib or Kubernetes distribution) on each host, or as a gateway.
# EPOCHSTORE_URL:     a load balancer in front of the nodes, such as https://epochstore.example:4318
# EPOCHSTORE_API_KEY: a key with the scope ingest
# EPOCHSTORE_CA_FILE: only for a private certificate authority
# QUEUE_DIRECTORY:    a directory that survives a restart
receivers:
  otlp:
    protocols:
      grpc: {endpoint: "${env:OTLP_GRPC_ADDRESS:-127.0.0.1:4317}"}
      http: {endpoint: "${env:OTLP_HTTP_ADDRESS:-127.0.0.1:4318}"}

# There is no batching: a request that is sent again after a crash must have the same bytes to be a duplicate, and the
# batch processor loses what it holds. SDKs send batches already.
processors:
  memory_limiter: {check_interval: 1s, limit_mib: 1024}

extensions:
  file_storage: {directory: "${env:QUEUE_DIRECTORY}", create_directory: true, fsync: true}

exporters:
  otlp_http:
    endpoint: ${env:EPOCHSTORE_URL}
    headers: {Authorization: "Bearer ${env:EPOCHSTORE_API_KEY}"}
    tls: {ca_file: "${env:EPOCHSTORE_CA_FILE:-}"}
    compression: zstd
    retry_on_failure: {initial_interval: 1s, max_interval: 10s, max_elapsed_time: 0s} # The default drops data after 5 minutes.
    sending_queue: {storage: file_storage, sizer: bytes, queue_size: 4000000000}

service:
  extensions: [file_storage]
  pipelines:
    metrics: {receivers: [otlp], processors: [memory_limiter], exporters: [otlp_http]}
    traces: {receivers: [otlp], processors: [memory_limiter], exporters: [otlp_http]}
    logs: {receivers: [otlp], processors: [memory_limiter], exporters: [otlp_http]}
