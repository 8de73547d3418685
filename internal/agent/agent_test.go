package agent

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

const testLimitBytes, testMaxAttributes = 8 * fileBlockBytes, 4000

// mockStore applies the ID, sequence and watermark rules of the ingest API. It refuses the body "invalid" permanently,
// and acknowledges "rejected" as a duplicate with three rejected records.
type mockStore struct {
	mutex    sync.Mutex
	batchIDs []string
	bodies   []string      // By sequence.
	headers  []http.Header // Of all requests.
	tenant   string

	retentionSeconds int
	shorterSignal    string // Has a tenth of retentionSeconds.
	unknownKey       string
	isRelease030     bool
	maxDecodedBytes  int
	rejectedCount    uint64 // Of every nonempty batch.
	rejectedMessage  string
	beforeResponse   func()
}

func (m *mockStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, _ := io.ReadAll(request.Body)
	body, batchID := string(content), request.Header.Get("X-Batch-Id")
	sequence, _ := strconv.Atoi(request.Header.Get("X-Batch-Sequence"))
	watermark, _ := strconv.ParseInt(request.Header.Get("X-Watermark"), 10, 64)
	if m.headers = append(m.headers, request.Header); m.beforeResponse != nil {
		m.beforeResponse()
	}
	writer.Header().Set("Content-Type", "application/x-protobuf")
	writer.Header().Set("X-Batch-Status", "stored")
	writer.Header().Set("X-Scope-OrgID", m.tenant)
	writer.Header().Set("X-Retention-Seconds", strconv.Itoa(m.retentionSeconds))
	if m.shorterSignal != "" {
		writer.Header().Set("X-Retention-Seconds-"+m.shorterSignal, strconv.Itoa(m.retentionSeconds/10))
	}
	writer.Header().Set("X-Max-Attributes", strconv.Itoa(testMaxAttributes))
	if !m.isRelease030 {
		writer.Header().Set("X-Cluster-Version", "4")
		writer.Header().Set("X-Max-Decoded-Bytes", strconv.Itoa(m.maxDecodedBytes))
	}
	switch {
	case body != "" && m.rejectedCount > 0:
		_, _ = writer.Write(wire.AppendDelimitedField(nil, 1,
			wire.AppendDelimitedField(wire.AppendVarintField(nil, 1, m.rejectedCount), 2, []byte(m.rejectedMessage))))
	case body == "" && batchID != "" && slices.Contains(m.batchIDs, batchID) &&
		m.bodies[slices.Index(m.batchIDs, batchID)] != "":
		writer.WriteHeader(http.StatusConflict)
	case request.Header.Get("Authorization") == "Bearer key-of-another-tenant":
		writer.WriteHeader(http.StatusForbidden)
	case request.Header.Get("Authorization") == "Bearer unknown-key",
		request.Header.Get("Authorization") == "Bearer "+m.unknownKey:
		writer.WriteHeader(http.StatusUnauthorized)
	case body == "refused by a proxy":
		http.Error(writer, "wrong port", http.StatusBadRequest)
	case body == "large when decoded":
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	case body == "invalid", watermark > time.Now().Add(maxClockSkew).UnixNano():
		writer.WriteHeader(http.StatusBadRequest)
	case body == "large":
		http.Error(writer, "the proxy's limit is lower", http.StatusRequestEntityTooLarge)
	case body == "rejected":
		writer.Header().Set("X-Batch-Status", "duplicate")
		_, _ = writer.Write(wire.AppendDelimitedField(nil, 1, wire.AppendVarintField(nil, 1, 3)))
	case sequence > len(m.bodies)+1:
		writer.Header().Set("X-Expected-Sequence", strconv.Itoa(len(m.bodies)+1))
		writer.WriteHeader(http.StatusServiceUnavailable)
	case batchID != "" && slices.Contains(m.batchIDs, batchID) &&
		(!m.isRelease030 || request.Header.Get("X-Former-Source-Id") == ""):
	case sequence == 0, sequence == len(m.bodies)+1:
		m.batchIDs, m.bodies = append(m.batchIDs, batchID), append(m.bodies, body)
	case m.bodies[sequence-1] != body:
		writer.WriteHeader(http.StatusConflict)
	}
}

