package investigate

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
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
)

// This file simulates a small fleet that shares no code, names or instrumentation with package loadgen.

const testTenant = "tenant"

// instrumentation is how the fleet records its calls.
type instrumentation string

const (
	peerNames      instrumentation = "client spans with peer.service"
	peerAddresses  instrumentation = "client spans with server.address"
	anonymousCalls instrumentation = "client spans without a peer"
	serverSpans    instrumentation = "server spans only"
	kindlessSpans  instrumentation = "spans without a kind"
)

var (
	instrumentations = []instrumentation{peerNames, peerAddresses, anonymousCalls, serverSpans, kindlessSpans}
	testServices     = []string{"cart", "inventory", "storefront", "tax"}
	testCallees      = map[string][]string{
		"storefront": {"cart", "tax"}, "cart": {"inventory"}, "inventory": {"redis"}, "tax": {"rates-api"},
	}
)

// testRequest is one request to one service or dependency. A fault changes its last fields.
type testRequest struct {
	service, host, zone, version, country string
	isAfterOnset                          bool

	addedMillis        float64
	isError, isRefused bool
	logLine            string
}

// testFleet describes the telemetry of one test.
type testFleet struct {
	seed            uint64
	instrumentation instrumentation
	signals         []model.Signal // Nil selects all.
	window          time.Duration
	callees         map[string][]string // Nil selects testCallees.
	// getVersion returns the version of a host at a time relative to the onset. Nil selects "v1".
	getVersion func(service string, hostIndex int, sinceOnset time.Duration) string
	applyFault func(request *testRequest, random *rand.Rand)
	// getGauges overrides the gauges of a host. It returns nil for a process that has stopped.
	getGauges func(service string, hostIndex int, sinceOnset time.Duration,
		gauges map[string]float64) map[string]float64
	surgeFactor float64
	surgeLead   time.Duration // The time by which the surge precedes the onset.
	// lagging holds back the last 40 s of a signal of the named services.
	lagging map[model.Signal][]string
	// baselineGap is the time between the windows. The faults of getVersion and applyFault start at its end.
	baselineGap time.Duration
	// hostMillis is the time that a host always adds.
	hostMillis map[string]float64
	// retryCount is the number of times that a failed call is repeated.
	retryCount int
	// hasOneCallName gives all anonymous calls the same span name.
	hasOneCallName bool
	// applyJob changes requests like applyFault, but also before the onset.
	applyJob func(request *testRequest, sinceOnset time.Duration)
	// zoneCount is the number of zones over which the hosts of a service are spread. Zero selects 2.
	zoneCount int
	// sealDelayNanos is the time from the last record to the snapshot. Zero selects a minute.
	sealDelayNanos int64

	random *rand.Rand
	rows   [model.SignalCount][]blocktest.Row
	counts map[[2]string]*[3]float64 // Requests, errors and seconds of the running process, by host and version.
}

const (
	hostsPerService   = 4
	requestsPerSecond = 5
	lagNanos          = 40 * second
)

// testStart is not a multiple of any bucket.
var testStart = time.Date(2027, time.January, 5, 10, 0, 7, 0, time.UTC).UnixNano()

func (f *testFleet) getOnset() int64 { return testStart + int64(f.window+f.baselineGap) }

func (f *testFleet) getEnd() int64 { return f.getOnset() + int64(f.window) }

func (f *testFleet) newRequest(service string) Request {
	return Request{Service: service, Baseline: report.NewWindow(model.TimeRange{
		Start: testStart, End: testStart + int64(f.window),
	}), Current: report.NewWindow(model.TimeRange{Start: f.getOnset(), End: f.getEnd()})}
}

func (f *testFleet) describeHost(service string, hostIndex int, timeNanos int64) testRequest {
	request := testRequest{
		service: service, host: fmt.Sprint(service, "-", hostIndex),
		zone: fmt.Sprint("zone-", hostIndex%cmp.Or(f.zoneCount, 2)), version: "v1",
		isAfterOnset: timeNanos >= f.getOnset(),
	}
	if f.getVersion != nil {
		request.version = f.getVersion(service, hostIndex, time.Duration(timeNanos-f.getOnset()))
	}
	return request
}

func (f *testFleet) addRow(signal model.Signal, request testRequest, timeNanos int64, row blocktest.Row) {
	if slices.Contains(f.lagging[signal], request.service) && timeNanos >= f.getEnd()-lagNanos {
		return
	}
	maps.Copy(row, blocktest.Row{
		"time": timeNanos, "service": request.service, "version": request.version, "host": request.host,
		"resource.cloud.availability_zone": request.zone,
	})
	f.rows[signal] = append(f.rows[signal], row)
}

