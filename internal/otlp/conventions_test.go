package otlp_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
)

// expectInstances checks the service@host of each row, under each decoder version.
func expectInstances(t *testing.T, payload []byte, options otlp.Options, expected map[int]string) {
	t.Helper()
	for options.Version = range expected {
		rows := mustSucceed(otlp.Decode(payload, options)).Records.ToBlock()
		var instances []string
		for row := range rows.RowCount {
			instances = append(instances, rows.GetOrigin(row).Service+"@"+rows.GetOrigin(row).Host)
		}
		if actual := strings.Join(instances, " "); actual != expected[options.Version] {
			t.Errorf("version=%d: instances=%q, expected %q", options.Version, actual, expected[options.Version])
		}
	}
}

func TestRemoteWriteOfClusterJobBelongsToWorkloads(t *testing.T) {
	var request prompb.WriteRequest
	for _, labels := range []string{
		"__name__ kube_deployment_spec_replicas deployment cart pod exporter-0", "__name__ up",
		"__name__ kube_pod_status_ready exported_pod db-1 pod exporter-0", "__name__ kube_node_info",
	} {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  newLabels(strings.Fields(labels + " job kube-state instance a")...),
			Samples: []prompb.Sample{{Value: 1, Timestamp: sampleMillis}},
		})
	}
	expectInstances(t, mustSucceed(request.Marshal()), otlp.Options{Format: otlp.FormatRemoteWrite1}, map[int]string{
		1: "kube-state@a kube-state@a kube-state@a kube-state@a", 2: "cart@ kube-state@a db@db-1 kube-state@a",
	})
}

func TestKubernetesResourcesBelongToWorkloads(t *testing.T) {
	newGroup := func(key, value string) string {
		return `{"resource":{"attributes":[{"key":"` + key + `","value":{"stringValue":"` + value + `"}}]},
			"scopeMetrics":[{"metrics":[{"name":"container_threads","gauge":{"dataPoints":[{"timeUnixNano":` +
			validTime + `,
			"asInt":1,"attributes":[{"key":"pod","value":{"stringValue":"db-1"}}]}]}}]}]}`
	}
	text := `{"resourceMetrics":[` + newGroup("k8s.deployment.name", "web") + "," +
		newGroup("service.name", "kubelet") + `]}`
	expectInstances(t, mustSucceed(otlp.ConvertJSON(model.Metrics, []byte(text))), otlp.Options{}, map[int]string{
		1: "unknown_service@ kubelet@", 2: "web@ db@db-1",
	})
}

func TestDerivedSeverityIsStoredButNotExported(t *testing.T) {
	const level = `{"key":"level","value":{"stringValue":"warn"}}`
	payload := mustSucceed(convertRecords(model.Logs,
		`{"timeUnixNano":$T,"body":{"stringValue":"level=error msg=late"}}`,
		`{"timeUnixNano":$T,"body":{"stringValue":"level=error msg=late"},"severityNumber":9}`,
		`{"timeUnixNano":$T,"attributes":[`+level+`]}`,
		`{"timeUnixNano":$T,"body":{"kvlistValue":{"values":[`+level+`]}}}`))
	for version, expected := range map[int][]int64{1: {0, 9, 0, 0}, 2: {17, 9, 13, 13}} {
		rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: version})).Records.ToBlock()
		actual := rows.FindColumn(block.ColumnSeverityNumber, block.Int).ExpandInts(0, rows.RowCount)
		if !slices.Equal(actual, expected) {
			t.Errorf("version=%d: severity_numbers=%v, expected %v", version, actual, expected)
		}
		exportedRecords := mustSucceed(otlptest.ListRecords(model.Logs, otlp.AppendRows(nil, rows, 0, rows.RowCount)))
		sentRecords := mustSucceed(otlptest.ListRecords(model.Logs, payload))
		if !slices.Equal(exportedRecords, sentRecords) {
			t.Errorf("version=%d: exported records=%q, expected %q", version, exportedRecords, sentRecords)
		}
	}
}

func TestForwardedLogsBelongToTheirEmitters(t *testing.T) {
	formatPairs := func(text string) string {
		var pairs []string
		for pair := range strings.FieldsSeq(text) {
			key, value, _ := strings.Cut(pair, "=")
			pairs = append(pairs, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, key, value))
		}
		return "[" + strings.Join(pairs, ",") + "]"
	}
	formatRecord := func(text string) string { return `{"attributes":` + formatPairs(text) + `}` }
	formatMap := func(text string) string { return `{"kvlistValue":{"values":` + formatPairs(text) + `}}` }
	records := strings.Join([]string{
		formatRecord("appname=ledger hostname=a"), formatRecord("ident=sshd host=b"), formatRecord("host=10.0.0.1"),
		formatRecord("appname=- hostname=c"), formatRecord("kubernetes.pod_name=cart-7d9f8b6c5d-x2k4q"),
		`{"attributes":[{"key":"kubernetes","value":` + formatMap("pod_name=db-0 host=node") + `}]}`,
		`{"body":` + formatMap("_SYSTEMD_UNIT=cron.service _HOSTNAME=d") + `}`,
		formatRecord("container_name=/web"), formatRecord("appname=ledger hostname=a"),
	}, ",")
	for resource, expected := range map[string]map[int]string{
		"": {
			3: strings.TrimSpace(strings.Repeat("unknown_service@ ", 9)),
			4: "ledger@a sshd@b unknown_service@ unknown_service@c cart@cart-7d9f8b6c5d-x2k4q db@db-0 cron@d web@ ledger@a",
		},
		"host.name=r": {
			4: "ledger@a sshd@b unknown_service@r unknown_service@r cart@cart-7d9f8b6c5d-x2k4q db@db-0 cron@d web@r ledger@a",
		},
		"service.name=s": {4: strings.TrimSpace(strings.Repeat("s@ ", 9))},
	} {
		payload := mustSucceed(otlp.ConvertJSON(model.Logs, []byte(`{"resourceLogs":[{"resource":`+formatRecord(resource)+
			`,"scopeLogs":[{"logRecords":[`+records+`]}]}]}`)))
		expectInstances(t, payload, otlp.Options{Signal: model.Logs, ReceiveTime: 1}, expected)
	}
}

func TestExemplarLabelsWithValidIDsBecomeFields(t *testing.T) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	payload := mustSucceed((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: newLabels("__name__", "refunds"), Samples: []prompb.Sample{{Value: 1, Timestamp: sampleMillis}},
		Exemplars: []prompb.Exemplar{{Labels: newLabels("span_id", "17", "trace_id", traceID), Timestamp: sampleMillis}},
	}}}).Marshal())
	rows := mustSucceed(otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1})).Records.ToBlock()
	metrics := mustSucceed(new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(otlp.AppendRows(nil, rows, 0, 1)))
	exemplar := metrics.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics().At(0).Gauge().DataPoints().At(0).
		Exemplars().At(0)
	if attributes := exemplar.FilteredAttributes().AsRaw(); exemplar.TraceID().String() != traceID || len(attributes) != 1 ||
		attributes["span_id"] != "17" {
		t.Errorf("trace_id=%s attributes=%v, expected %s and only the invalid span_id", exemplar.TraceID(), attributes, traceID)
	}
}
