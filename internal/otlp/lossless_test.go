package otlp_test

import (
	"context"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
	"github.com/epochstore/epochstore/internal/part"
)

var recordTimes = model.TimeRange{Start: 1_800_000_000e9, End: 1_800_000_100e9}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func expectRecords(t *rapid.T, stage string, signal model.Signal, expected []string, blocks ...*block.Block) {
	var payloads [][]byte
	for _, source := range blocks {
		if err := source.Validate(); err != nil {
			t.Fatalf("%s: %v", stage, err)
		}
		payloads = append(payloads, otlp.AppendRows(nil, source, 0, source.RowCount))
	}
	if difference := cmp.Diff(expected, mustSucceed(otlptest.ListRecords(signal, payloads...))); difference != "" {
		t.Fatalf("records from %s (-expected +actual):\n%s", stage, difference)
	}
}

func openPart(file part.File) *part.Reader {
	return mustSucceed(
		part.Open(context.Background(), part.MemorySource(file.Data), int64(len(file.Data)), file.TailBytes))
}

func readBlocks(readers []*part.Reader) (blocks []*block.Block) {
	for _, reader := range readers {
		for index := range reader.ListBlocks() {
			blocks = append(blocks, mustSucceed(reader.ReadBlock(context.Background(), index, nil)))
		}
	}
	return blocks
}