func (f *testFleet) drawNanos(medianMillis float64) int64 {
	return int64(1e6 * medianMillis * math.Exp(0.3*f.random.NormFloat64()))
}

func (f *testFleet) addSpan(
	request testRequest, trace []byte, id, parentID, startNanos, endNanos int64, isError bool, row blocktest.Row,
) {
	maps.Copy(row, blocktest.Row{
		"trace_id": trace, "span_id": id, "parent_span_id": parentID, "duration_ns": endNanos - startNanos,
	})
	if isError {
		row["status"] = 2
	}
	if f.instrumentation == kindlessSpans {
		delete(row, "kind")
	}
	f.addRow(model.Traces, request, endNanos, row)
}

// handleRequest returns the end of the request and whether it failed.
func (f *testFleet) handleRequest(service, country string, trace []byte, parentID, startNanos int64) (int64, bool) {
	request := f.describeHost(service, f.random.IntN(hostsPerService), startNanos)
	request.country, request.isError = country, f.random.Float64() < 0.002
	if request.isAfterOnset && f.applyFault != nil {
		f.applyFault(&request, f.random)
	}
	if f.applyJob != nil {
		f.applyJob(&request, time.Duration(startNanos-f.getOnset()))
	}
	if request.isRefused {
		return startNanos + f.drawNanos(1), true
	}
	id, nowNanos, isError := f.random.Int64(),
		startNanos+f.drawNanos(8)+f.drawNanos(request.addedMillis+f.hostMillis[request.host]), request.isError
	if !slices.Contains(testServices, service) {
		return nowNanos, isError
	}
	for _, callee := range f.callees[service] {
		callID, row := f.random.Int64(), blocktest.Row{"name": "HTTP POST", "kind": 3}
		switch isInstrumented := slices.Contains(testServices, callee); {
		case !isInstrumented || f.instrumentation == peerNames:
			row["attr.peer.service"] = callee
		case f.instrumentation == peerAddresses:
			row["attr.server.address"] = callee + ".prod.svc.cluster.local"
		case f.instrumentation == anonymousCalls && f.hasOneCallName:
		case f.instrumentation == anonymousCalls:
			row["name"] = "call " + callee
		default:
			callID = id
		}
		endNanos, isCallError := f.handleRequest(callee, country, trace, callID, nowNanos+f.drawNanos(0.3))
		for retry := 0; isCallError && retry < f.retryCount; retry++ {
			endNanos, isCallError = f.handleRequest(callee, country, trace, callID, endNanos)
		}
		if callID != id {
			f.addSpan(request, trace, callID, id, nowNanos, endNanos, isCallError, row)
		}
		nowNanos, isError = endNanos, isError || isCallError
		if isCallError {
			f.addRow(model.Logs, request, nowNanos,
				blocktest.Row{"severity_text": "ERROR", "body": "call to " + callee + " failed"})
		}
	}
	statusCode := 200
	if isError {
		statusCode = 500
	}
	f.addSpan(request, trace, id, parentID, startNanos, nowNanos, isError,
		blocktest.Row{
			"name": fmt.Sprint("GET /items/", f.random.IntN(1e6)), "kind": 2, "attr.country": country,
			"attr.rc": statusCode,
		})
	f.addRow(model.Logs, request, nowNanos, blocktest.Row{
		"severity_text": "INFO", "body": fmt.Sprintf("served in %d ms by %s", (nowNanos-startNanos)/1e6,
			request.version),
	})
	if request.logLine != "" {
		f.addRow(model.Logs, request, nowNanos, blocktest.Row{"severity_text": "ERROR", "body": request.logLine})
	}
	counts := f.getCounts(request)
	counts[0], counts[1], counts[2] = counts[0]+1, counts[1]+float64(statusCode/500),
		counts[2]+float64(nowNanos-startNanos)/1e9
	return nowNanos, isError
}

func (f *testFleet) getCounts(request testRequest) *[3]float64 {
	key := [2]string{request.host, request.version}
	if f.counts[key] == nil {
		f.counts[key] = &[3]float64{}
	}
	return f.counts[key]
}

