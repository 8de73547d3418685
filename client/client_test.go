package client

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"
)

func startServer(t *testing.T, handler http.HandlerFunc) string {
	return startForeignServer(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Batch-Status", "stored")
		handler(writer, request)
	})
}

func startForeignServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func newTestClient(t *testing.T, options Options) *Client {
	t.Helper()
	options.MaxBackoff = time.Millisecond
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestStreamKeepsSequenceAcrossRetriesAndRefusals(t *testing.T) {
	var mutex sync.Mutex
	var attempts []string
	statuses := []int{503, 429, 200, 400, 200}
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body, _ := io.ReadAll(request.Body)
		header := request.Header
		writer.WriteHeader(statuses[len(attempts)])
		attempts = append(attempts, strings.Join([]string{
			request.URL.Path, header.Get("Authorization"), header.Get("X-Source-Id"), header.Get("X-Source-Session"),
			header.Get("X-Batch-Sequence"), header.Get("X-Watermark"), header.Get("X-Source-Closed"), string(body),
		}, "|"))
	})
	stream := newTestClient(t, Options{URLs: []string{url}, APIKey: "key"}).NewStream(StreamKey{Logs, "host", "a"})
	if _, err := stream.Send(t.Context(), Payload{Body: []byte("first"), Watermark: time.Unix(0, 20)}); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Send(t.Context(),
		Payload{Body: []byte("invalid"), Watermark: time.Unix(0, 30)}); !HasStatus(err, 400) {
		t.Fatalf("error=%v, expected status 400", err)
	}
	if _, err := stream.Send(t.Context(), Payload{Watermark: time.Unix(0, 10), Closed: true}); err != nil {
		t.Fatal(err)
	}
	const prefix = "/v1/logs|Bearer key|host|a|"
	expected := []string{
		prefix + "1|20||first", prefix + "1|20||first", prefix + "1|20||first", prefix + "2|30||invalid",
		prefix + "2|20|true|",
	}
	if difference := cmp.Diff(expected, attempts); difference != "" {
		t.Error(difference)
	}
}

func TestUnresponsiveNodeIsAvoidedUntilItIsReady(t *testing.T) {
	var batchCount atomic.Int64
	resumeSignal := make(chan struct{})
	pausedURL := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			batchCount.Add(1)
		}
		select {
		case <-resumeSignal:
		case <-request.Context().Done():
		}
	})
	healthyURL := startServer(t, func(http.ResponseWriter, *http.Request) {})
	c := newTestClient(t, Options{URLs: []string{pausedURL, healthyURL}, IngestTimeout: time.Second})
	sendBatch := func() {
		if _, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs}}); err != nil {
			t.Fatal(err)
		}
	}
	for range 20 {
		sendBatch()
	}
	if batchCount.Load() != 1 {
		t.Errorf("the paused node received batch_count=%d, expected 1", batchCount.Load())
	}
	close(resumeSignal)
	for batchCount.Load() == 1 {
		sendBatch()
	}
}

func TestErrorResponses(t *testing.T) {
	protobufBody, _ := proto.Marshal(&statuspb.Status{Message: "gap"})
	testCases := []struct {
		name     string
		header   http.Header
		body     string
		expected Error
	}{
		{"native", nil, `{"error": {"code": "gone", "message": "released"}}`, Error{
			StatusCode: 410, Code: "gone", Message: "released",
		}},
		{"OTLP JSON", nil, `{"code": 3, "message": "malformed"}`, Error{StatusCode: 400, Message: "malformed"}},
		{"plain text", nil, "denied by proxy\n", Error{StatusCode: 403, Message: "denied by proxy", IsForeign: true}},
		{
			"sequence gap",
			http.Header{"Content-Type": {contentTypeProtobuf}, "X-Expected-Sequence": {"4"}, "Retry-After": {"2"}},
			string(protobufBody),
			Error{StatusCode: 503, Message: "gap", RetryAfter: 2 * time.Second, ExpectedSequence: 4},
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				maps.Copy(writer.Header(), testCase.header)
				writer.WriteHeader(testCase.expected.StatusCode)
				fmt.Fprint(writer, testCase.body)
			})
			err := newTestClient(t, Options{URLs: []string{url}, RetryTimeout: -1}).CheckReady(t.Context())
			if actual, ok := errors.AsType[*Error](err); !ok || *actual != testCase.expected {
				t.Errorf("error=%#v, expected %#v", err, testCase.expected)
			}
		})
	}
}