func TestEveryFieldSurvivesMemtableFlushAndMerge(t *testing.T) {
	for _, signal := range model.Signals {
		t.Run(signal.String(), rapid.MakeCheck(func(t *rapid.T) {
			var payloads [][]byte
			var flushedReaders, mergedReaders []*part.Reader
			memtable := block.NewBuilder("tenant", signal)
			for index, request := range rapid.SliceOfN(otlptest.GenerateRequest(signal, recordTimes), 1, 3).Draw(t,
				"requests") {
				payloads = append(payloads, otlptest.Marshal(request))
				batch := mustSucceed(otlp.Decode(payloads[index], otlp.Options{Signal: signal, Tenant: "tenant"}))
				if batch.RejectedCount > 0 {
					t.Fatalf("rejected a valid record: %s", batch.RejectedMessage)
				}
				memtable.AppendRecords(batch.Records, uint64(index))
				flushedReaders = append(flushedReaders,
					openPart(mustSucceed(part.Encode([]*block.Block{batch.Records.ToBlock()}, part.Options{}))))
				batch.Release()
			}
			expected := mustSucceed(otlptest.ListRecords(signal, payloads...))
			expectRecords(t, "the memtable", signal, expected, memtable.Snapshot())
			expectRecords(t, "the RPC encoding", signal, expected,
				mustSucceed(block.Decode(memtable.Snapshot().AppendEncoded(nil))))
			expectRecords(t, "flushed parts", signal, expected, readBlocks(flushedReaders)...)
			var inputs []part.MergeInput
			for _, reader := range flushedReaders {
				inputs = append(inputs, part.MergeInput{Reader: reader})
			}
			err := part.Merge(context.Background(), inputs, part.MergeOptions{}, func(file part.File) error {
				mergedReaders = append(mergedReaders, openPart(file))
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			expectRecords(t, "merged parts", signal, expected, readBlocks(mergedReaders)...)
		}))
	}
}

// convertWithCollector returns the JSON and the protobuf that the OpenTelemetry Collector writes for payload.
func convertWithCollector(signal model.Signal, payload []byte) (json, protobuf []byte) {
	switch signal {
	case model.Metrics:
		json = mustSucceed(new(pmetric.JSONMarshaler).MarshalMetrics(
			mustSucceed(new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(payload))))
		return json, mustSucceed(new(pmetric.ProtoMarshaler).MarshalMetrics(
			mustSucceed(new(pmetric.JSONUnmarshaler).UnmarshalMetrics(json))))
	case model.Traces:
		json = mustSucceed(
			new(ptrace.JSONMarshaler).MarshalTraces(mustSucceed(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(payload))))
		return json, mustSucceed(
			new(ptrace.ProtoMarshaler).MarshalTraces(mustSucceed(new(ptrace.JSONUnmarshaler).UnmarshalTraces(json))))
	default:
		json = mustSucceed(
			new(plog.JSONMarshaler).MarshalLogs(mustSucceed(new(plog.ProtoUnmarshaler).UnmarshalLogs(payload))))
		return json, mustSucceed(
			new(plog.ProtoMarshaler).MarshalLogs(mustSucceed(new(plog.JSONUnmarshaler).UnmarshalLogs(json))))
	}
}

func TestJSONStoresTheSameRecordsAsProtobuf(t *testing.T) {
	for _, signal := range model.Signals {
		t.Run(signal.String(), rapid.MakeCheck(func(t *rapid.T) {
			json, protobuf := convertWithCollector(signal,
				otlptest.Marshal(otlptest.GenerateRequest(signal, recordTimes).Draw(t, "request")))
			expected := mustSucceed(otlptest.ListRecords(signal, protobuf))
			options := otlp.Options{Signal: signal}
			expectRecords(t, "the Collector's protobuf",
				signal, expected, mustSucceed(otlp.Decode(protobuf, options)).Records.ToBlock())
			expectRecords(t, "JSON", signal, expected,
				mustSucceed(otlp.Decode(mustSucceed(otlp.ConvertJSON(signal, json)), options)).Records.ToBlock())
		}))
	}
}

// FuzzDecode checks that any payload is refused or gives a valid block, and that OTLP rows survive AppendRows.
func FuzzDecode(f *testing.F) {
	for _, signal := range model.Signals {
		for seed := range 8 {
			f.Add(otlptest.Marshal(otlptest.GenerateRequest(signal, recordTimes).Example(seed)),
				uint8(otlp.FormatOTLP), uint8(signal))
		}
	}
	f.Add(newRemoteWrite1(), uint8(otlp.FormatRemoteWrite1), uint8(model.Metrics))
	f.Add(newRemoteWrite2(), uint8(otlp.FormatRemoteWrite2), uint8(model.Metrics))
	f.Fuzz(func(t *testing.T, payload []byte, format, signal uint8) {
		options := otlp.Options{
			Format: otlp.Format(format % 3), Signal: model.Signal(signal % 3), ReceiveTime: recordTimes.Start,
		}
		otlp.DeriveSource(options.Format, payload)
		batch, err := otlp.Decode(payload, options)
		if err != nil {
			if model.AsError(err).IsRetryable() {
				t.Fatalf("Decode() = %v, expected a permanent error", err)
			}
			return
		}
		defer batch.Release()
		if err := batch.Records.ToBlock().Validate(); err != nil {
			t.Fatal(err)
		}
		data := otlp.AppendRows(nil, batch.Records.ToBlock(), 0, batch.Records.RowCount())
		if options.Format == otlp.FormatOTLP && batch.RejectedCount == 0 {
			expected := blocktest.FormatRows(batch.Records.ToBlock())
			actual := blocktest.FormatRows(mustSucceed(otlp.Decode(data, options)).Records.ToBlock())
			if !slices.Equal(expected, actual) {
				t.Fatalf("rows after AppendRows (-expected +actual):\n%s", cmp.Diff(expected, actual))
			}
		}
	})
}

func FuzzConvertJSON(f *testing.F) {
	for _, signal := range model.Signals {
		for seed := range 4 {
			json, _ := convertWithCollector(signal,
				otlptest.Marshal(otlptest.GenerateRequest(signal, recordTimes).Example(seed)))
			f.Add(json, uint8(signal))
		}
	}
	f.Fuzz(func(t *testing.T, json []byte, signalNumber uint8) {
		signal := model.Signal(signalNumber % 3)
		if payload, err := otlp.ConvertJSON(signal, json); err == nil {
			if _, err := otlp.Decode(payload, otlp.Options{Signal: signal}); err != nil {
				t.Fatalf("Decode(ConvertJSON(%q)) = %v", json, err)
			}
		} else if !model.HasCode(err, model.CodeInvalidArgument) {
			t.Fatalf("ConvertJSON(%q) = %v, expected invalid_argument", json, err)
		}
	})
}
