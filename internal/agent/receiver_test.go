package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/otlpapi"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// listHeaderValues returns the given headers, joined by spaces, of each request that the store has received.
func (h *harness) listHeaderValues(names ...string) (rows []string) {
	for _, header := range h.store.headers {
		var values []string
		for _, name := range names {
			values = append(values, header.Get(name))
		}
		rows = append(rows, strings.Join(values, " "))
	}
	return rows
}

func (h *harness) requireHeaderValues(names []string, expected ...string) {
	h.Helper()
	if actual := h.listHeaderValues(names...); !slices.Equal(actual, expected) {
		h.Errorf("the store received %v=%q, expected %q", names, actual, expected)
	}
}

func (h *harness) contactStore() {
	h.requireNoError(h.createSender().sendHeartbeat(h.Context()))
	h.store.headers = nil
}

func TestRequestOfAnotherTenantIsRefused(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "lending"
	h.contactStore()
	h.reopen()
	for _, testCase := range []struct {
		name, value string
		isRefused   bool
	}{
		{"X-Scope-Orgid", "cards", true}, {"X-Scope-Orgid", "lending", false},
		{"Authorization", "Bearer key-of-another-tenant", true}, {"Authorization", "Bearer second-key", false},
		{"Authorization", "Bearer unknown-key", false},
	} {
		ctx := context.WithValue(t.Context(), requestHeaderKey{}, http.Header{testCase.name: {testCase.value}})
		_, err := h.receiveRequests().Write(ctx, newLogRequest(1e18, ""))
		if (err != nil) != testCase.isRefused || (err != nil && !model.HasCode(err, model.CodePermissionDenied)) {
			t.Errorf("%+v: error=%v", testCase, err)
		}
	}
}

func TestPendingBatchNeverReachesAnotherTenant(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "cards"
	h.contactStore()
	h.receiveRequests(newLogRequest(1e18, ""))
	h.store.tenant, h.options.APIKey = "lending", "second-key"
	h.reopen()
	h.deliver()
	if stored := h.store.listStored(); len(stored) != 0 || len(h.spool.quarantine.files) != 1 {
		t.Errorf("stored=%q quarantined=%v, expected one quarantined batch", stored, h.spool.quarantine.files)
	}
}

func TestChangedSourceAppliesToNewBatchesAtOnce(t *testing.T) {
	h := newHarness(t)
	h.appendBodies("a")
	h.source = "clone"
	h.reopen()
	h.appendBodies("b")
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Id"}, "host", "clone")
}

func TestClosingBatchOfAnEarlierRunDoesNotEndTheStream(t *testing.T) {
	h := newHarness(t)
	h.requireNoError(h.spool.append(batchHeader{isClosed: true}, nil, nil))
	h.reopen()
	h.requireNoError(h.spool.append(batchHeader{isClosed: true}, nil, nil))
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Closed"}, "", "", "true") // The second request checks for a quorum.
}

func TestClosureOfAnApplicationStreamIsOmittedOnlyIfTheStreamHasContinued(t *testing.T) {
	for laterSource, isClosureExpected := range map[string]bool{"tailer": false, "other": true} {
		h, request := newHarness(t), newLogRequest(1e18, "")
		request.Source, request.Watermark, request.HasWatermark = "tailer", 7, true
		h.requireNoError(h.receiveRequests(request).closeStreams())
		h.reopen()
		request = newLogRequest(1e18+1, "")
		request.Source, request.Watermark, request.HasWatermark = laterSource, 8, true
		h.receiveRequests(request)
		h.reopen()
		h.deliver()
		rows := h.listHeaderValues("X-Source-Id", "X-Source-Closed")
		if slices.Contains(rows, "host/tailer true") != isClosureExpected {
			t.Errorf("later_source=%s: the store received %q, expected is_closed=%t", laterSource, rows, isClosureExpected)
		}
	}
}

func TestClosureIsOmittedIfItsStreamContinuesWhileTheStoreDoesNotAnswer(t *testing.T) {
	h, header := newHarness(t), batchHeader{batchMetadata: batchMetadata{Source: "host/tailer"}}
	h.requireNoError(h.spool.append(batchHeader{batchMetadata: header.batchMetadata, isClosed: true}, nil, nil))
	h.reopen()
	h.store.beforeResponse = sync.OnceFunc(func() { _ = h.spool.append(header, []byte("later"), nil) })
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Closed"}, "", "", "")
}

