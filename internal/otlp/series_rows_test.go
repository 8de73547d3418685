package otlp_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Coverage measures the cadence and the delay of a target by these rows.
func TestSeriesRowsOmitExemplarsWithoutASample(t *testing.T) {
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		{Exemplars: []prompb.Exemplar{{Timestamp: 1}}},
		{
			Samples:   []prompb.Sample{{Timestamp: 3}, {Timestamp: 4}},
			Exemplars: []prompb.Exemplar{{Timestamp: 2}, {Timestamp: 5}},
		},
		{Exemplars: []prompb.Exemplar{{Timestamp: 6}, {Timestamp: 7}}},
		{Samples: []prompb.Sample{{Timestamp: 8, Value: math.Float64frombits(otlp.StaleNaN)}}},
		{Histograms: []prompb.Histogram{{Timestamp: 9}}},
		{Exemplars: []prompb.Exemplar{{Timestamp: 10}}},
	}}
	for index := range request.Timeseries {
		request.Timeseries[index].Labels = []prompb.Label{{Name: "__name__", Value: "requests_total"}}
	}
	payload, _ := request.Marshal()
	batch, err := otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1, Signal: model.Metrics})
	if err != nil {
		t.Fatal(err)
	}
	var timesMillis []int64
	for rows := range batch.Records.SeriesRows() {
		for _, timeNanos := range rows.Times {
			timesMillis = append(timesMillis, timeNanos/1e6)
		}
	}
	if expected := []int64{3, 4, 8, 9}; !slices.Equal(timesMillis, expected) {
		t.Errorf("times=%v, expected %v", timesMillis, expected)
	}
}
