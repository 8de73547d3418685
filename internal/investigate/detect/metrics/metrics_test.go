package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const cellCount, onsetCell, cellSeconds = 120, 78, 10

func newTimeline(isOpen bool) *changepoint.Timeline {
	timeline := &changepoint.Timeline{CurrentStart: cellCount / 2, IsOpen: isOpen}
	for cell := range int64(cellCount) {
		start := cell * cellSeconds * 1e9
		timeline.Cells = append(timeline.Cells, model.TimeRange{Start: start, End: start + cellSeconds*1e9})
	}
	return timeline
}

// levels returns the value of a gauge, the rate of a counter or the mean of a distribution. NaN is no point.
type levels func(cell int) float64

func newPulse(before, during float64, cellCount int) levels {
	return func(cell int) float64 {
		if cell >= onsetCell && cell < onsetCell+cellCount {
			return during
		}
		return before
	}
}

func newStep(before, after float64) levels { return newPulse(before, after, cellCount) }

func newConstant(level float64) levels { return newStep(level, level) }

func addNoise(getLevel levels) levels {
	random := rand.New(rand.NewPCG(1, 2))
	return func(cell int) float64 { return getLevel(cell) * (0.97 + 0.06*random.Float64()) }
}

// newMetric returns streams with a point every 30 seconds. text is the name, and then labels as key=value.
func newMetric(instrument semconv.Instrument, text string, streams ...levels) summary.Metric {
	const cellsPerPoint, seconds, observationCount = 3, 3 * cellSeconds, 300
	fields := strings.Fields(text)
	metric := summary.Metric{Instrument: instrument, Name: fields[0], Cells: make([]summary.MetricCell, cellCount)}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		metric.Labels = append(metric.Labels, summary.Label{Key: key, Value: value})
	}
	for _, getLevel := range streams {
		for cell := cellsPerPoint - 1; cell < cellCount; cell += cellsPerPoint {
			switch level := getLevel(cell); {
			case math.IsNaN(level):
			case instrument == semconv.Gauge:
				metric.Cells[cell].AddValue(level)
			case instrument == semconv.Counter:
				metric.Cells[cell].AddIncrease(instrument, level*seconds, 0, 1000*seconds)
			default:
				metric.Unit = "s"
				metric.Cells[cell].AddIncrease(instrument, level*observationCount, observationCount, 1000*seconds)
			}
		}
	}
	return metric
}

func newGauge(text string, streams ...levels) summary.Metric {
	return newMetric(semconv.Gauge, text, streams...)
}

func newCounter(text string, rates levels) summary.Metric {
	return newMetric(semconv.Counter, text, addNoise(rates))
}

func newHistogram(text string, means levels) summary.Metric {
	return newMetric(semconv.Distribution, text, addNoise(means))
}

func formatSymptoms(symptoms []detect.Symptom) string {
	var texts []string
	for _, symptom := range symptoms {
		text := fmt.Sprintf("%s %.2g %.2g %s", symptom.Kind, symptom.Baseline, symptom.Current, symptom.Peer)
		texts = append(texts, strings.TrimSpace(text))
	}
	return strings.Join(texts, "; ")
}

type testCase struct {
	name, expected string
	series         []summary.Metric
}

func newCase(name, expected string, series ...summary.Metric) testCase {
	return testCase{name, expected, series}
}

