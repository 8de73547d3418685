package shard

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestOversizedBatchIsADuplicateOrRefused(t *testing.T) {
	refusal := model.Errorf(model.CodeTooLarge, "the decoded batch is too large")
	for name, metadata := range map[string]Metadata{"content": {}, "ID": {BatchID: "a"}, "number": {Sequence: 1}} {
		cluster := newTestCluster(t)
		source := newTestBatch(metadata, strings.Repeat("a", discardedChunkBytes), time.Second, 2*time.Second)
		sendOversized := func(source testBatch) (Receipt, error) {
			payload := cluster.decodeBatch(source).entry.payload
			return cluster.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
				return DecodeOversizedBatch(&source.Metadata, payload, payload.Body, refusal)
			})
		}
		if _, err := sendOversized(source); !model.HasCode(err, model.CodeTooLarge) {
			t.Errorf("%s: the first attempt has error=%v, expected code=%s", name, err, model.CodeTooLarge)
		}
		if cluster.mustSend(t, source).IsDuplicate {
			t.Errorf("%s: a refused batch makes a later attempt a duplicate", name)
		}
		for range 2 {
			if receipt, err := sendOversized(source); err != nil || !receipt.IsDuplicate {
				t.Errorf("%s: the retry has receipt=%+v error=%v, expected a duplicate", name, receipt, err)
			}
			cluster.flushAndRelease(t)
		}
		source.body += "b"
		if _, err := sendOversized(source); !model.HasCode(err, model.CodeTooLarge) {
			t.Errorf("%s: another payload has error=%v, expected code=%s", name, err, model.CodeTooLarge)
		}
	}
}

func TestOversizedBatchWithAHugeRowIsRefusedBeforeThatIsBuilt(t *testing.T) {
	const symbolBytes, labelCount = 2 << 20, 120
	request := writev2.Request{
		Symbols:    []string{"", "__name__", strings.Repeat("a", symbolBytes)},
		Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 1}, Samples: []writev2.Sample{{Timestamp: 1}}}},
	}
	for index := range labelCount {
		series := &request.Timeseries[0]
		series.LabelsRefs = append(series.LabelsRefs, uint32(len(request.Symbols)), 2)
		request.Symbols = append(request.Symbols, fmt.Sprint("label_", index))
	}
	body, err := request.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	metadata, refusal := Metadata{Stream: testStream}, model.Errorf(model.CodeTooLarge, "the decoded batch is too large")
	metadata.Stream.Signal = model.Metrics
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = DecodeOversizedBatch(&metadata, Payload{Body: body, Options: otlp.Options{Format: otlp.FormatRemoteWrite2}},
		body, refusal)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, refusal) ||
		allocatedBytes > symbolBytes*labelCount/2 {
		t.Errorf("allocated_bytes=%d error=%v, expected the refusal without the row", allocatedBytes, err)
	}
}

func TestOversizedBatchIsDividedOnlyIfNoRowIsStored(t *testing.T) {
	refusal := model.Errorf(model.CodeTooLarge, "the decoded batch is too large")
	for _, bodyBytes := range []int{1, discardedChunkBytes} { // The rows are in the last chunk, or in earlier ones.
		for storedCount, expectedCode := range []model.Code{model.CodeTooLarge, model.CodeConflict, ""} {
			cluster := newTestCluster(t)
			source := newTestBatch(Metadata{BatchID: "a"}, strings.Repeat("a", bodyBytes), time.Second, time.Minute)
			cluster.mustSend(t, source)
			cluster.flushAndRelease(t)
			cluster.expireRows(t, source.recordTimes[:2-storedCount], source.recordTimes[2-storedCount:])
			manager, payload := cluster.leader.replica.manager, cluster.decodeBatch(source).entry.payload
			receipt, err := manager.Append(t.Context(), Route{}, func() (*Batch, error) {
				return DecodeOversizedBatch(&source.Metadata, payload, payload.Body, refusal)
			})
			if receipt.IsDuplicate != (expectedCode == "") || !receipt.IsDuplicate && !model.HasCode(err, expectedCode) {
				t.Errorf("body_bytes=%d stored_count=%d: is_duplicate=%t error=%v, expected code=%q",
					bodyBytes, storedCount, receipt.IsDuplicate, err, expectedCode)
			}
		}
	}
}
