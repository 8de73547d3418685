package shard

import (
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestRemoteWriteMetadataHasNoOrigin(t *testing.T) {
	body, err := (&prompb.WriteRequest{
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: "up", Help: "Up."}},
	}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	options := otlp.Options{Format: otlp.FormatRemoteWrite1, Version: otlp.Version, ReceiveTime: 1e18}
	payload := Payload{Body: body, Options: options}
	batch, err := DecodeBatch(&Metadata{Stream: model.StreamKey{Signal: model.Metrics}}, payload, body)
	if err != nil {
		t.Fatal(err)
	}
	defer batch.Discard()
	batch.setDelivery(1)
	if origins := batch.entry.header.Origins; batch.Counts.RecordCount != 1 || len(origins) > 0 {
		t.Errorf("record_count=%d origins=%q, expected 1 and none", batch.Counts.RecordCount, origins)
	}
}
