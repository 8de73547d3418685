// Package overload tests the admission of expensive and stalled requests on real processes.
package overload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	budgetBytes  = 1 << 30
	drainTimeout = time.Minute
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// testNode is the first node of a cluster that has five minutes of a simulated fleet.
type testNode struct {
	*client.Client
	members    []*client.Client // Of each node, because any can hold the rows.
	address    string
	start, end time.Time
}

func startNode(t *testing.T) *testNode {
	// A concurrent collection would count all that is allocated during it as live. Setting GOGC disables the
	// memory limit, at which continuous collections would delay the samples until the stalled requests time out.
	environment := []string{"GOMAXPROCS=4", "GODEBUG=gcstoptheworld=1", "GOGC=200"}
	options := devcluster.Options{NodeCount: 3, Environment: environment}
	cluster, connection := devclustertest.Start(t, options, fmt.Sprintf("node: {memory_bytes: %d}", budgetBytes))
	urls, end := cluster.ListURLs(), time.Now().Add(-time.Minute)
	n := &testNode{
		address: strings.TrimPrefix(urls[0], "http://"), start: end.Add(-5 * time.Minute), end: end,
	}
	for _, memberURL := range urls {
		member := mustSucceed(client.New(client.Options{URLs: []string{memberURL}, RetryTimeout: -1}))
		t.Cleanup(member.Close)
		n.members = append(n.members, member)
	}
	n.Client = n.members[0]
	runner := mustSucceed(loadgen.NewRunner(mustSucceed(loadgen.NewFleet(loadgen.Config{Scale: 0.002})),
		loadgen.RunOptions{
			Client: client.Options{URLs: urls},
			GenerateOptions: loadgen.GenerateOptions{Times: model.TimeRange{Start: n.start.UnixNano(),
				End: end.UnixNano()}},
		}))
	if err := runner.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	return n
}

// sumMetrics returns the sum of each gauge.
func sumMetrics(ctx context.Context, member *client.Client) map[string]float64 {
	body := mustSucceed(member.Call(ctx, http.MethodGet, "/metrics", nil, nil)).Body
	parser, sums := expfmt.NewTextParser(prometheusmodel.UTF8Validation), map[string]float64{}
	for name, family := range mustSucceed(parser.TextToMetricFamilies(strings.NewReader(string(body)))) {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetGauge().GetValue()
		}
	}
	return sums
}

// measureMemory collects garbage, and returns the cluster's live heap outside the query caches, and its reservations.
func (n *testNode) measureMemory(ctx context.Context) (liveBytes, reservedBytes float64) {
	const reservations = "epochstore_admission_reserved_bytes"
	for _, member := range n.members {
		before := sumMetrics(ctx, member)
		for range 2 { // A sync.Pool survives one collection.
			mustSucceed(member.Call(ctx, http.MethodGet, "/debug/pprof/heap?gc=1", nil, nil))
		}
		after := sumMetrics(ctx, member)
		liveBytes += after["go_gc_heap_live_bytes"] - after["epochstore_query_cache_bytes"]
		reservedBytes += max(before[reservations], after[reservations])
	}
	return liveBytes, reservedBytes
}

func formatRequest(path, contentType, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: %s\r\n"+
		"Content-Length: %d\r\n\r\n%s",
		path, contentType, len(body), body)
}

func (n *testNode) formatRangeQuery(prefix, expression string) string {
	return formatRequest(prefix+"/api/v1/query_range", "application/x-www-form-urlencoded", url.Values{
		"query": {expression}, "start": {n.start.Format(time.RFC3339)}, "end": {n.end.Format(time.RFC3339)},
		"step": {"30"}, "limit": {"5000"},
	}.Encode())
}

// repeatRequest sends request until ctx ends. A stalled client sends it once, and reads no response.
func (n *testNode) repeatRequest(ctx context.Context, request string, isStalled bool) {
	for ctx.Err() == nil {
		connection := mustSucceed(net.Dial("tcp", n.address))
		// Avoids the caches.
		unique := strings.Replace(request, "UNIQUETEXT", fmt.Sprint(1_000_000_000+rand.IntN(1e8)), 1)
		stop := context.AfterFunc(ctx, func() { connection.Close() })
		_, _ = io.WriteString(connection, unique) // The node can refuse it before its end.
		if isStalled {
			<-ctx.Done()
		}
		_, _ = io.Copy(io.Discard, connection)
		stop()
		connection.Close()
	}
}

