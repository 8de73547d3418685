package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// A retry is a duplicate only if it has the source of the original.
func TestEarlierGzipBatchesDoNotChangeTheDerivedSource(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for _, node := range cluster.Nodes {
		for number, hosts := range strings.Fields("a a a a a a,a b b b b b b,a b") {
			payload := formatLogs(fmt.Sprint(node.Name, " batch ", number), strings.Split(hosts, ",")...)
			status := sendLogs(t, node, convertToGzip(t, payload),
				"Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")
			retryStatus := sendLogs(t, node, payload)
			if !strings.HasPrefix(status, "200") || !strings.HasPrefix(retryStatus, "200 duplicate") {
				t.Errorf("batch=%d on node=%s got status=%q and retry_status=%q, expected 200 and a duplicate",
					number, node.Name, status, retryStatus)
			}
		}
	}
}

func TestBodyOfSeveralFramesHasTheShardOfItsPayload(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for number := range 8 {
		if number == 4 {
			obtainSpreadLease(t, cluster.Nodes[0], "a")
		}
		request := formatLogs(fmt.Sprint(number, strings.Repeat("x", 20_000)), "a", "b")
		payload, err := otlp.ConvertJSON(model.Logs, []byte(request))
		if err != nil {
			t.Fatal(err)
		}
		var gzipBody, zstdBody bytes.Buffer
		for frame := range slices.Chunk(payload, 16<<10) {
			zstdBody.Write(zstd.EncodeTo(nil, frame))
			writer := gzip.NewWriter(&gzipBody)
			_, _ = writer.Write(frame) // A bytes.Buffer returns no error.
			_ = writer.Close()
		}
		node := cluster.Nodes[number%len(cluster.Nodes)]
		sendLogs(t, node, strings.Replace(request, "xx", "yy", 1), "X-Source-Id", "gateway") // It gives node the hint of a lease.
		sendLogs(t, node, request, "X-Source-Id", "gateway")
		for encoding, body := range map[string]string{"gzip": gzipBody.String(), "zstd": zstdBody.String()} {
			status := sendLogs(t, node, body,
				"X-Source-Id", "gateway", "Content-Type", "application/x-protobuf", "Content-Encoding", encoding)
			if !strings.HasPrefix(status, "200 duplicate") {
				t.Errorf("batch=%d with encoding=%s got status=%q, expected a duplicate", number, encoding, status)
			}
		}
	}
}

func TestReusedBatchIDOfAGatewayConflictsAtAnySize(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for number := range 4 {
		headers := []string{"X-Source-Id", "gateway", "X-Batch-Id", fmt.Sprint(number)}
		sendLogs(t, cluster.Nodes[0], formatLogs("small", "a", "b"), headers...)
		status := sendLogs(t, cluster.Nodes[1], formatLogs(strings.Repeat("x", 20_000), "a", "b"), headers...)
		if status != "409" {
			t.Errorf("the reuse of batch_id=%d got status=%q, expected 409", number, status)
		}
	}
}

func TestNumberedBatchesWithoutASourceDoNotBlockTheirSender(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for _, step := range []struct{ session, sequence, payload, expected string }{
		{"heartbeat-first", "1", "{}", "400"},
		{"heartbeat-first", "1", formatLogs("1", "a"), "200"},
		{"heartbeat-first", "2", formatLogs("2", "a"), "200"},
		{"heartbeat-first", "2", formatLogs("2", "a"), "200 duplicate 2"},
		{"mixed-hosts", "1", formatLogs("1", "a", "b"), "200"},
		{"mixed-hosts", "2", "{}", "200"},
		{"host-first", "1", formatLogs("1", "a"), "200"},
		{"host-first", "2", "{}", "400"},
		{"host-first", "2", formatLogs("2", "a"), "200"},
		{"overtaken", "2", formatLogs("2", "a"), "503 1"},
	} {
		status := sendLogs(t, cluster.Nodes[0], step.payload,
			"X-Source-Session", step.session, "X-Batch-Sequence", step.sequence)
		if !strings.HasPrefix(status, step.expected) {
			t.Errorf("session=%s sequence=%s got status=%q, expected %q",
				step.session, step.sequence, status, step.expected)
		}
	}
}