func TestRetryAfterAppliesToRateLimitsAndAfterAllNodesFailed(t *testing.T) {
	c := newTestClient(t, Options{URLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
	for _, testCase := range []struct {
		statusCode, attemptCount int
		expectedToWait           bool
	}{{429, 1, true}, {503, 1, false}, {503, 2, true}} {
		delay := c.computeRetryDelay(&Error{StatusCode: testCase.statusCode, RetryAfter: time.Second},
			testCase.attemptCount)
		if (delay >= time.Second) != testCase.expectedToWait {
			t.Errorf("%+v: delay=%s", testCase, delay)
		}
	}
}

func TestCancellationReportsLastFailure(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "60")
		http.Error(writer, "no quorum", http.StatusServiceUnavailable)
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := newTestClient(t, Options{URLs: []string{url}, OnRetry: func(error) { cancel() }}).CheckReady(ctx)
	if !errors.Is(err, context.Canceled) || !HasStatus(err, 503) {
		t.Errorf("error=%v, expected cancellation and status 503", err)
	}
}

func TestListCoverageFollowsCursor(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		pages := map[string]string{
			"service=a+b":          `{"streams": [{"source": "1"}], "next_cursor": "c"}`,
			"cursor=c&service=a+b": `{"streams": [{"source": "2"}], "next_cursor": ""}`,
		}
		fmt.Fprint(writer, pages[request.URL.RawQuery])
	})
	streams, err := newTestClient(t, Options{URLs: []string{url}}).ListCoverage(t.Context(),
		"id", CoverageFilter{Service: "a b"})
	if difference := cmp.Diff([]StreamCoverage{{Source: "1"}, {Source: "2"}}, streams); err != nil || difference != "" {
		t.Error(err, difference)
	}
}

func TestTLSTrustsOnlyTheGivenAuthority(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	err := newTestClient(t, Options{URLs: []string{server.URL}}).CheckReady(t.Context())
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); !ok {
		t.Errorf("error=%v, expected a verification error without retries", err)
	}
	path := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		0o600); err != nil {
		t.Fatal(err)
	}
	tlsConfig, err := LoadTLSConfig(path)
	if err == nil {
		err = newTestClient(t, Options{URLs: []string{server.URL}, TLSConfig: tlsConfig}).CheckReady(t.Context())
	}
	if err != nil {
		t.Error(err)
	}
}

func TestNewRefusesInvalidOptions(t *testing.T) {
	for _, options := range []Options{
		{}, {URLs: []string{"node-1:4318"}}, {URLs: []string{"http://127.0.0.1:1"}, APIKey: "key\n"},
	} {
		if _, err := New(options); err == nil {
			t.Errorf("New(%+v) succeeded", options)
		}
	}
}

