package semconv

import (
	"strings"
	"testing"
)

// describeText parses "name", "name:instrument" or "name:instrument:unit", where instrument is g, c or d.
func describeText(text string) Metric {
	fields := append(strings.Split(text, ":"), "", "")
	instrument := map[string]Instrument{"c": Counter, "d": Distribution}[fields[1]]
	if HasCounterSuffix([]byte(text)) {
		instrument = Counter
	}
	return DescribeMetric(fields[0], fields[2], instrument)
}

func TestMetricClasses(t *testing.T) {
	for text, expected := range indexNames(map[Class]string{
		ClassIgnored: `queueSize otelcol_exporter_send_failed_spans_total scrape_duration_seconds go_info
			http_request_duration_seconds_bucket redis_exporter_last_scrape_error`,
		ClassTargets:  "up pg_up kube_deployment_status_replicas_available k8s.deployment.pod.available",
		ClassDesired:  "kube_deployment_spec_replicas",
		ClassRestarts: "k8s.container.restarts kube_pod_container_status_restarts_total",
		ClassSuccess:  "checkout.availability api_success_ratio",
		ClassFailures: "faas.errors:c jobs_failed_total api_error_rate",
		ClassLatency: `http.server.request.duration:d:s rpc.client.call.duration:d:s render:d:ms api_latency_p99
			http_request_duration_seconds_sum http_server_requests_seconds_count`,
		ClassLag:        "kafka_consumergroup_lag pg_replication_lag_seconds mail_queue_depth",
		ClassThroughput: "http_requests_total grpc_server_handled_total requests_per_second http.requests.per_sec",
		ClassResource: `jvm.gc.duration:d:s container.memory.major_page_faults node_network_receive_errs_total
			http.client.connection.duration:d:s nodejs_eventloop_lag_seconds`,
		ClassUnknown: `http.server.request.body.size:d:By http_response_size_bytes_count http.server.active_requests
			redis_rdb_last_bgsave_duration_sec redis_commands_duration_seconds_total redis_replication_backlog_bytes
			redis_repl_backlog_is_active redis_clients_in_timeout_table rpc.client.retries:c node_softnet_backlog_len
			node_lnstat_search_restart_total node_edac_correctable_errors_total request_bytes_per_second
			request_limit_per_second frames_per_second max_requests_per_second cached_http_requests_per_sec`,
	}) {
		if actual := describeText(text).Class; actual != expected {
			t.Errorf("class of %s = %d, expected %d", text, actual, expected)
		}
	}
}

func TestUsageAndLimitSharePool(t *testing.T) {
	for usageText, limitText := range map[string]string{
		"container_memory_working_set_bytes": "container_spec_memory_limit_bytes",
		"container.cpu.time:c:s":             "k8s.container.cpu.limit",
		"db.client.connection.count":         "db.client.connection.max",
		"go_sql_in_use_connections":          "go_sql_max_open_connections",
		"hikaricp_connections_active":        "hikaricp_connections_max",
		"jvm.memory.used":                    "jvm.memory.limit",
		"node_filesystem_avail_bytes":        "node_filesystem_size_bytes",
		"node_memory_MemAvailable_bytes":     "node_memory_MemTotal_bytes",
		"process_open_fds":                   "process_max_fds",
		"redis_connected_clients":            "redis_config_maxclients",
	} {
		usage, limit := describeText(usageText), describeText(limitText)
		if usage.Measure != MeasureUsage && usage.Measure != MeasureFree || limit.Measure != MeasureLimit ||
			usage.Resource != limit.Resource || usage.Pool != limit.Pool || !usage.IsHealth() || !limit.IsHealth() {
			t.Errorf("%s = %+v and %s = %+v, expected a usage and its limit", usageText, usage, limitText, limit)
		}
	}
	for text := range strings.FieldsSeq(`db.client.connection.idle.max jvm.buffer.memory.limit container_memory_cache
		process_virtual_memory_bytes pgxpool.total_connections go_sql_open_connections container_memory_usage_bytes
		go_memstats_heap_idle_bytes node_memory_SwapFree_bytes db.client.connections.waits go_sql_wait_count_total`) {
		if metric := describeText(text); metric.IsHealth() {
			t.Errorf("%s = %+v, expected neither a usage nor a limit", text, metric)
		}
	}
}

func TestOutcomeLabels(t *testing.T) {
	for labels, expected := range indexNames(map[Outcome]string{
		OutcomeOK: "code=200 exception=None error_type=none status.code=STATUS_CODE_UNSET result=miss status=2",
		OutcomeRejected: `code=429 error.type=404,http.response.status_code=404 outcome=CLIENT_ERROR grpc_code=NotFound
			payment.outcome=declined`,
		OutcomeFailed: "status=5xx error.type=java.net.ConnectException success=false rpc_grpc_status_code=14 " +
			"result=failed",
	}) {
		series := Series{Metric: describeText("orders_total")}
		for label := range strings.SplitSeq(labels, ",") {
			if key, value, _ := strings.Cut(label, "="); !series.KeepsLabel(key) || !series.AddLabel(key, value) {
				t.Errorf("label %s is not an outcome", label)
			}
		}
		if series.Outcome != expected {
			t.Errorf("outcome of %s = %d, expected %d", labels, series.Outcome, expected)
		}
	}
}