func TestOvertakingBatchIsNotStoredInTheStreamOfAnotherSender(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for _, session := range []string{"", "shared"} {
		for _, step := range []struct{ host, sequence, expected string }{
			{"", "1", "200"}, {"b", "2", "503 1"}, {"b", "1", "200"}, {"b", "2", "200"}, {"b", "3", "200"}, {"", "2", "200"},
		} {
			status := sendLogs(t, cluster.Nodes[0], formatLogs(step.sequence, step.host),
				"X-Source-Session", session, "X-Batch-Sequence", step.sequence)
			if !strings.HasPrefix(status, step.expected) {
				t.Errorf("session=%q host=%q sequence=%s got status=%q, expected %q",
					session, step.host, step.sequence, status, step.expected)
			}
		}
	}
}

// Release 0.3.0 converts both requests to the same payload, so its batch index has the key of the first.
func TestJSONRecordsUnderAnUnknownKeyDoNotChangeTheBatchIdentity(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	original := strings.Replace(formatLogs("paid", "a"), `"scopeLogs":[`, `"scopeLogs":[{},`, 1)
	retry := strings.Replace(original, `[{},`, `[{"logs":[{}]},`, 1)
	for _, source := range []string{"", "named"} {
		sendLogs(t, cluster.Nodes[0], original, "X-Source-Id", source, "X-Batch-Id", "1")
		status := sendLogs(t, cluster.Nodes[0], retry, "X-Source-Id", source, "X-Batch-Id", "1")
		if !strings.HasPrefix(status, "200 duplicate") {
			t.Errorf("source=%q: the retry got status=%q, expected a duplicate", source, status)
		}
	}
}

func TestRetriesOfBatchesThatRelease030Stored(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	watermark := fmt.Sprint(startTime.UnixNano())
	for _, testCase := range []struct {
		name, payload                 string
		originalHeaders, retryHeaders []string
	}{
		{"anonymous first heartbeat", "{}",
			[]string{"X-Source-Id", "@unnamed", "X-Batch-Sequence", "1"}, []string{"X-Batch-Sequence", "1"}},
		{"request with a watermark through an agent", formatLogs("paid", "a"),
			[]string{"X-Source-Id", "dc/agent", "X-Batch-Id", "digest"},
			[]string{
				"X-Source-Id", "dc/agent/tailer", "X-Former-Source-Id", "dc/agent", "X-Batch-Id", "digest",
				"X-Watermark", watermark,
			}},
		{"agent with a new source", formatLogs("paid", "b"),
			[]string{"X-Source-Id", "old-pod", "X-Batch-Id", "digest"},
			[]string{"X-Source-Id", "new-pod", "X-Former-Source-Id", "old-pod", "X-Batch-Id", "digest"}},
	} {
		sendLogs(t, cluster.Nodes[0], testCase.payload, testCase.originalHeaders...)
		for _, node := range cluster.Nodes {
			if status := sendLogs(t, node, testCase.payload, testCase.retryHeaders...); status != "200 duplicate 1" {
				t.Errorf("%s: the retry on node=%s got status=%q, expected a duplicate", testCase.name, node.Name, status)
			}
		}
	}
}

func TestStreamWithoutASourceTakesBatchesOfAnyHost(t *testing.T) {
	t.Parallel()
	_, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for _, batches := range []string{
		"a b heartbeat a,b", "heartbeat heartbeat a heartbeat b", "a,b a heartbeat",
		"zürich heartbeat b", "a_ heartbeat b", "a| heartbeat b",
	} {
		stream := connection.NewStream(client.StreamKey{Signal: client.Logs, Session: client.NewSession()})
		var expectedSequence uint64
		for index, hosts := range strings.Fields(batches) {
			payload := client.Payload{Watermark: startTime}
			if hosts = strings.NewReplacer("_", " ", "|", "\n").Replace(hosts); hosts != "heartbeat" {
				request := formatLogs(fmt.Sprint(batches, index), strings.Split(hosts, ",")...)
				payload.Body, _ = otlp.ConvertJSON(model.Logs, []byte(request)) // The request is valid.
			}
			if expectedSequence > 0 || payload.Body != nil {
				expectedSequence++
			}
			acknowledgement, err := stream.Send(ctx, payload)
			if err != nil || expectedSequence > 0 && acknowledgement.Sequence != expectedSequence {
				t.Fatalf("batches=%q index=%d: acknowledgement=%+v error=%v, expected sequence=%d",
					batches, index, acknowledgement, err, expectedSequence)
			}
		}
	}
}
