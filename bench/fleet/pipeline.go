package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The Collector's own metrics are off because their port is fixed.
const collectorConfiguration = `
receivers: {otlp: {protocols: {http: {endpoint: "%s"}}}}
exporters: {otlp_http: {endpoint: "%s"}}
service:
  telemetry: {metrics: {level: none}}
  pipelines:
    metrics: {receivers: [otlp], exporters: [otlp_http]}
    traces: {receivers: [otlp], exporters: [otlp_http]}
    logs: {receivers: [otlp], exporters: [otlp_http]}
`

// The scrape interval is that of the configuration file that Prometheus ships.
const prometheusConfiguration = `
global: {scrape_interval: 15s}
scrape_configs:
  - {job_name: prometheus, static_configs: [{targets: ["%s"]}]}
  - {job_name: node, static_configs: [{targets: ["%s"]}]}
  - {job_name: postgres, static_configs: [{targets: ["%s"]}]}
  - {job_name: redis, static_configs: [{targets: ["%s"]}]}
remote_write: [{url: "%s"}]
`

// startTelemetryPipeline starts the Collector, the exporters and Prometheus, which send to destinationURL.
func (f *fleet) startTelemetryPipeline(ctx context.Context, destinationURL string) error {
	collectorFile := filepath.Join(f.directory, "collector.yaml")
	prometheusFile := filepath.Join(f.directory, "prometheus.yaml")
	err := errors.Join(
		os.WriteFile(collectorFile, fmt.Appendf(nil, collectorConfiguration,
			f.getAddress("collector"), destinationURL), 0o644),
		os.WriteFile(prometheusFile, fmt.Appendf(nil, prometheusConfiguration,
			f.getAddress("prometheus"), f.getAddress("node_exporter"), f.getAddress("postgres_exporter"),
			f.getAddress("redis_exporter"), destinationURL+remoteWritePath), 0o644))
	if err != nil {
		return err
	}
	f.getServer("postgres_exporter").Environment = []string{"DATA_SOURCE_NAME=" + f.getDatabaseURL()}
	for _, argv := range [][]string{
		{"node_exporter", "--no-collector.systemd"},
		{"postgres_exporter"},
		{"redis_exporter", "--redis.addr=" + f.getAddress("redis"), "--check-single-keys=receipts"},
		{"prometheus", "--config.file=" + prometheusFile, "--storage.tsdb.path=" + filepath.Join(f.directory, "tsdb")},
	} {
		name := argv[0]
		argv[0] = f.programs[name]
		argv = append(argv, "--web.listen-address="+f.getAddress(name))
		if err := f.getServer(name).startCommand(ctx, argv...); err != nil {
			return err
		}
	}
	return f.getServer("collector").startCommand(ctx, f.programs["collector"], "--config="+collectorFile)
}

// startLogForwarder sends the lines of the file at path to the Collector, as the logs of service.
func (f *fleet) startLogForwarder(service, host, path string) error {
	process := f.getServer(service + "-forwarder")
	process.Argv = []string{f.programs["goservices"]}
	process.Environment = []string{
		"OTEL_SERVICE_NAME=" + service, "OTEL_RESOURCE_ATTRIBUTES=host.name=" + host,
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://" + f.getAddress("collector"), "LOG_FILE=" + path, "GOMAXPROCS=2",
	}
	return process.Start()
}
