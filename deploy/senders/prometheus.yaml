# Prometheus 3. A job is a service, and an instance a host.
global:
  scrape_interval: 10s
  scrape_native_histograms: true
  # Redundant servers differ only in this label and in X-Source-Id. Their series count once.
  external_labels: {__replica__: prometheus-a}

scrape_configs:
  - job_name: checkout
    static_configs: [{targets: ["checkout-1.example:9100"]}]

# Do not drop the series "up": its staleness marker ends a removed target.
remote_write:
  - url: https://epochstore.example:4318/prometheus/api/v1/write
    authorization: {credentials_file: /etc/epochstore/ingest.key}
    tls_config: {ca_file: /etc/epochstore/ca.crt} # Only for a private certificate authority.
    headers: {X-Source-Id: prometheus-a}
    send_exemplars: true
    send_native_histograms: true
