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
	"strconv"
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

const testLimitBytes = 8 * fileBlockBytes

// mockStore applies the sequence rules of the ingest API. It refuses the body "invalid" permanently, and
// acknowledges "rejected" as a duplicate with three rejected records.
type mockStore struct {
	mutex    sync.Mutex
	sessions map[string][]string
	stored   []string // The nonempty bodies, in order.
}

func (m *mockStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, _ := io.ReadAll(request.Body)
	body, name := string(content), request.Header.Get("X-Source-Session")
	sequence, _ := strconv.Atoi(request.Header.Get("X-Batch-Sequence"))
	switch batches := m.sessions[name]; {
	case body == "invalid":
		writer.WriteHeader(http.StatusBadRequest)
	case body == "rejected":
		writer.Header().Set("X-Batch-Status", "duplicate")
		_, _ = writer.Write(wire.AppendDelimitedField(nil, 1, wire.AppendVarintField(nil, 1, 3)))
	case sequence > len(batches)+1:
		writer.Header().Set("X-Expected-Sequence", strconv.Itoa(len(batches)+1))
		writer.WriteHeader(http.StatusServiceUnavailable)
	case sequence == len(batches)+1:
		if m.sessions[name] = append(batches, body); body != "" {
			m.stored = append(m.stored, body)
		}
	case batches[sequence-1] != body:
		writer.WriteHeader(http.StatusConflict)
	}
}

// harness is one spool and its store. reopen stands for a crash, because a spool has no shutdown step.
type harness struct {
	*testing.T
	directory string
	spool     *spool
	store     *mockStore
	client    *client.Client
}

func newHarness(t *testing.T) *harness {
	h := &harness{T: t, directory: filepath.Join(t.TempDir(), "logs"), store: &mockStore{sessions: map[string][]string{}}}
	server := httptest.NewServer(h.store)
	t.Cleanup(server.Close)
	var err error
	h.client, err = client.New(client.Options{URLs: []string{server.URL}, SequenceGapTimeout: time.Nanosecond})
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
	h.spool, err = openSpool(h.directory, "host", testLimitBytes, time.Second)
	h.requireNoError(err)
}

func (h *harness) appendBodies(bodies ...string) {
	h.Helper()
	for _, body := range bodies {
		var header batchHeader
		copy(header.digest[:], body)
		_, err := h.spool.append(header, []byte(body))
		h.requireNoError(err)
	}
}

func (h *harness) deliver() *sender {
	isDraining := make(chan struct{})
	close(isDraining)
	options := &Options{Source: "host", HeartbeatInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)}
	created := newSender(options, h.client, model.Logs, h.spool, prometheus.NewRegistry())
	created.run(h.Context(), isDraining)
	return created
}

func (h *harness) undoAcknowledgement(index uint64) {
	h.requireNoError(os.Rename(h.spool.getPath(index, sentSuffix), h.spool.getPath(index, pendingSuffix)))
}

func (h *harness) corruptFile(index uint64, offset int) {
	path := h.spool.getPath(index, pendingSuffix)
	content, err := os.ReadFile(path)
	h.requireNoError(err)
	content[offset] ^= 1
	h.requireNoError(os.WriteFile(path, content, 0o600))
}