// listStored returns the nonempty bodies, in order.
func (m *mockStore) listStored() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.bodies), func(body string) bool { return body == "" })
}

// harness is one spool and its store. reopen stands for a crash, because a spool has no shutdown step.
type harness struct {
	*testing.T
	directory string
	spool     *spool
	store     *mockStore
	client    *client.Client
	source    string
	options   client.Options
	tenant    *storeTenant
}

func newHarness(t *testing.T) *harness {
	h := &harness{T: t, directory: filepath.Join(t.TempDir(), "logs"), store: &mockStore{}, source: "host"}
	server := httptest.NewServer(h.store)
	t.Cleanup(server.Close)
	var err error
	h.options = client.Options{URLs: []string{server.URL}, SequenceGapTimeout: time.Nanosecond, APIKey: "key"}
	h.client, err = client.New(h.options)
	h.requireNoError(err)
	h.reopen()
	return h
}

func (h *harness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) reopen() {
	var err error
	tracker := newWatermarkTracker(time.Second, newProcessList())
	h.spool, err = openSpool(h.directory, h.source, testLimitBytes, tracker, slog.New(slog.DiscardHandler))
	h.tenant, _ = loadStoreTenant(filepath.Dir(h.directory), h.options)
	h.requireNoError(err)
}

func (h *harness) appendBodies(bodies ...string) {
	h.Helper()
	for _, body := range bodies {
		var header batchHeader
		copy(header.digest[:], body)
		h.requireNoError(h.spool.append(header, []byte(body), nil))
	}
}

func (h *harness) createSender() *sender {
	options := &Options{Source: "host", HeartbeatInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)}
	return newSender(options, h.client, h.tenant, model.Logs, h.spool, prometheus.NewRegistry())
}

func (h *harness) deliver() *sender {
	isDraining, spoolSender := make(chan struct{}), h.createSender()
	close(isDraining)
	spoolSender.run(h.Context(), isDraining)
	return spoolSender
}

// restoreAfter runs change, and then restores the files that the spool had before.
func (h *harness) restoreAfter(change func()) {
	backup := filepath.Join(h.TempDir(), "backup")
	h.requireNoError(os.CopyFS(backup, os.DirFS(h.directory)))
	change()
	h.requireNoError(errors.Join(os.RemoveAll(h.directory), os.Rename(backup, h.directory)))
}

func (h *harness) corruptFile(index uint64, offset int) {
	path := h.spool.getPath(index)
	content, err := os.ReadFile(path)
	h.requireNoError(err)
	content[offset] ^= 1
	h.requireNoError(os.WriteFile(path, content, 0o600))
}

