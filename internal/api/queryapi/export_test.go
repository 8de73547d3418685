package queryapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// exportServer serves blocks under a snapshot that can end, and counts the holds on its layout.
type exportServer struct {
	*api.Router
	*scantest.Store
	hasEnded  atomic.Bool
	holdCount atomic.Int64
}

func (s *exportServer) HoldLayout(layout catalog.Layout) func() {
	if layout.Tenant == "" { // That of a plan of scantest.
		return func() {}
	}
	s.holdCount.Add(1)
	return func() { s.holdCount.Add(-1) }
}

func newExportServer(controller *admission.Controller, blocks ...*block.Block) *exportServer {
	s := &exportServer{Store: scantest.NewStore(blocks)}
	s.Router = api.NewRouter(api.Options{
		Admission: controller,
		ResolveSnapshot: func(_ context.Context, tenant, id string) (catalog.Snapshot, error) {
			if s.hasEnded.Load() {
				return catalog.Snapshot{}, model.Errorf(model.CodeGone, "released")
			}
			return catalog.Snapshot{ID: id, Tenant: tenant, Epoch: scantest.Epoch}, nil
		},
	})
	Register(s.Router, getTestCoverage, query.NewEngine(query.Options{
		Transport: s.Store, Catalog: s, Logs: s.Store, Parts: s.Store, RetryTimeout: time.Nanosecond,
	}))
	return s
}

func buildLogs(rowCount, bodyBytes int) *block.Block {
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		rows[index] = blocktest.Row{"time": 1 + index, "service": "a", "body": strings.Repeat("x", bodyBytes)}
	}
	return blocktest.Build("default", model.Logs, rows...)
}

// hookedWriter calls onWrite before each write.
type hookedWriter struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w hookedWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseRecorder.Write(data)
}

// exportLogs reports whether the response was aborted.
func (s *exportServer) exportLogs(t *testing.T, target string, onWrite func()) (isAborted bool) {
	defer func() { isAborted = recover() != nil }()
	s.ServeHTTP(hookedWriter{httptest.NewRecorder(), onWrite},
		httptest.NewRequestWithContext(t.Context(), http.MethodPost, target, strings.NewReader(`{"signal":"logs"}`)))
	return false
}

func TestExportEndsWithItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExportServer(nil, buildLogs(manyRowCount, 1))
		if !s.exportLogs(t, "/api/v1/export?snapshot=pinned", func() {
			s.hasEnded.Store(true)
			time.Sleep(2 * time.Second)
		}) {
			t.Error("the export is complete after the release of its snapshot")
		}
		time.Sleep(time.Hour) // Ends idle goroutines.
	})
}

func TestExportWithoutASnapshotHoldsItsEpoch(t *testing.T) {
	s := newExportServer(nil, buildLogs(1, 1))
	for target, expected := range map[string]int64{"/api/v1/export": 1, "/api/v1/export?snapshot=pinned": 0} {
		actual := int64(-1)
		s.exportLogs(t, target, func() { actual = s.holdCount.Load() })
		if actual != expected || s.holdCount.Load() != 0 {
			t.Errorf("%s: hold_count=%d during the export and %d after it, expected %d and 0",
				target, actual, s.holdCount.Load(), expected)
		}
	}
}

func TestTruncatedExportIsAnErrorOverHTTP10(t *testing.T) {
	const rowCount, body = 30_000, `{"signal":"logs"}`
	s := newExportServer(nil, buildLogs(rowCount, 1000))
	for _, isInterrupted := range []bool{false, true} {
		listener, server := porttest.Listen(t), api.NewServer(s.Router, nil, slog.Default())
		go func() { _ = server.Serve(api.NewConnectionLimiter(1 << 20).WrapListener(listener)) }()
		defer server.Close()
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		fmt.Fprintf(connection, "POST /api/v1/export HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatal(err)
		}
		if isInterrupted {
			server.Close()
		}
		content, err := io.ReadAll(response.Body)
		response.Body.Close()
		if count := strings.Count(string(content), "\n"); (err == nil) != (count == rowCount) ||
			(!isInterrupted && err != nil) {
			t.Errorf("is_interrupted=%t: row_count=%d of %d with error=%v", isInterrupted, count, rowCount, err)
		}
	}
}

func TestExportOverHTTP10WithTLSStatesItsLength(t *testing.T) {
	s := newExportServer(nil, buildLogs(30_000, 100))
	for _, format := range []string{"jsonl", "csv", "parquet"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost,
			"https://localhost/api/v1/export?format="+format, strings.NewReader(`{"signal":"logs"}`))
		request.Proto, request.ProtoMinor = "HTTP/1.0", 0
		response := httptest.NewRecorder()
		s.ServeHTTP(response, request)
		if length := response.Header().Get("Content-Length"); response.Code != http.StatusOK ||
			length != fmt.Sprint(response.Body.Len()) {
			t.Errorf("format=%s: status=%d, content_length=%q, size_bytes=%d",
				format, response.Code, length, response.Body.Len())
		}
	}
}

func TestCSVHasNoFormula(t *testing.T) {
	var rows []blocktest.Row
	for index, body := range []string{"=1+1", "@SUM(A1)", "-2+cmd", "-2.5", "-", "a=b"} {
		rows = append(rows, blocktest.Row{"time": index, "service": "a", "body": body})
	}
	s := newExportServer(nil, blocktest.Build("default", model.Logs, rows...))
	response := postRequest(t, s.Router, "/api/v1/export?format=csv", `{"signal":"logs","fields":["body"]}`, 200)
	var actual []string
	for _, line := range strings.Fields(response.Body.String())[1:] {
		actual = append(actual, strings.Split(line, ",")[1])
	}
	if expected := []string{"'=1+1", "'@SUM(A1)", "'-2+cmd", "-2.5", "-", "a=b"}; !slices.Equal(actual, expected) {
		t.Errorf("cells=%q, expected %q", actual, expected)
	}
}

