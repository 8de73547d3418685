package query

import (
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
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
