package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
)

const (
	// periodScrapeTimeout limits how long a paused node delays the requests of the next period.
	periodScrapeTimeout = 500 * time.Millisecond
	// roundScrapeTimeout is long enough for a saturated node, whose omission would understate the usage.
	roundScrapeTimeout = 5 * time.Second
)

// clusterUsage is what the nodes consumed in a period. It omits each node that missed one of the two scrapes.
type clusterUsage struct {
	Seconds          float64 `json:"seconds"`
	NodeCount        int     `json:"node_count"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	AllocatedBytes   float64 `json:"allocated_bytes"`
	MaxResidentBytes float64 `json:"max_resident_bytes"`
	ElectionCount    float64 `json:"election_count"` // With the transfers that balance leaders.
}

func (u clusterUsage) String() string {
	return fmt.Sprintf("%d nodes: %.2f CPU-s, %.1f cores, %.2f GB/s allocated, RSS up to %.1f GB, %.0f elections",
		u.NodeCount, u.CPUSeconds, u.CPUSeconds/u.Seconds, u.AllocatedBytes/u.Seconds/1e9, u.MaxResidentBytes/1e9,
		u.ElectionCount)
}

// scrapeNodes returns, for each URL, the sum of each counter and gauge, or nil if the node did not answer.
func scrapeNodes(ctx context.Context, options client.Options, timeout time.Duration) []map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sums := make([]map[string]float64, len(options.URLs))
	_ = forEachNode(options, func(nodeIndex int, connection *client.Client) error {
		response, err := connection.Call(ctx, http.MethodGet, "/metrics", nil, nil)
		if err != nil {
			return err
		}
		parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(response.Body))
		if err != nil {
			return err
		}
		sums[nodeIndex] = map[string]float64{}
		for name, family := range families {
			for _, metric := range family.GetMetric() {
				sums[nodeIndex][name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
		return nil
	})
	return sums
}

// startUsageMeasurement returns a function that returns the usage since this call.
func startUsageMeasurement(
	ctx context.Context, options client.Options, scrapeTimeout time.Duration,
) (getUsage func() clusterUsage) {
	startTime := time.Now()
	before := scrapeNodes(ctx, options, scrapeTimeout)
	return func() clusterUsage {
		usage := clusterUsage{Seconds: time.Since(startTime).Seconds()}
		for index, after := range scrapeNodes(ctx, options, scrapeTimeout) {
			if after == nil || before[index] == nil {
				continue
			}
			getIncrease := func(name string) float64 { return max(0, after[name]-before[index][name]) }
			usage.NodeCount++
			usage.CPUSeconds += getIncrease("process_cpu_seconds_total")
			usage.AllocatedBytes += getIncrease("go_memstats_alloc_bytes_total")
			usage.ElectionCount += getIncrease("epochstore_raft_elections_won_total")
			usage.MaxResidentBytes = max(usage.MaxResidentBytes, after["process_resident_memory_bytes"])
		}
		return usage
	}
}
