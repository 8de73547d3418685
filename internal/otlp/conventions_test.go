package otlp_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"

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
