package investigate

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/semconv"
)

// testTelemetry is the records of a tenant that a test adds one by one. Times are seconds relative to telemetryEnd.
type testTelemetry struct {
	*rand.Rand
	rows [model.SignalCount][]blocktest.Row
	// getDelay returns the seconds by which the records of a host lag. Nil selects 0.
	getDelay func(signal model.Signal, service, host string) float64
}

var telemetryEnd = time.Date(2027, time.January, 5, 10, 17, 40, 0, time.UTC).UnixNano()

func newTelemetry() *testTelemetry { return &testTelemetry{Rand: rand.New(rand.NewPCG(1, 2))} }

func newSeededTelemetry(seed uint64) *testTelemetry {
	return &testTelemetry{Rand: rand.New(rand.NewPCG(seed, 0))}
}

func convertSeconds(seconds float64) int64 { return telemetryEnd + int64(seconds*1e9) }

func newTestWindow(start, end float64) report.Window {
	return report.NewWindow(model.TimeRange{Start: convertSeconds(start), End: convertSeconds(end)})
}

// testInstance is one process. An empty version selects "v1".
type testInstance struct {
	service  string
	index    int
	version  string
	resource blocktest.Row
}

// testHop is the request of a trace to one instance. One that has a status other than 200 makes no call.
type testHop struct {
	testInstance
	status     int     // Zero selects 200.
	ownMillis  float64 // Zero selects 20.
	name       string
	attributes blocktest.Row
}

// generateTimes yields the arrivals of a Poisson process in [start, end).
func (d *testTelemetry) generateTimes(start, end, rate float64) iter.Seq[float64] {
	return func(yield func(float64) bool) {
		for start += d.ExpFloat64() / rate; start < end && yield(start); {
			start += d.ExpFloat64() / rate
		}
	}
}

func selectValue[Value any](condition bool, trueValue, falseValue Value) Value {
	if condition {
		return trueValue
	}
	return falseValue
}

func (d *testTelemetry) drawHop(service string, hostCount int, failureShare float64) testHop {
	return testHop{
		testInstance: testInstance{service: service, index: d.IntN(hostCount)},
		status:       selectValue(d.Float64() < failureShare, 500, 200),
	}
}

func (d *testTelemetry) addRow(signal model.Signal, instance testInstance, seconds float64, row blocktest.Row) {
	maps.Copy(row, blocktest.Row{
		"time": convertSeconds(seconds), "service": instance.service, "version": cmp.Or(instance.version, "v1"),
		"host": fmt.Sprint(instance.service, "-", instance.index),
	})
	maps.Copy(row, instance.resource)
	maps.DeleteFunc(row, func(_ string, value any) bool { return value == nil })
	d.rows[signal] = append(d.rows[signal], row)
}

// addSpan adds span as a child of parent, which can be nil, and returns it.
func (d *testTelemetry) addSpan(instance testInstance, parent, span blocktest.Row, start, end float64) blocktest.Row {
	span["span_id"], span["duration_ns"] = d.Int64(), int64((end-start)*1e9)
	span["trace_id"] = binary.BigEndian.AppendUint64(make([]byte, 8), d.Uint64())
	if parent != nil {
		span["trace_id"], span["parent_span_id"] = parent["trace_id"], parent["span_id"]
	}
	d.addRow(model.Traces, instance, end, span)
	return span
}

func newHTTPSpan(name string, kind int64, status int) blocktest.Row {
	isError := status >= 500 || status >= 400 && kind == semconv.KindClient
	return blocktest.Row{
		"name": name, "kind": kind, "attr.http.response.status_code": status, "status": selectValue(isError, 2, 0),
	}
}

// addRequest adds a trace in which each of hops calls the next, and returns its last span.
func (d *testTelemetry) addRequest(start float64, hops ...testHop) (span blocktest.Row) {
	var ownSeconds []float64
	end, status := start, 200
	for index := 0; index < len(hops) && status == 200; index++ {
		ownSeconds = append(ownSeconds, cmp.Or(hops[index].ownMillis, 20)/1000*math.Exp(0.2*d.NormFloat64()))
		end, status = end+ownSeconds[index], cmp.Or(hops[index].status, 200)
	}
	for index, hop := range hops[:len(ownSeconds)] {
		if index > 0 {
			call := newHTTPSpan("POST", semconv.KindClient, status)
			call["attr.peer.service"] = hop.service
			span = d.addSpan(hops[index-1].testInstance, span, call, start-1e-4, end+1e-4)
		}
		request := newHTTPSpan(cmp.Or(hop.name, "POST /pay"), semconv.KindServer, status)
		maps.Copy(request, hop.attributes)
		span = d.addSpan(hop.testInstance, span, request, start, end)
		start, end = start+ownSeconds[index]/2, end-ownSeconds[index]/2
	}
	return span
}