func TestApplicationKeepsItsOwnWatermark(t *testing.T) {
	h := newHarness(t)
	first, second := newLogRequest(1e18+1, ""), newLogRequest(1e18+2, "")
	first.Source, first.Watermark, first.HasWatermark, second.Source = "tailer", 7, true, "tailer"
	h.receiveRequests(first, second, newLogRequest(1e18+3, ""),
		ingest.Request{Signal: model.Logs, Source: "tailer", Watermark: 9, HasWatermark: true, Closed: true})
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Id", "X-Watermark", "X-Source-Closed"},
		"host/tailer 7 ", "host  ", "host  ", "host/tailer  ", "host/tailer 9 true")
}

func TestRetryOfAnApplicationReachesTheSameStream(t *testing.T) {
	h := newHarness(t)
	plain, declared := newLogRequest(1e18+1, "1"), newLogRequest(1e18+2, "2")
	plain.Source, declared.Source, declared.Watermark, declared.HasWatermark = "tailer", "tailer", 7, true
	h.receiveRequests(plain, declared, plain)
	h.reopen()
	h.receiveRequests(plain, declared, ingest.Request{Signal: model.Logs, Source: "tailer", Closed: true})
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Id", "X-Source-Closed"},
		"host ", "host/tailer ", "host ", "host ", "host/tailer ", "host/tailer ", "host/tailer true")
	h.requireHeaderValues([]string{"X-Former-Source-Id"}, "", "host", "", "", "host", "", "")
}

func TestWatermarkOfAnApplicationPassesNoMissingBatch(t *testing.T) {
	h := newHarness(t)
	var requests []ingest.Request
	for _, sequence := range []int64{1, 3, 2, 4} {
		request := newLogRequest(1e18+sequence, "")
		request.Source, request.Sequence = "tailer", uint64(sequence)
		request.Watermark, request.HasWatermark = sequence, true
		requests = append(requests, request)
	}
	h.receiveRequests(requests...)
	h.deliver()
	h.requireHeaderValues([]string{"X-Watermark"}, "1", fmt.Sprint(int64(earliestWatermark)), "2", "4")
}

func TestExitClosesTheStreamsOfApplications(t *testing.T) {
	h, request := newHarness(t), newLogRequest(1e18, "")
	request.Source, request.Watermark, request.HasWatermark = "tailer", 7, true
	h.requireNoError(h.receiveRequests(request).closeStreams())
	h.deliver()
	if rows := h.listHeaderValues("X-Source-Id", "X-Source-Closed"); !slices.Contains(rows, "host/tailer true") {
		t.Errorf("the store received %q, expected the closure of host/tailer", rows)
	}
}

func TestRecordBeforeTheRetentionIsReportedToItsSender(t *testing.T) {
	h := newHarness(t)
	h.store.tenant, h.store.retentionSeconds = "cards", 86400
	h.contactStore()
	now := time.Now()
	for recordTime, expected := range map[int64]int64{now.Unix(): 1, now.Add(-23 * time.Hour).UnixNano(): 0} {
		result, err := h.receiveRequests().Write(t.Context(), newLogRequest(recordTime, ""))
		if err != nil || result.RejectedCount != expected {
			t.Errorf("time=%d: result=%+v error=%v, expected %d rejected", recordTime, result, err, expected)
		}
	}
}

func TestRetentionOfASignalAppliesOnlyToItsRecords(t *testing.T) {
	for signal, expected := range map[string]int64{"Logs": 1, "Traces": 0} {
		h := newHarness(t)
		h.store.tenant, h.store.retentionSeconds, h.store.shorterSignal = "cards", 86400, signal
		h.contactStore()
		result, err := h.receiveRequests().Write(t.Context(), newLogRequest(time.Now().Add(-23*time.Hour).UnixNano(), ""))
		if err != nil || result.RejectedCount != expected {
			t.Errorf("shorter_signal=%s: result=%+v error=%v, expected %d rejected", signal, result, err, expected)
		}
	}
}