// Each case starts with "a" delivered and "b" pending. After the fault the spool is reopened, and "c" is appended.
func TestDeliveryAfterFault(t *testing.T) {
	testCases := []struct {
		name                 string
		injectFault          func(*harness)
		expectedBodies       []string
		expectedSessionCount int
	}{
		{"crash before sending", func(*harness) {}, []string{"a", "b", "c"}, 1},
		{"crash before recording the acknowledgement", func(h *harness) { h.deliver(); h.undoAcknowledgement(1) }, []string{"a", "b", "c"}, 1},
		{"power loss undoes an earlier acknowledgement", func(h *harness) { h.deliver(); h.undoAcknowledgement(0) }, []string{"a", "b", "c"}, 1},
		{"crash while writing", func(h *harness) {
			h.requireNoError(os.WriteFile(filepath.Join(h.directory, ".00000000000000000002.batch123"), []byte("ESP"), 0o600))
		}, []string{"a", "b", "c"}, 1},
		{"application resends after the crash", func(h *harness) { h.reopen(); h.appendBodies("a", "b") }, []string{"a", "b", "c"}, 1},
		{"permanent refusal", func(h *harness) { h.appendBodies("invalid") }, []string{"a", "b", "c"}, 1},
		{"corrupt header", func(h *harness) { h.corruptFile(1, 9) }, []string{"a", "c"}, 1},
		{"corrupt payload", func(h *harness) { h.corruptFile(1, batchHeaderBytes) }, []string{"a", "c"}, 1},
		{"corrupt after delivery", func(h *harness) { h.deliver(); h.undoAcknowledgement(1); h.corruptFile(1, 9) }, []string{"a", "b", "c"}, 1},
		{"empty directory", func(h *harness) { h.deliver(); h.requireNoError(os.RemoveAll(h.directory)) }, []string{"a", "b", "c"}, 2},
		{"old copy of the directory", func(h *harness) {
			backup := filepath.Join(h.TempDir(), "backup")
			h.requireNoError(os.CopyFS(backup, os.DirFS(h.directory)))
			h.appendBodies("x")
			h.deliver()
			h.requireNoError(errors.Join(os.RemoveAll(h.directory), os.Rename(backup, h.directory)))
		}, []string{"a", "b", "x", "c"}, 2},
		{"replaced cluster", func(h *harness) { h.store.sessions, h.store.stored = map[string][]string{}, nil }, []string{"b", "c"}, 1},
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
			if difference := cmp.Diff(testCase.expectedBodies, h.store.stored); difference != "" {
				t.Error(difference)
			}
			if len(h.store.sessions) != testCase.expectedSessionCount {
				t.Errorf("session_count=%d, expected %d", len(h.store.sessions), testCase.expectedSessionCount)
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
	if _, err := h.spool.append(batchHeader{}, []byte("refused")); !model.HasCode(err, model.CodeRateLimited) {
		t.Fatalf("error=%v, expected rate_limited", err)
	}
	if _, err := h.spool.append(batchHeader{}, make([]byte, testLimitBytes)); !model.HasCode(err, model.CodeTooLarge) {
		t.Fatalf("error=%v, expected too_large", err)
	}
	heldWatermark := h.spool.watermark
	for index := range 20 {
		h.deliver()
		h.appendBodies(fmt.Sprint("later-", index))
	}
	files, err := os.ReadDir(h.directory)
	h.requireNoError(err)
	if len(files) != testLimitBytes/fileBlockBytes+1 || h.spool.watermark != heldWatermark {
		t.Errorf("file_count=%d, watermark=%d; expected 8 batches, the session and watermark=%d", len(files), h.spool.watermark, heldWatermark)
	}
	h.deliver()
	h.spool.holdUntil = time.Time{}
	h.requireNoError(h.spool.appendHeartbeat())
	h.requireNoError(h.spool.appendHeartbeat())
	if pendingCount, _ := h.spool.getUsage(); pendingCount != 1 || h.spool.watermark <= heldWatermark {
		t.Errorf("pending_count=%d, watermark=%d; expected one heartbeat after %d", pendingCount, h.spool.watermark, heldWatermark)
	}
}

func TestReceiverRecognizesRetriesAndRefusesMalformedRequests(t *testing.T) {
	h := newHarness(t)
	ingester, err := newReceiver([model.SignalCount]*spool{model.Logs: h.spool})
	h.requireNoError(err)
	newRequest := func(timeNanos int64, batchID string) ingest.Request {
		body := fmt.Appendf(nil, `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d"}]}]}]}`, timeNanos)
		return ingest.Request{Signal: model.Logs, IsJSON: true, Body: body, BatchID: batchID}
	}
	for _, testCase := range []struct {
		name              string
		request           ingest.Request
		expectedDuplicate bool
	}{
		{"subsecond timestamp", newRequest(1e18+1, ""), true},
		{"whole-second timestamp", newRequest(1e18, ""), false},
		{"whole-second timestamp with a batch ID", newRequest(1e18, "id"), true},
	} {
		first, firstErr := ingester.Write(t.Context(), testCase.request)
		second, secondErr := ingester.Write(t.Context(), testCase.request)
		h.requireNoError(errors.Join(firstErr, secondErr))
		if first.Duplicate || second.Duplicate != testCase.expectedDuplicate {
			t.Errorf("%s: duplicate=%t then %t", testCase.name, first.Duplicate, second.Duplicate)
		}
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
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header, err := decodeBatchHeader("", encoded)
		if err != nil {
			return
		}
		decoded, err := decodeBatchHeader("", encodeBatchFile(header, nil))
		if header.payloadChecksum = 0; err != nil || decoded != header {
			t.Errorf("decoded=%+v, error=%v, expected %+v", decoded, err, header)
		}
	})
}