func TestReservationsCoverTheLiveHeap(t *testing.T) {
	// At this ratio, a full pool and the allowance stay within a node's uncounted share, which is 12% of its budget.
	// The allowance, 8 MiB for each node, is for connections, part indexes and the scratch space of matches.
	const maxRatio, allowanceBytes, sampleCount = 1.25, 24 << 20, 12
	n := startNode(t)
	waittest.WaitForSuccess(t, drainTimeout, func() error { // Flushed rows would raise the first baseline.
		for _, member := range n.members {
			if sizeBytes := sumMetrics(t.Context(), member)["epochstore_shard_memtable_bytes"]; sizeBytes > 1<<20 {
				return fmt.Errorf("memtable_bytes=%.0f after the flush", sizeBytes)
			}
		}
		return nil
	})
	omitLastByte := func(request string) string { return request[:len(request)-1] }
	padding := strings.Repeat(" ", 4_000_000)
	testCases := []struct {
		name, request string
		clientCount   int
		isStalled     bool
	}{
		{"query bodies", omitLastByte(formatRequest("/api/v1/query", "application/json", padding)), 150, true},
		{"uploads", omitLastByte(formatRequest("/v1/logs", "application/x-protobuf", padding)), 150, true},
		{"exports", formatRequest("/api/v1/export", "application/json", `{"signal":"logs"}`), 20, true},
		{"groups", formatRequest("/api/v1/query", "application/json",
			`{"signal":"logs","group_by":["body"],"aggregates":[{"op":"count"}],"limit":100000,`+
				`"filter":[{"field":"host","op":"!=","value":"UNIQUETEXT"}]}`), 10, false},
		{"PromQL series", n.formatRangeQuery("/prometheus", `{job=~".+"}`), 10, false},
		{"PromQL subquery", n.formatRangeQuery("/prometheus", `count(last_over_time({job=~".+"}[5m:100ms]))`), 10,
			false},
		{"LogQL labels", n.formatRangeQuery("/loki",
			`sum by (x) (count_over_time({} | label_format x="{{alignLeft 100000 __line__}}" [1m]))`), 4, false},
		{"LogQL lines", n.formatRangeQuery("/loki", `{} | line_format "{{alignLeft 100000 __line__}}"`), 4, false},
		{"regular expression", formatRequest("/api/v1/query", "application/json",
			`{"signal":"logs","filter":[{"field":"body","op":"regex","value":".{0,1000}.{0,1000}.{0,1000}[~^]{3}"}]}`),
			40, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			idleBytes, _ := n.measureMemory(t.Context())
			ctx, disconnect := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			for range testCase.clientCount {
				clients.Go(func() { n.repeatRequest(ctx, testCase.request, testCase.isStalled) })
			}
			liveSamples, reservedSamples := make([]float64, sampleCount), make([]float64, sampleCount)
			for index := range sampleCount {
				time.Sleep(100 * time.Millisecond)
				liveSamples[index], reservedSamples[index] = n.measureMemory(ctx)
			}
			// A sample misses reservations between scrapes.
			slices.Sort(liveSamples)
			medianLiveBytes, peakReservedBytes := liveSamples[sampleCount/2]-idleBytes, slices.Max(reservedSamples)
			if _, err := n.Investigate(ctx, client.InvestigationRequest{}); err != nil {
				t.Errorf("an investigation beside the requests failed: %v", err)
			}
			disconnect()
			clients.Wait()
			t.Logf("median_live_mib=%.0f peak_reserved_mib=%.0f", medianLiveBytes/(1<<20), peakReservedBytes/(1<<20))
			if peakReservedBytes < 1<<20 || medianLiveBytes > maxRatio*peakReservedBytes+allowanceBytes {
				t.Error("the live heap exceeds the reservations")
			}
			waittest.WaitForSuccess(t, drainTimeout, func() error {
				if _, reservedBytes := n.measureMemory(t.Context()); reservedBytes != 0 {
					return fmt.Errorf("reserved_bytes=%.0f after every client has disconnected", reservedBytes)
				}
				return nil
			})
		})
	}
}