func TestFindSymptoms(t *testing.T) {
	up := newConstant(1)
	for _, testCase := range []testCase{
		newCase("slower classic histogram", "latency 0.04 0.2",
			newCounter("http_request_duration_seconds_count", newConstant(50)),
			newCounter("http_request_duration_seconds_sum", newStep(2, 10))),
		newCase("more requests at the same latency", "traffic 50 2.5e+02",
			newCounter("http_request_duration_seconds_count", newStep(50, 250)),
			newCounter("http_request_duration_seconds_sum", newStep(2, 10))),
		newCase("slow callee", "latency 0.01 0.3 cards",
			newHistogram("http.client.request.duration server.address=cards", newStep(0.01, 0.3))),
		newCase("one slow point", "", newHistogram("http.server.request.duration", newPulse(0.01, 0.5, 3))),
		newCase("one millisecond slower", "", newHistogram("http.server.request.duration", newStep(0.0002, 0.0012))),
		newCase("first 500 series", "failures 0 0.3",
			newCounter("http_requests_total code=200", newStep(50, 35)),
			newCounter("http_requests_total code=500", newStep(math.NaN(), 15))),
		newCase("429 responses", "rejections 0.02 0.5",
			newCounter("http_requests_total code=200", newStep(49, 25)),
			newCounter("http_requests_total code=429", newStep(1, 25))),
		newCase("first failure counter", "failures 0 2",
			newGauge("up", up), newCounter("jobs_failed_total", newStep(math.NaN(), 2))),
		newCase("negligible failure counter", "",
			newCounter("requests_total", newConstant(5000)), newCounter("errors_total", newStep(0, 2))),
		newCase("lost throughput", "throughput 50 1", newCounter("requests_total", newStep(50, 1))),
		newCase("target down", "unavailable 1 0", newGauge("up", newStep(1, 0))),
		newCase("one missed scrape", "", newGauge("up", newPulse(1, 0, 3))),
		newCase("one of four targets restarts", "", newGauge("up", up, up, up, newPulse(1, 0, 12))),
		newCase("one of four targets stays down", "unavailable 1 0.75", newGauge("up", up, up, up, newStep(1, 0))),
		newCase("scale-down", "",
			newGauge("k8s.deployment.available", newStep(6, 2)), newGauge("k8s.deployment.desired", newStep(6, 2))),
		newCase("unready replicas", "unavailable 6 2",
			newGauge("k8s.deployment.available", newStep(6, 2)), newGauge("k8s.deployment.desired", newConstant(6))),
		newCase("restart", "restarts 0 0.0024",
			newMetric(semconv.Counter, "kube_pod_container_status_restarts_total", newPulse(0, 1.0/30, 3))),
		newCase("consumer lag", "lag 10 9e+02", newGauge("kafka_consumergroup_lag", addNoise(newStep(10, 900)))),
		newCase("CPU far from its limit", "", newGauge("k8s.pod.cpu_limit_utilization", newStep(0.003, 0.3))),
		newCase("CPU that was always busy", "", newGauge("process.cpu.utilization", addNoise(newConstant(0.95)))),
		newCase("one disk fills", "saturation 50 2",
			newGauge("node_filesystem_avail_bytes mountpoint=/", newConstant(60), newStep(50, 2)),
			newGauge("node_filesystem_size_bytes mountpoint=/", newConstant(100))),
		newCase("file system without a limit metric", "saturation 50 97",
			newGauge("system.filesystem.usage state=used", newStep(50, 97)),
			newGauge("system.filesystem.usage state=free", newStep(50, 3))),
		newCase("unknown metric", "", newGauge("cart_items", newStep(1, 1000))),
	} {
		t.Run(testCase.name, func(t *testing.T) {
			for _, isOpen := range []bool{false, true} {
				if actual := formatSymptoms(FindSymptoms(newTimeline(isOpen), "web",
					testCase.series)); actual != testCase.expected {
					t.Errorf("is_open=%t: symptoms=%q, expected %q", isOpen, actual, testCase.expected)
				}
			}
		})
	}
}

func TestFindMechanisms(t *testing.T) {
	degradation := &detect.Symptom{Shift: changepoint.Shift{
		Cells:         changepoint.Interval{First: onsetCell, End: cellCount},
		BaselineCells: changepoint.Interval{End: cellCount / 2},
	}}
	cpu := newCounter("process_cpu_seconds_total", newStep(0.2, 0.9))
	for _, testCase := range []testCase{
		newCase("CPU follows the degradation", "saturation 0.2 0.9", cpu),
		newCase("CPU follows the traffic", "", cpu, newCounter("requests_total", newStep(10, 40))),
		newCase("CPU far from its limit", "", cpu, newGauge("k8s.container.cpu_limit", newConstant(8))),
		newCase("pool at its limit", "saturation 2 20",
			newGauge("db.client.connection.count state=used", newStep(2, 20)),
			newGauge("db.client.connection.max", newConstant(20))),
		newCase("slow requests hold more connections", "",
			newGauge("db.client.connection.count state=used", addNoise(newStep(2, 20)))),
	} {
		t.Run(testCase.name, func(t *testing.T) {
			mechanisms := slices.DeleteFunc(FindMechanisms(newTimeline(false), "web", testCase.series, degradation),
				func(symptom detect.Symptom) bool { return symptom.Kind == detect.Usage })
			if actual := formatSymptoms(mechanisms); actual != testCase.expected {
				t.Errorf("mechanisms=%q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func BenchmarkFindSymptomsOfHealthyService(b *testing.B) {
	var series []summary.Metric
	for text := range strings.SplitSeq(`http.server.request.duration code=200, http.server.request.duration code=404,
		http.server.request.duration code=500, http.client.request.duration server.address=a,
		http.client.request.duration server.address=b, db.client.operation.duration server.address=c`, ",") {
		series = append(series, newHistogram(text, newConstant(0.02)))
	}
	for text := range strings.SplitSeq(`requests_total, errors_total, rpc.client.errors peer.service=a,
		rpc.client.errors peer.service=b, jobs_failed_total, process_cpu_seconds_total, pool_timeouts_total`, ",") {
		series = append(series, newCounter(text, newConstant(1)))
	}
	for name := range strings.FieldsSeq(`process.cpu.utilization process.memory.usage process_open_fds consumer_lag
		db.client.connection.count db.client.connection.pending_requests executor.queue.size go_goroutines`) {
		series = append(series, newGauge(name, addNoise(newConstant(0.3))))
	}
	for name := range strings.FieldsSeq("process.memory.limit db.client.connection.max up") {
		series = append(series, newGauge(name, newConstant(1)))
	}
	timeline := newTimeline(true)
	b.ReportAllocs()
	for b.Loop() {
		FindSymptoms(timeline, "web", series)
	}
}
