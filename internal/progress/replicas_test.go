package progress

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/otlp"
)

func TestRedundantServersShareAnOrigin(t *testing.T) {
	for label, expectedCount := range map[string]int{"prometheus_replica": 1, "cluster": 2} {
		builder := NewBuilder()
		for index, server := range []string{"first", "second"} {
			payload, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
				Labels: []prompb.Label{
					{Name: "__name__", Value: "up"}, {Name: "instance", Value: "host"}, {Name: label, Value: server},
				},
				Samples: []prompb.Sample{{Value: 1, Timestamp: testStartTime/1e6 + int64(index)}},
			}}}).Marshal()
			if err != nil {
				t.Fatal(err)
			}
			batch, err := otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1})
			if err != nil {
				t.Fatal(err)
			}
			builder.AddRun(Collect(batch.Records,
				Delivery{MaxTime: math.MaxInt64, Instance: server, IsScraped: true, IsRemoteWrite: true}))
		}
		if origins := slices.Collect(builder.Finish().Origins()); len(origins) != expectedCount {
			t.Errorf("label=%s: origins=%+v, expected %d", label, origins, expectedCount)
		}
	}
}