func TestCheckedKeyNeedsNoStoreAfterARestart(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "cards"
	h.contactStore()
	ctx := context.WithValue(t.Context(), requestHeaderKey{}, http.Header{"Authorization": {"Bearer second-key"}})
	for range 2 {
		_, err := h.receiveRequests().Write(ctx, newLogRequest(1e18, ""))
		h.requireNoError(err)
		h.reopen()
	}
	if len(h.store.headers) != 1 {
		t.Errorf("check_count=%d, expected 1", len(h.store.headers))
	}
}

func TestLogWithoutATimeKeepsItsReceiveTime(t *testing.T) {
	h, startTime := newHarness(t), time.Now()
	h.receiveRequests(newLogRequest(0, ""), newLogRequest(1e18, ""))
	endTime := time.Now()
	h.reopen()
	h.deliver()
	values := h.listHeaderValues("X-Receive-Time")
	if actual, _ := strconv.ParseInt(values[0], 10, 64); actual < startTime.UnixNano() ||
		actual > endTime.UnixNano() || values[1] != "" {
		t.Errorf("receive_times=%q, expected one from %s to %s and none", values, startTime, endTime)
	}
}

func TestAgentAppliesTheLimitsOfItsTenant(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "cards"
	h.contactStore()
	for attributeCount, expected := range map[int]int64{testMaxAttributes: 0, testMaxAttributes + 1: 1} {
		var attributes []string
		for index := range attributeCount {
			attributes = append(attributes, fmt.Sprintf(`{"key": "%d", "value": {"boolValue": true}}`, index))
		}
		output, err := h.receiveRequests().encodeRequest(ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, Body: []byte(
			`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"attributes": [` + strings.Join(attributes, ",") + `]}]}]}]}`,
		)})
		if err != nil || output.result.RejectedCount != expected {
			t.Errorf("attribute_count=%d: result=%+v error=%v, expected %d rejected",
				attributeCount, output.result, err, expected)
		}
	}
}

func TestAgentReturnsNoCommitToken(t *testing.T) {
	router, response := api.NewRouter(api.Options{}), httptest.NewRecorder()
	otlpapi.Register(router, newHarness(t).receiveRequests())
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/logs",
		strings.NewReader(string(newLogRequest(1e18, "").Body)))
	request.Header.Set("Content-Type", "application/json")
	router.ServeHTTP(response, request)
	if header := response.Header(); header.Get("X-Batch-Status") != "stored" || header.Get("X-Commit-Token") != "" ||
		header.Get("X-Batch-Sequence") != "" {
		t.Errorf("status=%d header=%v, expected X-Batch-Status without a token or sequence", response.Code, header)
	}
}

// The batch ID is a digest of the converted payload, and must equal that of release 0.3.0.
func TestJSONRecordsUnderAnUnknownKeyAreReportedButDoNotChangeTheDigest(t *testing.T) {
	encode := func(scope string) encodedRequest {
		output, err := newHarness(t).receiveRequests().encodeRequest(ingest.Request{
			Signal: model.Logs, Syntax: otlp.SyntaxJSON, BatchID: "1", Body: []byte(`{"resourceLogs":[{"scopeLogs":[` + scope + `]}]}`),
		})
		if err != nil {
			t.Fatal(err)
		}
		return output
	}
	actual := encode(`{"logs":[{}]}`)
	if actual.result.RejectedCount != 1 || actual.header.digest != encode(`{}`).header.digest {
		t.Errorf("output=%+v, expected one rejection and the digest of an empty scope", actual)
	}
}

func TestKeyIsNotAcceptedBeforeTheStoreKnowsIt(t *testing.T) {
	h := newHarness(t)
	h.store.tenant = "cards"
	h.contactStore()
	ctx := context.WithValue(t.Context(), requestHeaderKey{}, http.Header{"Authorization": {"Bearer esk_NEW"}})
	h.store.unknownKey = "esk_NEW"
	if _, err := h.receiveRequests().Write(ctx, newLogRequest(1e18, "")); !model.HasCode(err, model.CodeUnauthenticated) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeUnauthenticated)
	}
	h.store.unknownKey = ""
	_, err := h.receiveRequests().Write(ctx, newLogRequest(1e18, ""))
	h.requireNoError(err)
}

