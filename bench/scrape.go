package main

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
)

const (
	allMetricsPath = "/metrics"
	// machineMetricsPath costs a node under a millisecond. Nodes before 0.7.0 answer it with all metrics.
	machineMetricsPath = "/metrics?collect=machine"
	// periodScrapeTimeout limits how long a paused node delays the figures of a period.
	periodScrapeTimeout = 2 * time.Second
	// roundScrapeTimeout is long enough for a saturated node, whose omission would understate the usage.
	roundScrapeTimeout = 5 * time.Second
)

// metricKey selects the series of a metric that have a label with labelValue, or all of them if that is empty.
// A histogram has the names NAME_sum and NAME_count.
type metricKey struct{ name, labelValue string }

// nodeSample is one scrape of a node. Its values are nil if the node did not answer.
type nodeSample struct {
	host   string
	time   time.Time
	values map[metricKey]float64
}

// clusterSample has one element for each URL.
type clusterSample []nodeSample

// scraper reads the metrics of all nodes over persistent connections. It is safe for concurrent use.
type scraper struct {
	hosts   []string
	clients []*client.Client
}

func newScraper(options client.Options) (*scraper, error) {
	s := &scraper{}
	for _, text := range options.URLs {
		nodeOptions := options
		nodeOptions.URLs, nodeOptions.RetryTimeout = []string{text}, -1
		connection, err := client.New(nodeOptions)
		if err != nil {
			return nil, err
		}
		parsedURL, _ := url.Parse(text) // client.New has parsed it.
		s.hosts, s.clients = append(s.hosts, parsedURL.Hostname()), append(s.clients, connection)
	}
	return s, nil
}

func (s *scraper) scrapeNodes(ctx context.Context, path string, timeout time.Duration) clusterSample {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sample := make(clusterSample, len(s.clients))
	var group sync.WaitGroup
	for index, connection := range s.clients {
		group.Go(func() {
			startTime := time.Now()
			if response, err := connection.Call(ctx, http.MethodGet, path, nil, nil); err == nil {
				midpoint := startTime.Add(time.Since(startTime) / 2)
				sample[index] = nodeSample{s.hosts[index], midpoint, parseMetrics(response.Body)}
			}
		})
	}
	group.Wait()
	return sample
}

// parseMetrics returns nil for a text that is not in the Prometheus format.
func parseMetrics(text []byte) map[metricKey]float64 {
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil
	}
	values := map[metricKey]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			addValue := func(name string, value float64) {
				values[metricKey{name, ""}] += value
				for _, label := range metric.GetLabel() {
					if label.GetValue() != "" {
						values[metricKey{name, label.GetValue()}] += value
					}
				}
			}
			if histogram := metric.GetHistogram(); histogram != nil {
				addValue(name+"_sum", histogram.GetSampleSum())
				addValue(name+"_count", float64(histogram.GetSampleCount()))
			} else {
				addValue(name, metric.GetCounter().GetValue()+metric.GetGauge().GetValue())
			}
		}
	}
	return values
}

// nodePeriod is two scrapes of one node.
type nodePeriod struct{ before, after nodeSample }

// listNodePeriods returns the nodes that have answered both scrapes.
func listNodePeriods(before, after clusterSample) (periods []nodePeriod) {
	for index := range min(len(before), len(after)) {
		if before[index].values != nil && after[index].values != nil {
			periods = append(periods, nodePeriod{before[index], after[index]})
		}
	}
	return periods
}

func (p nodePeriod) getSeconds() float64 { return p.after.time.Sub(p.before.time).Seconds() }

// getIncrease returns 0 for a counter that a restart has lowered.
func (p nodePeriod) getIncrease(name, labelValue string) float64 {
	key := metricKey{name, labelValue}
	return max(0, p.after.values[key]-p.before.values[key])
}

// getCPUSeconds prefers the metric of 0.7.0, which machineMetricsPath has.
func (p nodePeriod) getCPUSeconds() float64 {
	if seconds := p.getIncrease(processCPUMetric, ""); seconds > 0 {
		return seconds
	}
	return p.getIncrease("process_cpu_seconds_total", "")
}

// addIncreasesByLabel adds the increase of the metric name for each label value to totals.
func (p nodePeriod) addIncreasesByLabel(totals map[string]float64, name string) {
	for key := range p.after.values {
		if key.name == name && key.labelValue != "" {
			totals[key.labelValue] += p.getIncrease(name, key.labelValue)
		}
	}
}
