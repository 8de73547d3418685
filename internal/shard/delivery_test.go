package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/wire"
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

func TestEachNamedPrometheusHasItsOwnOrigins(t *testing.T) {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: []prompb.Label{
			{Name: "__name__", Value: "up"}, {Name: "instance", Value: "localhost:8080"}, {Name: "job", Value: "ledger"},
		},
		Samples: []prompb.Sample{{Timestamp: 1e12, Value: 1}},
	}}}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	for source, expected := range map[string]string{"": "localhost:8080", "host-1": "localhost:8080@host-1"} {
		metadata := Metadata{
			Stream:      model.StreamKey{Source: cmp.Or(source, "localhost:8080"), Signal: model.Metrics},
			IsAnonymous: source == "",
		}
		options := otlp.Options{Format: otlp.FormatRemoteWrite1, Version: otlp.Version, ReceiveTime: 1e18}
		batch, err := DecodeBatch(&metadata, Payload{Body: body, Options: options}, body)
		if err != nil {
			t.Fatal(err)
		}
		batch.setDelivery(1)
		actual := formatOrigins(newRunList(1, batch.entry.header.Origins))
		if len(actual) != 1 || actual[0] != "ledger/"+expected+"@1000000000000000000" {
			t.Errorf("source=%q has origins=%q, expected instance=%q", source, actual, expected)
		}
		batch.Discard()
	}
}

// A comparison of the two equal resources for each marker reads 16 TB, which exceeds the timeout of the tests.
func TestStalenessMarkersDoNotCompareTheirResource(t *testing.T) {
	const markerCount = 1 << 20
	resource := block.AppendKeyValue(nil, 1, "description", block.NewString(strings.Repeat("d", 16<<20)))
	marker := wire.AppendDelimitedField(nil, 1,
		wire.AppendVarintField(wire.AppendFixed64Field(nil, 3, 1e18), 8, block.FlagNoRecordedValue))
	var body []byte
	for _, count := range []int{1, markerCount} {
		metric := wire.AppendDelimitedField(wire.AppendDelimitedField(nil, 1, "up"), 5, bytes.Repeat(marker, count))
		group := wire.AppendDelimitedField(wire.AppendDelimitedField(nil, 1, resource), 2,
			wire.AppendDelimitedField(nil, 2, metric))
		body = wire.AppendDelimitedField(body, 1, group)
	}
	payload := Payload{Body: body, Options: otlp.Options{ReceiveTime: 1e18}}
	batch, err := DecodeBatch(&Metadata{Stream: model.StreamKey{Signal: model.Metrics}}, payload, body)
	if err != nil {
		t.Fatal(err)
	}
	defer batch.Discard()
	batch.setDelivery(1)
	if origins := slices.Collect(batch.entry.header.Origins.Origins()); len(origins) != 1 || !origins[0].IsStale {
		t.Errorf("origin_count=%d, expected one stale origin", len(origins))
	}
}

func TestLateBatchOfADeclaredStreamIsRemembered(t *testing.T) {
	headers := []*Header{
		{Index: 1, Stream: testStream, Delivery: 10, IsLate: true},
		{Index: 2, Stream: testStream, Delivery: 20, IsDeclared: true, IsLate: true},
		{Index: 3, Stream: testStream, Delivery: 30, IsDeclared: true, IsLate: true},
		{Index: 4, Stream: testStream, Delivery: 40, IsDeclared: true},
	}
	for index, expected := range map[uint64]progress.Tick{2: 0, 4: 30} {
		history, err := DecodeHistory(History{Base: NewTable(), Headers: headers}.Encode())
		if err == nil {
			history, err = DecodeHistory(History{Base: history.Base.Advance(history.Headers, index)}.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
		if actual := history.Base.Streams[testStream].LateDelivery; actual != expected {
			t.Errorf("index=%d has LateDelivery=%d, expected %d", index, actual, expected)
		}
	}
}

func TestBatchIsNotLateWhileTheStoreHasRefusedItsTenant(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		cluster := newTestCluster(t)
		cluster.raiseVersion()
		seal := catalog.SealCommand{WallTime: testStartTime + int64(58*time.Minute), Elapsed: time.Second}
		cluster.applyCommand(catalog.Command{Seal: &seal})
		if isRefused {
			seal.Refusals = []catalog.RefusalKey{{Tenant: testTenant, Signal: model.Logs}}
		}
		cluster.applyCommand(catalog.Command{Seal: &seal})
		cluster.leader.followCatalog()
		cluster.leader.replica.manager.clock.update(time.Now(), time.Hour)
		cluster.mustSend(t, newTestBatch(Metadata{DeliveryID: 1}, "a", 58*time.Minute))
		headers := cluster.leader.replica.headers
		origin := slices.Collect(headers[len(headers)-1].Origins.Origins())[0]
		if (origin.LateDelivery == 0) != isRefused {
			t.Errorf("is_refused=%t gives late_delivery=%d for records that are 2 minutes old", isRefused, origin.LateDelivery)
		}
	}
}
