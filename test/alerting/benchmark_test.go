package alerting_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

var instanceCount = flag.Int("instances", 15, "mean number of instances of each service in BenchmarkRules")

const serviceCount, scrapeInterval = 400, 15 * time.Second

// serviceRules is the 10 rules of one service.
const serviceRules = `
- name: JOB
  rules:
  - {record: "job_code:requests:rate5m", expr: 'sum by (job, code) (rate(requests_total{job="JOB"}[5m]))'}
  - {record: "job_code:requests:rate30m", expr: 'sum by (job, code) (rate(requests_total{job="JOB"}[30m]))'}
  - record: job:errors:ratio5m
    expr: sum by (job) (job_code:requests:rate5m{job="JOB", code=~"5.."}) / sum by (job) (job_code:requests:rate5m{job="JOB"})
  - record: job:latency:p99
    expr: histogram_quantile(0.99, sum by (job, le) (rate(latency_seconds_bucket{job="JOB"}[5m])))
  - {record: "instance:cpu:rate5m", expr: 'rate(cpu_seconds_total{job="JOB"}[5m])'}
  - {alert: Errors, expr: 'job:errors:ratio5m{job="JOB"} > 0.01', annotations: {summary: "{{ $labels.job }}: {{ $value }}"}}
  - {alert: Slow, expr: 'avg_over_time(job:latency:p99{job="JOB"}[10m]) > 100', for: 5m}
  - {alert: Down, expr: 'up{job="JOB"} == 0', for: 5m}
  - {alert: Missing, expr: 'absent(up{job="JOB"})', for: 5m}
  - {alert: Leak, expr: 'predict_linear(memory_bytes{job="JOB"}[30m], 3600) > 1e12', for: 15m}`

// scrapeService returns the 18 series of each instance. A tenth of the services have half of the instances.
func scrapeService(index int, firstTime time.Time, scrapeCount int) (series []prompb.TimeSeries) {
	count := *instanceCount * 5 / 9
	if index%10 == 0 {
		count = *instanceCount * 5
	}
	for instance := range count {
		addSeries := func(name, label string, values ...string) {
			for position, value := range values {
				builder := labels.NewBuilder(labels.FromStrings("__name__", name, "job", fmt.Sprint("service-", index),
					"instance", fmt.Sprintf("host-%d-%d", index, instance)))
				current := prompb.TimeSeries{Labels: prompb.FromLabels(builder.Set(label, value).Labels(), nil)}
				for scrape := range scrapeCount {
					timeMillis := firstTime.Add(time.Duration(scrape) * scrapeInterval).UnixMilli()
					total := int64(position+1) * (timeMillis/100 + timeMillis%int64(97+instance%50))
					current.Samples = append(current.Samples, prompb.Sample{Timestamp: timeMillis, Value: float64(total)})
				}
				series = append(series, current)
			}
		}
		addSeries("requests_total", "code", "200", "400", "404", "500", "503")
		addSeries("latency_seconds_bucket", "le", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1.0", "2.5", "5.0", "+Inf")
		for _, name := range []string{"cpu_seconds_total", "memory_bytes", "up"} {
			addSeries(name, "unset", "")
		}
	}
	return series
}

// sumMetric returns the sum over all nodes of the series whose text starts with prefix.
func sumMetric(t testing.TB, cluster *devcluster.Cluster, prefix string) (total float64) {
	for _, node := range cluster.Nodes {
		connection, err := client.New(client.Options{URLs: []string{node.URL}})
		requireSuccess(t, err)
		response, err := connection.Call(t.Context(), http.MethodGet, "/metrics", nil, nil)
		connection.Close()
		requireSuccess(t, err)
		for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`.* (\S+)$`).FindAllSubmatch(response.Body, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			requireSuccess(t, err)
			total += value
		}
	}
	return total
}

// BenchmarkRules reports the cores that 4,000 rules a minute add to 5 nodes. An iteration is a minute.
func BenchmarkRules(b *testing.B) {
	cluster, store := devclustertest.Start(b, devcluster.Options{}, fastObjectStore+"node: {memory_bytes: 2GiB}")
	scrapeFleet := func(firstTime time.Time, scrapeCount int) {
		requireSuccess(b, admission.ForEach(b.Context(), serviceCount, 8, func(_ context.Context, index int) error {
			writeSeries(b, cluster.Nodes[index%len(cluster.Nodes)].URL+"/prometheus/api/v1/write", nil,
				scrapeService(index, firstTime, scrapeCount))
			return nil
		}))
	}
	const historyCount = 120
	scrapeTime := time.Now()
	scrapeFleet(scrapeTime.Add(-historyCount*scrapeInterval), historyCount)
	measureMinute := func() (cores, evaluationCount float64) {
		startTime, cpuSeconds := time.Now(), sumMetric(b, cluster, "process_cpu_seconds_total")
		const evaluations = `epochstore_rule_evaluations_total{outcome="complete"}`
		evaluationCount = sumMetric(b, cluster, evaluations)
		for range time.Minute / scrapeInterval {
			scrapeFleet(scrapeTime, 1)
			scrapeTime = scrapeTime.Add(scrapeInterval)
			time.Sleep(time.Until(scrapeTime))
		}
		cpuSeconds = sumMetric(b, cluster, "process_cpu_seconds_total") - cpuSeconds
		elapsedTime, evaluationCount := time.Since(startTime), sumMetric(b, cluster, evaluations)-evaluationCount
		b.Logf("cpu_seconds=%.1f and evaluation_count=%.0f in %s", cpuSeconds, evaluationCount, elapsedTime)
		return cpuSeconds / elapsedTime.Seconds(), evaluationCount / elapsedTime.Minutes()
	}
	var baseCores, totalCores, totalCount float64
	for range 3 { // The history is merged in the first two.
		baseCores, _ = measureMinute()
	}
	var content strings.Builder
	for index := range serviceCount {
		content.WriteString(strings.ReplaceAll(serviceRules, "JOB", fmt.Sprint("service-", index)))
	}
	putRules(b, store, "groups:"+content.String())
	for range 2 { // Evaluations follow coverage.
		measureMinute()
	}
	for b.Loop() {
		cores, count := measureMinute()
		totalCores, totalCount = totalCores+cores, totalCount+count
	}
	b.ReportMetric(totalCores/float64(b.N)-baseCores, "cores")
	b.ReportMetric(totalCount/float64(b.N), "rules/min")
}