// Each case starts with "a" delivered and "b" pending. After the fault the spool is reopened, and "c" is appended.
func TestDeliveryAfterFault(t *testing.T) {
	testCases := []struct {
		name           string
		injectFault    func(*harness)
		expectedBodies string
	}{
		{"crash before sending", func(*harness) {}, "abc"},
		{"crash before recording the acknowledgement",
			func(h *harness) { h.restoreAfter(func() { h.deliver() }) }, "abc"},
		{"crash while writing", func(h *harness) {
			h.requireNoError(
				os.WriteFile(filepath.Join(h.directory, ".00000000000000000002.batch123"), []byte("ESP"), 0o600))
		}, "abc"},
		{"application resends after the crash", func(h *harness) { h.reopen(); h.appendBodies("a", "b") }, "abc"},
		{"permanent refusal", func(h *harness) { h.appendBodies("invalid") }, "abc"},
		{"too large for the store", func(h *harness) { h.appendBodies("large when decoded") }, "abc"},
		{"unreadable file", func(h *harness) {
			path := h.spool.getPath(1)
			h.requireNoError(errors.Join(os.Remove(path), os.Symlink(path, path)))
		}, "ac"},
		{"corrupt session file", func(h *harness) {
			h.requireNoError(os.WriteFile(filepath.Join(h.directory, sessionFileName), []byte("z"), 0o600))
		}, "abc"},
		{"corrupt header", func(h *harness) { h.corruptFile(1, 9) }, "ac"},
		{"corrupt payload", func(h *harness) { h.corruptFile(1, batchHeaderBytes) }, "ac"},
		{"application resends to an empty directory", func(h *harness) {
			h.deliver()
			h.requireNoError(os.RemoveAll(h.directory))
			h.reopen()
			h.appendBodies("a")
		}, "abc"},
		{"old copy of the directory", func(h *harness) {
			h.restoreAfter(func() { h.appendBodies("x"); h.deliver() })
		}, "abxc"},
		{"replaced cluster", func(h *harness) { h.store.batchIDs, h.store.bodies = nil, nil }, "bc"},
		{"watermark from a wrong clock", func(h *harness) {
			header := batchHeader{digest: digest{1}, watermark: time.Now().Add(model.Day).UnixNano()}
			header.Source = h.source
			h.requireNoError(os.WriteFile(h.spool.getPath(2), encodeBatchFile(header, []byte("x")), 0o600))
		}, "abxc"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHarness(t)
			h.appendBodies("a")
			h.deliver()
			h.appendBodies("b")
			testCase.injectFault(h)
			h.reopen()
			h.appendBodies("c")
			h.deliver()
			if actual := strings.Join(h.store.listStored(), ""); actual != testCase.expectedBodies {
				t.Errorf("bodies=%q, expected %q", actual, testCase.expectedBodies)
			}
		})
	}
}

// The agent of 0.2.0 wrote the fixture. Its files 0 to 3 are the requests of newLogRequest for 1.8e18 + index.
func TestSpoolOfVersion1IsDeliveredOnce(t *testing.T) {
	for name, storedCount := range map[string]int{"replaced cluster": 0, "outage": 1, "lost acknowledgement": 2} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireNoError(
				errors.Join(os.RemoveAll(h.directory), os.CopyFS(h.directory, os.DirFS("testdata/spool-1"))))
			var expected []string
			for index := range uint64(4) {
				_, body, err := readBatchFile(h.spool.getPath(index))
				h.requireNoError(err)
				expected = append(expected, string(body))
			}
			h.store.bodies = slices.Clone(expected[:storedCount])
			firstPath := h.spool.getPath(0)
			h.requireNoError(os.Rename(firstPath, strings.TrimSuffix(firstPath, pendingSuffix)+sentSuffix))
			if storedCount == 0 {
				expected = expected[1:]
			}
			h.reopen()
			h.receiveRequests(newLogRequest(1.8e18+1, ""))
			h.appendBodies("new")
			h.deliver()
			if difference := cmp.Diff(append(expected, "new"), h.store.listStored()); difference != "" {
				t.Error(difference)
			}
		})
	}
}

func TestDuplicateAcknowledgementCountsRejectedRecords(t *testing.T) {
	h := newHarness(t)
	h.appendBodies("rejected")
	if count := testutil.ToFloat64(h.deliver().rejectedRecords); count != 3 {
		t.Errorf("rejected_records=%v, expected 3", count)
	}
}

func TestFullSpoolRefusesAndHoldsWatermark(t *testing.T) {
	h := newHarness(t)
	for index := range testLimitBytes / fileBlockBytes {
		h.appendBodies(strconv.Itoa(index))
	}
	if _, isIdle := h.spool.getIdleWatermark(); isIdle {
		t.Error("a heartbeat may overtake the pending batches")
	}
	if err := h.spool.append(batchHeader{}, []byte("refused"), nil); !model.HasCode(err, model.CodeRateLimited) {
		t.Fatalf("error=%v, expected rate_limited", err)
	}
	if err := h.spool.append(batchHeader{}, make([]byte, testLimitBytes), nil); !model.HasCode(err,
		model.CodeTooLarge) {
		t.Fatalf("error=%v, expected too_large", err)
	}
	h.deliver()
	files, err := os.ReadDir(h.directory)
	h.requireNoError(err)
	if watermark, isIdle := h.spool.getIdleWatermark(); len(files) != 1 || watermark != 0 || !isIdle {
		t.Errorf("file_count=%d, watermark=%d; expected only the session file and no watermark", len(files), watermark)
	}
}