func TestWatermarkPassesNoMissingBatchAtAStartOrARestart(t *testing.T) {
	// A number is a batch whose watermark is its sequence. The result has the watermarks that are forwarded.
	for steps, expected := range map[string][]int64{
		"2 1 3":                     {0, 1, 3},
		"1 2 restart 3":             {1, 2, 3},
		"1 2 restart 4 3 5":         {1, 2, 0, 3, 5},
		"1 3 restart 2 4":           {1, 0, 2, 4},
		"1 2 3 restart 1 3 4":       {1, 2, 3, 1, 3, 4},
		"1 3 wait 4":                {1, 0, 0},
		"1 2 lose-files 3 4 wait 5": {1, 2, 0, 0, 5},
		"1 2 lose-files 3 5 wait 6": {1, 2, 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			streams := &declaredStreams{files: sequenceFiles{t.TempDir()}}
			var watermarks []int64
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "restart":
					streams = &declaredStreams{files: streams.files}
				case "lose-files":
					streams = &declaredStreams{files: sequenceFiles{t.TempDir()}}
				case "wait":
					time.Sleep(watermarkHold + time.Second)
				default:
					sequence, _ := strconv.ParseInt(step, 10, 64)
					request := &ingest.Request{
						Source: "tailer", Sequence: uint64(sequence), Watermark: sequence, HasWatermark: true,
					}
					header, err := streams.selectStream(request, "host")
					if err != nil {
						t.Fatal(err)
					}
					streams.observeRequest(request, header)
					watermarks = append(watermarks, header.watermark)
				}
			}
			if !slices.Equal(watermarks, expected) {
				t.Errorf("steps=%q: watermarks=%v, expected %v", steps, watermarks, expected)
			}
		})
	}
}

func TestWithheldWatermarkFollowsWithoutAnotherBatch(t *testing.T) {
	// A number is a batch whose watermark is its sequence. The result has the watermarks of the spool's heartbeats.
	for steps, expected := range map[string][]int64{
		"1 2 3 wait":            nil,
		"11 12 second":          nil,
		"11 12 wait wait":       {12},
		"11 12 14 wait":         {12},
		"1 3 4 wait":            nil,
		"1 3 5 2 second":        {3},
		"1 3 5 2 second 4 wait": {3, 5},
		"1 3 2 4 wait":          nil,
		"1 3 2 close wait":      nil,
	} {
		h := newHarness(t)
		ingester := h.receiveRequests()
		synctest.Test(t, func(t *testing.T) {
			go ingester.runWatermarkRelease(t.Context())
			for step := range strings.FieldsSeq(steps) {
				request := newLogRequest(time.Now().UnixNano(), "")
				request.Source = "tailer"
				switch step {
				case "second":
					time.Sleep(watermarkReleaseInterval * 3 / 2)
					continue
				case "wait":
					time.Sleep(watermarkHold + 2*watermarkReleaseInterval)
					continue
				case "close":
					request.Closed = true
				default:
					request.Sequence, _ = strconv.ParseUint(step, 10, 64)
					request.Watermark, request.HasWatermark = 1e18+int64(request.Sequence), true
				}
				if _, err := ingester.Write(t.Context(), request); err != nil {
					t.Fatal(err)
				}
			}
		})
		var watermarks []int64
		for _, entry := range h.spool.pending {
			header, body, err := readBatchFile(h.spool.getPath(entry.index))
			h.requireNoError(err)
			if len(body) == 0 && header.Source == "host/tailer" {
				watermarks = append(watermarks, header.watermark-1e18)
			}
		}
		if !slices.Equal(watermarks, expected) {
			t.Errorf("steps=%q: watermarks=%v, expected %v", steps, watermarks, expected)
		}
	}
}

func TestAgentRefusesItsOwnBatches(t *testing.T) {
	h := newHarness(t)
	for _, testCase := range []struct {
		source, session, formerSource string
		isRefused                     bool
	}{{"host", h.spool.stream.Name, "", true}, {"host/tailer", "", "host", true}, {"host", "application", "", false}} {
		request := newLogRequest(1e18, "")
		request.Source, request.Session, request.FormerSource = testCase.source, testCase.session, testCase.formerSource
		if _, err := h.receiveRequests().Write(t.Context(), request); (err != nil) != testCase.isRefused {
			t.Errorf("%+v: error=%v", testCase, err)
		}
	}
}