func TestTransientSequenceGapIsRetried(t *testing.T) {
	var attemptCount atomic.Int64
	url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1) < 3 {
			writer.Header().Set("X-Expected-Sequence", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	batch := Batch{StreamKey: StreamKey{Signal: Logs}, Sequence: 2}
	if _, err := newTestClient(t,
		Options{URLs: []string{url}, SequenceGapTimeout: time.Nanosecond}).SendBatch(t.Context(),
		batch); !IsSequenceGap(err) {
		t.Errorf("error=%v, expected a sequence gap after the timeout", err)
	}
	if _, err := newTestClient(t, Options{URLs: []string{url}}).SendBatch(t.Context(), batch); err != nil {
		t.Error(err)
	}
}

func TestSourceFollowsPreferredNodeAmongConfiguredURLs(t *testing.T) {
	var forwardedCount, unlistedCount atomic.Int64
	unlistedURL := startServer(t, func(http.ResponseWriter, *http.Request) { unlistedCount.Add(1) })
	leaderURL := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Preferred-Node-Url", unlistedURL)
	})
	followerURL := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		forwardedCount.Add(1)
		writer.Header().Set("X-Preferred-Node-Url", leaderURL)
	})
	c := newTestClient(t, Options{URLs: []string{followerURL, leaderURL}})
	for index := range 40 {
		_, err := c.SendBatch(t.Context(), Batch{
			StreamKey: StreamKey{Signal: Logs, Source: fmt.Sprint("host-", index%2)},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if forwardedCount.Load() != 1 || unlistedCount.Load() != 0 {
		t.Errorf("forwarded_count=%d, unlisted_count=%d; expected 1 and 0", forwardedCount.Load(), unlistedCount.Load())
	}
}

func TestRefusedBatchIsRetriedOnTheNodeOfItsSource(t *testing.T) {
	var hosts sync.Map
	var requestCount, hostCount atomic.Int64
	handler := func(writer http.ResponseWriter, request *http.Request) {
		if _, exists := hosts.LoadOrStore(request.Host, true); !exists {
			hostCount.Add(1)
		}
		if requestCount.Add(1) == 2 {
			writer.WriteHeader(http.StatusTooManyRequests)
		}
	}
	c := newTestClient(t, Options{URLs: []string{startServer(t, handler), startServer(t, handler)}})
	for range 2 {
		if _, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs, Source: "host-1"}}); err != nil {
			t.Fatal(err)
		}
	}
	if requestCount.Load() != 3 || hostCount.Load() != 1 {
		t.Errorf("request_count=%d, host_count=%d; expected 3 and 1", requestCount.Load(), hostCount.Load())
	}
}

func TestRefusedBatchIsRetriedOnThePreferredNode(t *testing.T) {
	var forwardedCount atomic.Int64
	var leaderURL string
	urls := make([]string, 8)
	for index := range urls {
		urls[index] = startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if "http://"+request.Host != leaderURL {
				forwardedCount.Add(1)
				writer.Header().Set("X-Preferred-Node-Url", leaderURL)
				writer.WriteHeader(http.StatusTooManyRequests)
			}
		})
	}
	leaderURL = urls[0]
	c := newTestClient(t, Options{URLs: urls})
	for index := range urls {
		if _, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs, Source: urls[index]}}); err != nil {
			t.Fatal(err)
		}
	}
	if count := forwardedCount.Load(); count != int64(len(urls)-1) {
		t.Errorf("forwarded_count=%d, expected one for each source that started on another node", count)
	}
}

func TestRequestsOfDownNodesAreSpread(t *testing.T) {
	const upCount, downCount, requestCount = 4, 12, 800
	var counts [upCount]atomic.Int64
	var urls []string
	for index := range upCount + downCount {
		urls = append(urls, startServer(t, func(http.ResponseWriter, *http.Request) {
			if index >= upCount {
				panic(http.ErrAbortHandler)
			}
			counts[index].Add(1)
		}))
	}
	c := newTestClient(t, Options{URLs: urls})
	for index := range requestCount {
		if _, err := c.SendBatch(t.Context(), Batch{StreamKey: StreamKey{Signal: Logs, Source: fmt.Sprint(index)}}); err != nil {
			t.Fatal(err)
		}
	}
	for index := range counts {
		if count := counts[index].Load(); count > requestCount/2 {
			t.Errorf("node=%d has request_count=%d of %d", index, count, requestCount)
		}
	}
}

func TestMisconfigurationIsNotRetried(t *testing.T) {
	url := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": {"code": "misconfigured"}}`, http.StatusServiceUnavailable)
	})
	c := newTestClient(t, Options{URLs: []string{url}, OnRetry: func(err error) { t.Fatalf("retried err=%v", err) }})
	if _, err := c.Query(t.Context(), QueryRequest{}); !HasStatus(err, http.StatusServiceUnavailable) {
		t.Errorf("err=%v, expected status 503", err)
	}
}