func TestOTLPExportReservesItsRecords(t *testing.T) {
	rows := make([]blocktest.Row, 1000)
	for index := range rows { // The resource is stored once, and exported with each record.
		rows[index] = blocktest.Row{"time": 1 + 100*index, "resource.note": strings.Repeat("x", 40<<10), "body": "x"}
	}
	s := newExportServer(admission.NewController(admission.Options{MemoryBytes: 40 << 20}),
		blocktest.Build("default", model.Logs, rows...))
	postRequest(t, s.Router, "/api/v1/export?format=otlp", `{"signal":"logs"}`, http.StatusBadRequest)
	postRequest(t, s.Router, "/api/v1/export?format=otlp",
		`{"signal":"logs","end":"1970-01-01T00:00:00.000001Z"}`, http.StatusOK)
}

// exportAsOTLP ingests payload, and returns its export.
func exportAsOTLP(t *testing.T, signal model.Signal, format otlp.Format, payload []byte, err error) []byte {
	if err != nil {
		t.Fatal(err)
	}
	batch, err := otlp.Decode(payload,
		otlp.Options{Signal: signal, Format: format, Tenant: "default", ReceiveTime: 1e18})
	if err != nil || batch.RejectedCount > 0 {
		t.Fatalf("batch=%+v error=%v", batch, err)
	}
	return postRequest(t, newExportServer(nil, batch.Records.ToBlock()).Router, "/api/v1/export?format=otlp",
		fmt.Sprintf(`{"signal":"%s"}`, signal), http.StatusOK).Body.Bytes()
}

func TestOTLPExportKeepsTheOrderOfEqualTimes(t *testing.T) {
	expected := []string{"1 Exception in main", "2 at Pay.run", "3 at com.kaveri.Checkout", "4 at"}
	logs := plog.NewLogs()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for _, body := range expected {
		record := records.AppendEmpty()
		record.SetTimestamp(1e18)
		record.Body().SetStr(body)
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	logs, err = new(plog.ProtoUnmarshaler).UnmarshalLogs(exportAsOTLP(t, model.Logs, otlp.FormatOTLP, payload, err))
	var actual []string
	for _, resource := range logs.ResourceLogs().All() {
		actual = append(actual, resource.ScopeLogs().At(0).LogRecords().At(0).Body().Str())
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("bodies=%q error=%v, expected %q", actual, err, expected)
	}
}

func TestOTLPExportConvertsRemoteWrite(t *testing.T) {
	const millis = 1e12
	name := func(value string) []prompb.Label { return []prompb.Label{{Name: "__name__", Value: value}} }
	convertHistogram := func(timeMillis int64, value *histogram.Histogram) []prompb.Histogram {
		return []prompb.Histogram{prompb.FromIntHistogram(timeMillis, value)}
	}
	request := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "paid"}}}
	request.Timeseries = []prompb.TimeSeries{
		{Labels: name("paid_total"), Samples: []prompb.Sample{{Value: 1000, Timestamp: millis + 1}}},
		{Labels: name("paid_total"), Exemplars: []prompb.Exemplar{
			{Value: 7, Timestamp: millis}, {Timestamp: millis + 9},
		}},
		{Labels: name("exponential"), Histograms: convertHistogram(millis+2, &histogram.Histogram{
			Schema: 1, Count: 64, ZeroCount: 1, ZeroThreshold: 0.5, Sum: 250,
			PositiveSpans:   []histogram.Span{{Offset: 1, Length: 2}, {Offset: 1, Length: 1}},
			PositiveBuckets: []int64{10, 10, 10},
			NegativeSpans:   []histogram.Span{{Offset: -1, Length: 1}}, NegativeBuckets: []int64{3},
		})},
		{Labels: name("custom"), Histograms: convertHistogram(millis+3, &histogram.Histogram{
			Schema: histogram.CustomBucketsSchema, Count: 12, Sum: 250, CustomValues: []float64{1, 5},
			PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []int64{5, 2},
		})},
	}
	payload, err := request.Marshal()
	metrics, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(
		exportAsOTLP(t, model.Metrics, otlp.FormatRemoteWrite1, payload, err))
	if err != nil || metrics.DataPointCount() != 3 {
		t.Fatalf("point_count=%d error=%v, expected 3", metrics.DataPointCount(), err)
	}
	getMetric := func(index int) pmetric.Metric {
		return metrics.ResourceMetrics().At(index).ScopeMetrics().At(0).Metrics().At(0)
	}
	counter := getMetric(0).Sum().DataPoints().At(0)
	exponential := getMetric(1).ExponentialHistogram().DataPoints().At(0)
	custom := getMetric(2).Histogram().DataPoints().At(0)
	actual := fmt.Sprintln(counter.DoubleValue(), counter.Exemplars().Len(), counter.Exemplars().At(0).DoubleValue(),
		"|", exponential.Scale(), exponential.Count(), exponential.ZeroCount(), exponential.ZeroThreshold(),
		exponential.Positive().Offset(), exponential.Positive().BucketCounts().AsRaw(),
		exponential.Negative().Offset(), exponential.Negative().BucketCounts().AsRaw(),
		getMetric(1).ExponentialHistogram().AggregationTemporality(),
		"|", custom.ExplicitBounds().AsRaw(), custom.BucketCounts().AsRaw(), math.Round(custom.Sum()))
	if expected := "1000 2 7 | 1 64 1 0.5 0 [10 20 0 30] -2 [3] Cumulative | [1 5] [0 5 7] 250\n"; actual != expected {
		t.Errorf("points=%sexpected %s", actual, expected)
	}
}