func TestOnlyAnOldWatermarkNeedsALookupAtTheAgentSource(t *testing.T) {
	h := newHarness(t)
	h.spool.tracker.startedAt = time.Now().Add(-2 * time.Hour)
	for _, age := range []time.Duration{2 * time.Hour, 0} {
		request := newLogRequest(1e18+int64(age)+1, "")
		request.Source, request.Watermark, request.HasWatermark = "tailer", time.Now().Add(-age).UnixNano(), true
		h.receiveRequests(request)
	}
	h.deliver()
	h.requireHeaderValues([]string{"X-Former-Source-Id"}, "host", "")
}

func TestIdentifiersWithControlCharactersAreDelivered(t *testing.T) {
	h, request := newHarness(t), newLogRequest(1e18, "")
	request.Source, request.Session, request.Watermark, request.HasWatermark = "a\tb", "\xff\u0085", 7, true
	h.receiveRequests(request)
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Id", "X-Source-Session"}, `host/"a\tb" "\xff\u0085"`)
}

func TestBatchAfterARestartHasAWatermarkAndIsNotSpread(t *testing.T) {
	h := newHarness(t)
	h.reopen()
	h.receiveRequests(newLogRequest(1e18+1, ""))
	h.deliver()
	h.requireHeaderValues([]string{"X-Watermark"}, fmt.Sprint(int64(earliestWatermark)))
}

func TestRetryKeepsTheSourceOfItsFirstAttempt(t *testing.T) {
	h := newHarness(t)
	plain, declared := newLogRequest(1e18+1, ""), newLogRequest(1e18+2, "")
	declared.Source, declared.Watermark, declared.HasWatermark = "tailer", 7, true
	for index, source := range []string{"pod-1", "pod-2", "pod-3"} {
		h.source = source
		h.reopen()
		h.receiveRequests(plain, declared, newLogRequest(1e18+3+int64(index), ""))
		h.store.headers = nil
		h.deliver()
		h.requireHeaderValues([]string{"X-Source-Id"}, "pod-1", "pod-1/tailer", source)
	}
}

func TestUniqueRequestsNameTheSourceOfAnAgentOfRelease030(t *testing.T) {
	h := newHarness(t)
	declared, ambiguous := newLogRequest(1e18+2, ""), newLogRequest(1e18, "1")
	declared.Source, declared.Watermark, declared.HasWatermark = "tailer", 7, true
	h.source = "other"
	for _, expected := range []string{"host", "host", ""} {
		if expected == "" {
			path := filepath.Join(filepath.Dir(h.directory), runDirectoryName, unrecordedSourceFileName)
			h.requireNoError(os.Chtimes(path, time.Time{}, time.Now().Add(-unrecordedSourceLifetime)))
		}
		h.reopen()
		h.receiveRequests(newLogRequest(1e18+1, ""), declared, ambiguous)
		h.reopen()
		h.store.headers = nil
		h.deliver()
		h.requireHeaderValues([]string{"X-Former-Source-Id"}, expected, cmp.Or(expected, "other"), "")
	}
}

// Before cluster version 4, the store ignores a former source that is no prefix of the source.
func TestRetryKeepsTheSourceThatItHadInAnAgentOfRelease030(t *testing.T) {
	h := newHarness(t)
	h.store.isRelease030 = true
	h.receiveRequests(newLogRequest(1e18+1, ""))
	h.deliver()
	h.requireNoError(os.RemoveAll(filepath.Join(filepath.Dir(h.directory), runDirectoryName))) // 0.3.0 wrote none.
	h.source = "other"
	h.reopen()
	h.receiveRequests(newLogRequest(1e18+1, ""))
	h.deliver()
	var violation error
	if sources := h.listHeaderValues("X-Source-Id"); slices.Contains(sources, h.source) {
		violation = fmt.Errorf("the attempts of one request have sources=%q", sources)
	}
	knownbugtest.ExpectFailure(t, "agent_upgrade_with_new_source_doubles_retries", violation)
}