func (d *testTelemetry) addLog(instance testInstance, seconds float64, body string, isError bool) {
	d.addRow(model.Logs, instance, seconds,
		blocktest.Row{"body": body, "severity_text": selectValue(isError, "ERROR", "INFO")})
}

// addCounter adds a point every 10 s in [start, 0). getIncrease returns the increase before the point at seconds.
func (d *testTelemetry) addCounter(
	instance testInstance, start float64, labels blocktest.Row, getIncrease func(seconds float64) float64,
) {
	for total, seconds := 0.0, start+9; seconds < 0; seconds += 10 {
		total += math.Round(getIncrease(seconds))
		point := blocktest.Row{"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total}
		maps.Copy(point, labels)
		d.addRow(model.Metrics, instance, seconds, point)
	}
}

// addHealthyServices adds services that each have a request every 20 s from start.
func (d *testTelemetry) addHealthyServices(serviceCount int, start float64) {
	for index := range serviceCount {
		for seconds := start + 19; seconds < 0; seconds += 20 {
			d.addRequest(seconds, d.drawHop(fmt.Sprint("healthy-", index), 1, 0))
		}
	}
}

// newEngine returns an engine over the records that getDelay does not hold back, with the matching coverage.
func (d *testTelemetry) newEngine() *Engine {
	var blocks []*block.Block
	watermarks := map[string]map[model.Signal]int64{}
	for _, signal := range model.Signals {
		rows := slices.DeleteFunc(slices.Clone(d.rows[signal]), func(row blocktest.Row) bool {
			service, watermark := row["service"].(string), int64(math.MaxInt64)
			if d.getDelay != nil && d.getDelay(signal, service, row["host"].(string)) > 0 {
				watermark = convertSeconds(-d.getDelay(signal, service, row["host"].(string)))
			}
			if watermarks[service] == nil {
				watermarks[service] = map[model.Signal]int64{}
			}
			watermarks[service][signal] = min(watermark, cmp.Or(watermarks[service][signal], watermark))
			return row["time"].(int64) >= watermark
		})
		for chunk := range slices.Chunk(rows, 5000) {
			blocks = append(blocks, blocktest.Build(testTenant, signal, chunk...))
		}
	}
	getCoverage := func(
		_ context.Context, _ catalog.Snapshot, services []string, window model.TimeRange,
	) (entries []coverage.Coverage, _ error) {
		for _, service := range slices.Sorted(maps.Keys(watermarks)) {
			for _, signal := range slices.Sorted(maps.Keys(watermarks[service])) {
				through := min(watermarks[service][signal], window.End)
				entry := coverage.Coverage{
					Service: service, Signal: signal, Complete: through == window.End, CoveredThrough: through,
					DeliveredThrough: through,
				}
				if !entry.Complete {
					entry.Status, entry.LaggingCount = coverage.StatusLagging, 1
				}
				if len(services) == 0 || slices.Contains(services, service) {
					entries = append(entries, entry)
				}
			}
		}
		return entries, nil
	}
	queries := querytest.NewEngine(blocks)
	return NewEngine(EngineOptions{Queries: queries, Rollups: rollup.NewMemoryReader(queries),
		GetCoverage: getCoverage})
}

func getTelemetrySnapshot() catalog.Snapshot {
	return catalog.Snapshot{
		ID: "snapshot", Tenant: testTenant,
		Epoch: &catalog.Epoch{Number: 1, SealedAt: telemetryEnd + 6*second, OldestUnflushed: []int64{0}},
	}
}

func (d *testTelemetry) analyze(t *testing.T, request Request) *report.Result {
	t.Helper()
	result, err := d.newEngine().Analyze(t.Context(), getTelemetrySnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func checkInconclusive(t *testing.T, result *report.Result) {
	t.Helper()
	if result.Verdict != report.VerdictInconclusive || len(result.Gaps) == 0 {
		t.Errorf("verdict=%s gaps=%q summary=%q, expected verdict=%s and a gap",
			result.Verdict, result.Gaps, result.Summary, report.VerdictInconclusive)
	}
}
