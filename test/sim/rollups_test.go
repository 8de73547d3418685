package sim_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/internal/simtest"
)

// sumMetric returns the sum of the counter, gauge or histogram count name over nodes.
func sumMetric(t *testing.T, cluster *simtest.Cluster, name string, nodes []*simtest.Node) (sum float64) {
	t.Helper()
	for _, member := range nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, member.URL+"/metrics", nil)
		requireSuccess(t, err)
		response, err := cluster.Transport.RoundTrip(request)
		requireSuccess(t, err)
		parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		requireSuccess(t, response.Body.Close())
		if err != nil || families[name] == nil {
			t.Fatalf("node=%s lacks metric=%s, with error=%v", member.Name, name, err)
		}
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return sum
}

func TestRollupsWaitForNoLeaderAndAreRepairedAfterAZoneOutage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{
			NodeCount: 3, ShardCount: 3, Zones: []string{"a", "b", "c"}, Config: "cluster: {flush_interval: 3s}",
		})
		cluster.WaitUntilHealthy()
		_, stopLoad := startIncidentLoad(t, cluster, time.Now().Add(3*time.Minute))
		defer stopLoad()
		time.Sleep(15 * time.Second)
		const requestedRanges = "epochstore_rollup_requested_ranges_total"
		initialCount := sumMetric(t, cluster, requestedRanges, cluster.Nodes)
		time.Sleep(15 * time.Second)
		if addedCount := sumMetric(t, cluster, requestedRanges, cluster.Nodes) - initialCount; addedCount != 0 {
			t.Errorf("requested_ranges=%v beside flushes and without a fault, expected 0", addedCount)
		}
		survivorCount := sumMetric(t, cluster, requestedRanges, cluster.Nodes[1:])
		cluster.Nodes[0].Stop() // It transfers its leadership.
		time.Sleep(5 * time.Second)
		if addedCount := sumMetric(t, cluster, requestedRanges, cluster.Nodes[1:]) - survivorCount; addedCount != 0 {
			t.Errorf("requested_ranges=%v after a change of leader, expected 0", addedCount)
		}
		cluster.Nodes[0].Start()
		cluster.WaitUntilHealthy()
		cluster.Partition(cluster.ListZoneNodes("c")...)
		time.Sleep(70 * time.Second)
		cluster.Heal()
		time.Sleep(30 * time.Second)
		for _, name := range []string{"epochstore_rollup_incomplete_partitions", "epochstore_rollup_row_scans_total"} {
			if count := sumMetric(t, cluster, name, cluster.Nodes); count != 0 {
				t.Errorf("%s=%v at 30 s after the return, expected 0", name, count)
			}
		}
	})
}