func TestRejectionByTheAgentHidesNoneByTheStore(t *testing.T) {
	for _, isLimitRaised := range []bool{false, true} {
		h := newHarness(t)
		h.store.tenant, h.store.rejectedCount = "cards", 1
		attributeCount := testMaxAttributes + 1
		if isLimitRaised { // Until its first contact, the agent has the lower default.
			attributeCount = testMaxAttributes
		}
		h.receiveRequests(ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, Body: []byte(
			`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}, {"attributes": [{}` +
				strings.Repeat(",{}", attributeCount-1) + `]}]}]}]}`)})
		h.deliver()
		if files := h.spool.quarantine.files; (len(files) == 1) != isLimitRaised {
			t.Errorf("is_limit_raised=%t: quarantined=%v", isLimitRaised, files)
		}
	}
}

func TestAgentRefusesABatchAboveTheDecodedLimitOfTheStore(t *testing.T) {
	h := newHarness(t)
	h.store.tenant, h.store.maxDecodedBytes = "cards", 1000
	h.contactStore()
	_, err := h.receiveRequests().Write(t.Context(), ingest.Request{Signal: model.Logs, Syntax: otlp.SyntaxJSON, Body: []byte(
		`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}` + strings.Repeat(",{}", 100) + `]}]}]}`)})
	if !model.HasCode(err, model.CodeTooLarge) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeTooLarge)
	}
}

func TestSourceThatCannotBeDeliveredStopsTheAgent(t *testing.T) {
	for _, source := range []string{"host\n", "\xff", strings.Repeat("h", maxIdentifierBytes+1)} {
		if options := (Options{HTTPAddress: "127.0.0.1:0", Source: source}); options.applyDefaults() == nil {
			t.Errorf("source=%.20q is accepted", source)
		}
	}
}

func TestWatermarkPassesABatchThatOnlyTheFormerAgentAcknowledged(t *testing.T) {
	// A number is a batch whose watermark is its sequence. Those above 19 were created after the agent's start.
	for steps, expected := range map[string]int64{
		"11 13 timeout 14":                    14,
		"11 timeout 13 timeout 14":            14,
		"11 13 15 timeout 16":                 16,
		"2 timeout 4 restart 5 timeout 6":     6,
		"11 13 minute 14":                     0,
		"11 timeout 13 14":                    0,
		"11 13 timeout 15 minute 16":          0,
		"18 20 22 timeout 21":                 21,
		"18 20 22 timeout timeout timeout 23": 0,
		"20 22 timeout 23":                    0,
	} {
		synctest.Test(t, func(t *testing.T) {
			streams := &declaredStreams{files: sequenceFiles{t.TempDir()}, startTime: 19}
			var header batchHeader
			for step := range strings.FieldsSeq(steps) {
				switch sequence, _ := strconv.ParseInt(step, 10, 64); step {
				case "restart":
					streams = &declaredStreams{files: streams.files, startTime: 19}
				case "minute":
					time.Sleep(time.Minute)
				case "timeout":
					time.Sleep(uncertainGapTimeout + time.Second)
				default:
					request := &ingest.Request{
						Source: "tailer", Sequence: uint64(sequence), Watermark: sequence, HasWatermark: true,
					}
					var err error
					if header, err = streams.selectStream(request, "host"); err != nil {
						t.Fatal(err)
					}
					streams.observeRequest(request, header)
				}
			}
			if header.watermark != expected {
				t.Errorf("steps=%q: watermark=%d, expected %d", steps, header.watermark, expected)
			}
		})
	}
}

func TestRefusedRequestTakesTheSourceOfTheNextRun(t *testing.T) {
	h, request := newHarness(t), newLogRequest(1e18+1, "")
	h.spool.sizeBytes = testLimitBytes
	if _, err := h.receiveRequests().Write(t.Context(), request); !model.HasCode(err, model.CodeRateLimited) {
		t.Fatalf("error=%v, expected code=%s", err, model.CodeRateLimited)
	}
	h.source = "next"
	h.reopen()
	h.receiveRequests(request)
	h.deliver()
	h.requireHeaderValues([]string{"X-Source-Id"}, "next")
}

func TestLogWithoutATimeKeepsTheReceiveTimeOfAnEarlierBuffer(t *testing.T) {
	h, request := newHarness(t), newLogRequest(0, "")
	request.ReceiveTime = time.Now().Add(-10 * time.Minute).UnixNano()
	h.receiveRequests(request)
	h.deliver()
	h.requireHeaderValues([]string{"X-Receive-Time"}, fmt.Sprint(request.ReceiveTime))
}
