package tierrace

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

// snapshotRead returns a digest of a response under a snapshot.
type snapshotRead func(client.Snapshot) (string, error)

// TestPinnedReadsOutlastMergedParts pins epochs whose cuts lie inside flushes, merges all rows, and repeats
// a request of every API under each pin until the inputs of the merges are deleted.
func TestPinnedReadsOutlastMergedParts(t *testing.T) {
	t.Parallel()
	const pinCount = 5
	h := startHarness(t, "tiers: {merge_delay: 2s}\ncluster: {flush_interval: 3s}\n",
		loadgen.Config{
			Seed: 3, ServiceCount: 4, HostCount: 12, SpansPerSecond: 100, LogsPerSecond: 200, SeriesPerHost: 60,
		})
	stopLoad := h.startLoad()
	reads, expected := h.listReads(), map[client.Snapshot]map[string]string{}
	var snapshots []client.Snapshot
	for range pinCount {
		snapshot, err := h.client.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		snapshots, expected[snapshot] = append(snapshots, snapshot), map[string]string{}
		for name, read := range reads {
			expected[snapshot][name], err = read(snapshot)
			requireSuccess(t, err)
		}
		time.Sleep(4 * time.Second)
	}
	stopLoad()
	h.verifyRecordCounts()
	for name := range reads {
		if expected[snapshots[0]][name] == expected[snapshots[pinCount-1]][name] {
			t.Errorf("%s is equal under the first and the last pin, so it shows nothing", name)
		}
	}
	mergedStatus, deadline := h.getStatus(), time.Now().Add(quietPeriod)
	// The investigations store their results, so later files are superseded all the time.
	files := (&longReads{harness: h}).listPartFiles()
	for current := mergedStatus; !t.Failed(); current = h.getStatus() {
		var remainingBytes int64
		for _, path := range files {
			remainingBytes += measurePartBytes(path)
		}
		requireSuccess(t, h.clearCaches())
		for _, snapshot := range snapshots {
			for name, read := range reads {
				if actual, err := read(snapshot); err != nil || actual != expected[snapshot][name] {
					t.Errorf("%s under epoch=%d, %s after its seal, returned %s with error=%v, expected %s",
						name, snapshot.Epoch, time.Since(snapshot.SealedAt), actual, err, expected[snapshot][name])
				}
			}
		}
		isReclaimed := remainingBytes <= mergedStatus.getLiveBytes()+2*current.PinnedOnlyBytes
		if isReclaimed && current.PinnedOnlyBytes < mergedStatus.SupersededBytes/10 {
			t.Logf("read_count=%d; after the merges: %s; at the end: %s", h.readCount.Load(), mergedStatus, current)
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the pins retain merged parts: remaining_bytes=%d %s", remainingBytes, current)
		}
		time.Sleep(10 * time.Second)
	}
}

func (h *harness) listReads() map[string]snapshotRead {
	reads := map[string]snapshotRead{
		"queries": h.readSnapshot, "investigation": h.investigateSnapshot,
		"pages": func(snapshot client.Snapshot) (string, error) {
			request := client.QueryRequest{
				Snapshot: snapshot.ID, Signal: client.Logs, Start: h.startTime.Add(-time.Minute),
			}
			return (&longReads{harness: h}).readPages(request, 1000*pacedStepCount, 0)
		},
	}
	start, end := h.startTime.Add(-time.Minute), h.startTime.Add(time.Minute)
	for path, parameters := range map[string]url.Values{
		"/prometheus/api/v1/query_range":           {"query": {`{job=~".+"}`}, "step": {"10"}},
		"/prometheus/api/v1/series":                {"match[]": {`{job=~".+"}`}},
		"/prometheus/api/v1/labels":                {},
		"/prometheus/api/v1/label/instance/values": {},
		"/prometheus/api/v1/label/__name__/values": {},
		"/loki/api/v1/query_range":                 {"query": {`{service_name=~".+"} |= "e"`}, "limit": {"500"}},
		"/loki/api/v1/series":                      {"match[]": {`{service_name=~".+"}`}},
		"/loki/api/v1/label/service_name/values":   {},
		"/loki/api/v1/index/stats":                 {"query": {`{service_name=~".+"}`}},
	} {
		parameters["start"], parameters["end"] = []string{fmt.Sprint(start.Unix())}, []string{fmt.Sprint(end.Unix())}
		reads[path] = h.newHTTPRead(http.MethodGet, path+"?"+parameters.Encode(), "")
	}
	for _, path := range []string{
		"/api/v1/origins", "/jaeger/api/services", fmt.Sprintf("/jaeger/api/dependencies?endTs=%d", end.UnixMilli()),
	} {
		reads[path] = h.newHTTPRead(http.MethodGet, path, "")
	}
	for _, signal := range []client.Signal{client.Metrics, client.Traces, client.Logs} {
		body := fmt.Sprintf(`{"signal": %q, "start": %d, "end": %d}`, signal, start.UnixNano(), end.UnixNano())
		for _, format := range []string{"jsonl", "csv", "parquet", "otlp"} {
			reads[fmt.Sprint(signal, " as ", format)] = h.newHTTPRead(http.MethodPost,
				"/api/v1/export?format="+format, body)
		}
	}
	return reads
}

// newHTTPRead returns a read whose successive calls use successive nodes.
func (h *harness) newHTTPRead(method, path, body string) snapshotRead {
	return func(snapshot client.Snapshot) (string, error) {
		node := h.cluster.Nodes[int(h.readCount.Add(1))%len(h.cluster.Nodes)]
		request, err := http.NewRequestWithContext(h.t.Context(), method, node.URL+path, strings.NewReader(body))
		if err != nil {
			return "", err
		}
		request.Header.Set("X-Snapshot-Id", snapshot.ID)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return "", fmt.Errorf("path=%s has status=%d: %.200s", path, response.StatusCode, content)
		}
		return fmt.Sprintf("size_bytes=%d sha256=%x", len(content), sha256.Sum256(content)), err
	}
}