func (f *testFleet) addPoints(service string, hostIndex int, timeNanos int64) {
	process := f.describeHost(service, hostIndex, timeNanos)
	gauges := map[string]float64{
		"cpu_percent": 30 + 3*f.random.NormFloat64(), "heap_bytes": 5e8 + 1e7*f.random.NormFloat64(),
		"memory_utilization": 0.4 + 0.01*f.random.NormFloat64(),
		"approval_ratio":     0.95 + 0.01*f.random.NormFloat64(),
		"uptime_seconds":     30 + float64(timeNanos-testStart)/1e9,
	}
	if f.getGauges != nil {
		gauges = f.getGauges(service, hostIndex, time.Duration(timeNanos-f.getOnset()), gauges)
		if gauges == nil {
			return
		}
	}
	for name, value := range gauges {
		f.addRow(model.Metrics, process, timeNanos, blocktest.Row{"name": name, "value": value})
	}
	counts := f.getCounts(process)
	for code, count := range map[int]float64{200: counts[0] - counts[1], 500: counts[1]} {
		f.addRow(model.Metrics, process, timeNanos, blocktest.Row{
			"name": "handled", "kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "attr.code": code,
			"value": count,
		})
	}
	f.addRow(model.Metrics, process, timeNanos, blocktest.Row{
		"name": "handling_time", "unit": "s", "kind": block.Histogram, "temporality": block.Cumulative,
		"count": int(counts[0]), "sum": counts[2],
	})
}

// generateRows fills f.rows.
func (f *testFleet) generateRows() {
	if f.callees == nil {
		f.callees = testCallees
	}
	f.random, f.counts, f.rows = rand.New(rand.NewPCG(f.seed, 0)), map[[2]string]*[3]float64{},
		[model.SignalCount][]blocktest.Row{}
	for timeNanos := testStart; timeNanos < f.getEnd(); timeNanos += second {
		requestCount := requestsPerSecond
		if timeNanos >= f.getOnset()-int64(f.surgeLead) && f.surgeFactor > 0 {
			requestCount = int(f.surgeFactor * requestsPerSecond)
		}
		for range requestCount {
			trace := binary.BigEndian.AppendUint64(make([]byte, 8), f.random.Uint64())
			f.handleRequest("storefront", []string{"IN", "DE", "US", "BR", "JP"}[f.random.IntN(5)], trace, 0,
				timeNanos+f.random.Int64N(second))
		}
		for index := 0; (timeNanos-testStart)%(5*second) == 0 && index < hostsPerService*len(testServices); index++ {
			f.addPoints(testServices[index/hostsPerService], index%hostsPerService, timeNanos+second-1)
		}
	}
	for _, signal := range model.Signals {
		if f.signals != nil && !slices.Contains(f.signals, signal) {
			f.rows[signal] = nil
		}
	}
}

func (f *testFleet) getCoverage(
	_ context.Context, _ catalog.Snapshot, services []string, window model.TimeRange,
) (entries []coverage.Coverage, _ error) {
	for _, service := range testServices {
		for _, signal := range model.Signals {
			entry := coverage.Coverage{Service: service, Signal: signal, Complete: true, CoveredThrough: window.End}
			if watermark := f.getEnd() - lagNanos; slices.Contains(f.lagging[signal], service) &&
				watermark < window.End {
				entry.Complete, entry.CoveredThrough, entry.Lagging = false, watermark,
					[]coverage.SourceProgress{{Source: service + "-0", Watermark: watermark}}
				entry.Status, entry.DeliveredThrough = coverage.StatusLagging, watermark
			}
			if len(f.rows[signal]) > 0 && (len(services) == 0 || slices.Contains(services, service)) {
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

// newEngine returns an engine over the generated rows, in blocks of blockRowCount.
func (f *testFleet) newEngine(blockRowCount int) *Engine {
	var blocks []*block.Block
	for _, signal := range model.Signals {
		for rows := range slices.Chunk(f.rows[signal], blockRowCount) {
			blocks = append(blocks, blocktest.Build(testTenant, signal, rows...))
		}
	}
	queries := querytest.NewEngine(blocks)
	return NewEngine(EngineOptions{
		Queries: queries, Rollups: rollup.NewMemoryReader(queries), GetCoverage: f.getCoverage,
	})
}

func (f *testFleet) getSnapshot() catalog.Snapshot {
	return catalog.Snapshot{
		ID: "snapshot", Tenant: testTenant, Epoch: &catalog.Epoch{
			Number: 1, SealedAt: f.getEnd() + cmp.Or(f.sealDelayNanos, minute), OldestUnflushed: []int64{0},
		},
	}
}

// analyze generates the telemetry and investigates it.
func (f *testFleet) analyze(t *testing.T, request Request) *report.Result {
	t.Helper()
	f.generateRows()
	result, err := f.newEngine(math.MaxInt32).Analyze(t.Context(), f.getSnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	if result.Verdict == report.VerdictInconclusive && len(result.Gaps) == 0 {
		t.Errorf("verdict=%s with summary=%q has no gaps", result.Verdict, result.Summary)
	}
	return result
}
