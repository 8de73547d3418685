package semconv

// product is a program whose published metrics depart from the general rules for names and labels. The rollups of
// release 0.5.0 know none.
type product uint8

const (
	productOther product = iota
	productEnvoy
	productIstio
	productLinkerd
	productPostgreSQL
)

// products is indexed by the words of a name, without _total, or the _sum and _count of a counter.
var products = indexNames(map[product]string{
	productEnvoy:   "envoy_http_downstream_rq_xx envoy_cluster_upstream_rq_xx http_downstream_rq_xx cluster_upstream_rq_xx",
	productIstio:   "istio_requests istio_request_duration_milliseconds",
	productLinkerd: "response route_response",
	// Each use is a part of the connections of a server, and so a lower bound of their number.
	productPostgreSQL: "pg_stat_activity_count pg_stat_database_numbackends pg_settings_max_connections",
})

// productLabelRoles replace labelRoles in the metrics of a product.
var productLabelRoles = [...]map[string]labelRole{
	productEnvoy:      {"envoy_response_code_class": labelStatusClass, "envoy.response_code_class": labelStatusClass},
	productIstio:      {"response_code": labelResponseCode},
	productLinkerd:    {"classification": labelStatus},
	productPostgreSQL: {"state": labelOther}, // An idle connection counts against max_connections.
}

// knownInstruments has the metrics whose Prometheus name suggests another instrument than their specification states.
var knownInstruments = indexNames(map[Instrument]string{
	Counter: "envoy_http_downstream_rq_xx envoy_cluster_upstream_rq_xx nginx_ingress_controller_requests",
	Gauge: `db_client_connection_count pg_stat_activity_count process_open_file_descriptor_count
		process_unix_file_descriptor_count jvm_thread_count jvm_cpu_count`,
})

// FindKnownInstrument returns the instrument of the Prometheus series name, if HasCounterSuffix is known to be wrong for it.
func FindKnownInstrument(name []byte) (_ Instrument, isKnown bool) {
	instrument, isKnown := knownInstruments[string(name)]
	return instrument, isKnown
}

// NewOutcomeSeries returns a Series of the counter or distribution name, of which only the Outcome is valid. It is
// cheaper than DescribeMetric.
func NewOutcomeSeries(name string) Series {
	return Series{Metric: Metric{product: products[parseName(name).trimSuffix("sum", "count").trimSuffix("total").String()]}}
}
