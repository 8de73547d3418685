package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestRecordsShowEventsBucketsAndExemplars(t *testing.T) {
	attributes := []*commonpb.KeyValue{{Key: "k",
		Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: 1 << 60}}}}
	testCases := []struct {
		name           string
		signal         model.Signal
		kind           any
		extra          proto.Message
		expectedSuffix string
	}{
		{
			"span", model.Traces, 1,
			&tracepb.Span{
				Events: []*tracepb.Span_Event{{TimeUnixNano: 1e9, Name: "retry", Attributes: attributes}, {}},
				Links:  []*tracepb.Span_Link{{SpanId: []byte{0xab}}},
			},
			`"events":[{"time":"1970-01-01T00:00:01Z","name":"retry","attributes":{"k":"1152921504606846976"}},{}],` +
				`"links":[{"span_id":"ab"}]}`,
		},
		{
			"exponential histogram", model.Metrics, block.ExponentialHistogram,
			&metricspb.ExponentialHistogramDataPoint{
				Scale: -2, ZeroCount: 3, Positive: &metricspb.ExponentialHistogramDataPoint_Buckets{Offset: -1,
					BucketCounts: []uint64{4, 0, 5}},
				Exemplars: []*metricspb.Exemplar{{Value: &metricspb.Exemplar_AsInt{AsInt: -7}}},
			},
			`"scale":-2,"zero_count":3,"positive_buckets":{"offset":-1,"counts":[4,0,5]},"exemplars":[{"value":-7}]}`,
		},
		{
			"summary", model.Metrics, block.Summary,
			&metricspb.SummaryDataPoint{QuantileValues: []*metricspb.SummaryDataPoint_ValueAtQuantile{{Quantile: 0.5,
				Value: 2}}},
			`"quantiles":[{"q":0.5,"value":2}]}`,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			extra, err := proto.Marshal(testCase.extra)
			if err != nil {
				t.Fatal(err)
			}
			engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", testCase.signal,
				blocktest.Row{"kind": testCase.kind, "extra": extra})})
			result, err := executeJSON(t, engine, `{"signal":"`+testCase.signal.String()+`"}`)
			if err != nil {
				t.Fatal(err)
			}
			if actual := string(result.Rows[0].JSON); !strings.HasSuffix(actual, testCase.expectedSuffix) {
				t.Errorf("record=%s, expected the suffix %s", actual, testCase.expectedSuffix)
			}
		})
	}
}

func TestEventsAreFields(t *testing.T) {
	newEvent := func(name string, keysAndValues ...string) *tracepb.Span_Event {
		event := &tracepb.Span_Event{Name: name}
		for pair := range slices.Chunk(keysAndValues, 2) {
			event.Attributes = append(event.Attributes, &commonpb.KeyValue{Key: pair[0],
				Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: pair[1]}}})
		}
		return event
	}
	newEvaluation := func(flag, variant string) *tracepb.Span_Event {
		return newEvent("flag", "feature_flag.key", flag, "feature_flag.result.variant", variant)
	}
	var spans []blocktest.Row
	for _, events := range [][]*tracepb.Span_Event{
		{newEvaluation("cart", "on"), newEvaluation("theme", "off")},
		{newEvaluation("cart", "off"), newEvaluation("theme", "on"), newEvent("exception", "exception.type", "Timeout")},
		{newEvaluation("cart", "on"), newEvaluation("cart", "on")},
		nil,
	} {
		extra, err := proto.Marshal(&tracepb.Span{Events: events})
		if err != nil {
			t.Fatal(err)
		}
		spans = append(spans, blocktest.Row{"extra": extra})
	}
	engine := newMemoryEngine([]*block.Block{
		blocktest.Build("tenant", model.Traces, spans...),
		blocktest.Build("tenant", model.Logs, blocktest.Row{},
			blocktest.Row{"extra": wire.AppendDelimitedField(nil, 12, "app.crash")}),
	})
	for _, testCase := range []struct {
		signal, field, value string
		expectedCount        float64
	}{
		{"logs", "event_name", `"app.crash"`, 1},
		{"traces", "event_name", `"flag"`, 3},
		{"traces", "event_name", `"exception"`, 1},
		{"traces", "event_name", "null", 1},
		{"traces", "event.exception.type", `"Timeout"`, 1},
		{"traces", "event.feature_flag.key", `"theme"`, 2},
		{"traces", "feature_flag.cart", `"on"`, 2},
		{"traces", "feature_flag.theme", `"on"`, 1},
	} {
		result, err := executeJSON(t, engine, fmt.Sprintf(
			`{"signal":%q,"filter":[{"field":%q,"op":"=","value":%s}],"aggregates":[{"op":"count"}]}`,
			testCase.signal, testCase.field, testCase.value))
		if err != nil || result.Rows[0].Values[0] != testCase.expectedCount {
			t.Errorf("%+v: result=%+v, error=%v", testCase, result, err)
		}
	}
}