func TestBatchThatAProxyRefusesIsKept(t *testing.T) {
	for _, body := range []string{"large", "refused by a proxy"} {
		h := newHarness(t)
		h.appendBodies(body)
		err := h.createSender().sendFile(h.Context(), h.spool.pending[0].index)
		if pendingCount, _ := h.spool.getUsage(); err == nil || pendingCount != 1 {
			t.Errorf("body=%q: error=%v pending_count=%d, expected an error and 1", body, err, pendingCount)
		}
	}
}

func newLogRequest(timeNanos int64, batchID string) ingest.Request {
	body := fmt.Appendf(nil, `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d"}]}]}]}`, timeNanos)
	return ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, Body: body, BatchID: batchID}
}

func (h *harness) receiveRequests(requests ...ingest.Request) *receiver {
	ingester, err := newReceiver(filepath.Dir(h.directory), [model.SignalCount]*spool{h.spool, h.spool, h.spool}, h.tenant)
	h.requireNoError(err)
	for _, request := range requests {
		_, err := ingester.Write(h.Context(), request)
		h.requireNoError(err)
	}
	return ingester
}

func TestRetryGetsTheSameBatchID(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		request       ingest.Request
		expectedCount int
	}{
		{"subsecond timestamp", newLogRequest(1e18+1, ""), 1},
		{"whole-second timestamp", newLogRequest(1e18, ""), 2},
		{"whole-second timestamp with a batch ID", newLogRequest(1e18, "id"), 1},
	} {
		h := newHarness(t)
		h.receiveRequests(testCase.request, testCase.request)
		h.deliver()
		if count := len(h.store.listStored()); count != testCase.expectedCount {
			t.Errorf("%s: stored_count=%d, expected %d", testCase.name, count, testCase.expectedCount)
		}
	}
}

func TestApplicationLearnsOfInvalidRequests(t *testing.T) {
	h := newHarness(t)
	ingester := h.receiveRequests(newLogRequest(1e18, ""))
	for _, phase := range []string{"before the first acknowledgement", "after it"} {
		request := newLogRequest(time.Now().Add(model.Day).UnixNano(), "")
		request.Body = []byte(strings.Replace(string(request.Body), `"logRecords": [`, `"logRecords": [{}, `, 1))
		result, err := ingester.Write(t.Context(), request)
		if err != nil || result.RejectedCount != 1 || !strings.Contains(result.RejectedMessage, "clock") {
			t.Errorf("%s: a record of tomorrow has result=%+v and error=%v, expected a rejection", phase, result, err)
		}
		header, err := readBatchHeader(h.spool.getPath(h.spool.nextIndex - 1))
		if err != nil || header.reportedRejections != 1 {
			t.Errorf("%s: header=%+v error=%v, expected one reported rejection", phase, header, err)
		}
		h.deliver()
	}
	for expectedCode, request := range map[model.Code]ingest.Request{
		model.CodeInvalidArgument:      {Signal: model.Logs, Body: []byte{0x0a, 0x7f}},
		model.CodeUnsupportedMediaType: {Format: otlp.FormatRemoteWrite1},
	} {
		if _, err := ingester.Write(t.Context(), request); !model.HasCode(err, expectedCode) {
			t.Errorf("error=%v, expected %s", err, expectedCode)
		}
	}
}

func FuzzDecodeBatchHeader(f *testing.F) {
	f.Add(encodeBatchFile(batchHeader{isClosed: true, watermark: 7}, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := decodeBatchHeader("", data)
		if err != nil {
			return
		}
		decodedHeader, err := decodeBatchHeader("", encodeBatchFile(header, nil))
		header.payloadChecksum, header.hasMetadata, header.isSequenced = decodedHeader.payloadChecksum, true, false
		if err != nil || decodedHeader != header {
			t.Errorf("decoded=%+v, error=%v, expected %+v", decodedHeader, err, header)
		}
	})
}
