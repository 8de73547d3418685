package ingest

import (
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestSeriesLimitIsClusterWideAndSparesActiveSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := make([]*seriesLimiter, 2)
		startNode := func(index int) {
			limiters[index] = newSeriesLimiter(func(tenant string) int { return map[string]int{"limited": 3}[tenant] },
				func(report []byte) { limiters[1-index].addReport(report) }, func(tenant string) []byte {
					return limiters[1-index].listHashes(tenant)
				})
		}
		startNode(0)
		startNode(1)
		// Each letter of names is a point. The source differs between the nodes, like a relay's.
		expectRefused := func(node int, tenant, names string, expected ...uint32) {
			t.Helper()
			var rows []blocktest.Row
			for _, name := range names {
				rows = append(rows, blocktest.Row{
					"name": string(name), "value": 1, "host": "host", "source": string(rune('0' + node)),
				})
			}
			actual, reason := limiters[node].admit(model.StreamKey{Tenant: tenant, Signal: model.Metrics},
				func() (_, _ *block.Block) {
					points := blocktest.Build(tenant, model.Metrics, rows...)
					return points, points
				})
			if !slices.Equal(actual, expected) ||
				strings.Contains(reason, "active_series=3 with max_series=3") != (len(expected) > 0) {
				t.Errorf("admit(%q) on node %d = %v, %q, expected %v", names, node, actual, reason, expected)
			}
		}
		expectRefused(0, "unlimited", "abcdef")
		if len(limiters[0].tenants)+len(limiters[1].tenants) > 0 {
			t.Error("a tenant without a limit is tracked")
		}
		expectRefused(0, "limited", "aab")
		expectRefused(1, "limited", "cdbad", 1, 4)
		startNode(0)
		expectRefused(0, "limited", "ecba", 0)
		for range 14 {
			time.Sleep(time.Minute)
			expectRefused(0, "limited", "ab")
			expectRefused(1, "limited", "d", 0)
		}
		for range 12 {
			time.Sleep(time.Minute)
			expectRefused(0, "limited", "ab")
		}
		expectRefused(1, "limited", "deab", 1) // Only c has been idle.
	})
}

func TestMaskedSeriesIsNotNewToTheLimit(t *testing.T) {
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.Version040, false), Directory: t.TempDir(),
		GetTenant: func(string) config.Tenant { return config.Tenant{MaxSeries: 2} },
	})
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user"}}, []byte("key"))
	for _, testCase := range []struct {
		masker        *redact.Masker
		users         string
		expectedCount int64
	}{{nil, "ab", 0}, {masker, "ab", 0}, {masker, "acb", 1}, {nil, "ab", 0}} {
		var request prompb.WriteRequest
		for _, user := range testCase.users {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "user", Value: string(user)}},
				Samples: []prompb.Sample{{Timestamp: 1}},
			})
		}
		sentData, _ := request.Marshal()
		maskedData, _ := testCase.masker.MaskPayload(otlp.FormatRemoteWrite1, model.Metrics, sentData)
		batch, err := service.decodeWithinSeriesLimit(&shard.Metadata{Stream: model.StreamKey{Tenant: "tenant",
			Signal: model.Metrics}},
			shard.Payload{Options: otlp.Options{Format: otlp.FormatRemoteWrite1}}, sentData, maskedData)
		if err != nil {
			t.Fatal(err)
		}
		if batch.Counts.RejectedCount != testCase.expectedCount {
			t.Errorf("case=%+v has counts=%+v", testCase, batch.Counts)
		}
	}
}

func TestExemplarOrStalenessMarkerOfAHistogramIsNoFurtherSeries(t *testing.T) {
	limiter := newSeriesLimiter(func(string) int { return 2 }, func([]byte) {}, func(string) []byte { return nil })
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		{Exemplars: []prompb.Exemplar{{Timestamp: 1}}},
		{Samples: []prompb.Sample{{Timestamp: 1, Value: math.Float64frombits(otlp.StaleNaN)}}},
		{Histograms: []prompb.Histogram{{Timestamp: 2}}},
		{Histograms: []prompb.Histogram{{Timestamp: 2}}},
		{Histograms: []prompb.Histogram{{Timestamp: 2}}},
		{Exemplars: []prompb.Exemplar{{Timestamp: 3}}}, // The tenant is at its limit, but these series are active.
		{Samples: []prompb.Sample{{Timestamp: 3, Value: math.Float64frombits(otlp.StaleNaN)}}},
	}}
	for index, name := range "ababcab" {
		request.Timeseries[index].Labels = []prompb.Label{{Name: "__name__", Value: string(name)}}
	}
	payload, _ := request.Marshal()
	batch, err := otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1, Signal: model.Metrics})
	if err != nil {
		t.Fatal(err)
	}
	points := batch.Records.ToBlock()
	refusedRows, _ := limiter.admit(model.StreamKey{Tenant: "tenant", Signal: model.Metrics},
		func() (_, _ *block.Block) { return points, points })
	if !slices.Equal(refusedRows, []uint32{4}) {
		t.Errorf("refused_rows=%v of row_count=%d, expected only the third histogram", refusedRows, points.RowCount)
	}
}

func TestOrderOfResourceAttributesMakesNoSeriesNew(t *testing.T) {
	limiter := newSeriesLimiter(func(string) int { return 1 }, func([]byte) {}, func(string) []byte { return nil })
	var rows []blocktest.Row
	for _, pairs := range [][]string{{"a=1", "b=2"}, {"b=2", "a=1"}, {"a=2", "b=1"}} {
		var resource, scope []byte
		for _, pair := range pairs {
			key, value, _ := strings.Cut(pair, "=")
			resource = block.AppendKeyValue(resource, 1, key, block.NewString(value))
			scope = block.AppendKeyValue(scope, 3, key, block.NewString(value))
		}
		origin := block.AppendOriginScope(block.AppendOriginResource(nil, "", resource, nil), scope, nil)
		rows = append(rows, blocktest.Row{"origin": origin, "name": "requests", "value": 1})
	}
	points := blocktest.Build("tenant", model.Metrics, rows...)
	refusedRows, _ := limiter.admit(model.StreamKey{Tenant: "tenant", Signal: model.Metrics},
		func() (_, _ *block.Block) { return points, points })
	if !slices.Equal(refusedRows, []uint32{2}) {
		t.Errorf("refused_rows=%v, expected only the resource with other values", refusedRows)
	}
}

func TestSeriesThatAnAgentBeginsToMaskAreAdmittedUntilTheOldOnesAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newSeriesLimiter(func(string) int { return 2 }, func([]byte) {}, func(string) []byte { return nil })
		revision := uint64(1)
		limiter.getRulesRevision = func(string) uint64 { return revision }
		masker, _ := redact.Compile([]redact.Rule{{Pattern: "[A-Z]"}}, []byte("key"))
		// Each letter of names is a series. A capital one is masked.
		expectRefused := func(names string, expected ...uint32) {
			t.Helper()
			var rows []blocktest.Row
			for _, name := range names {
				rows = append(rows, blocktest.Row{"name": masker.MaskIdentifier(string(name)), "value": 1})
			}
			points := blocktest.Build("tenant", model.Metrics, rows...)
			actual, _ := limiter.admit(model.StreamKey{Tenant: "tenant", Signal: model.Metrics},
				func() (_, _ *block.Block) { return points, points })
			if !slices.Equal(actual, expected) {
				t.Fatalf("admit(%q) = %v, expected %v", names, actual, expected)
			}
		}
		expectRefused("abA", 2)
		revision++
		expectRefused("AcBC", 1, 3)
		for range 40 {
			time.Sleep(time.Minute)
			expectRefused("AB")
		}
		expectRefused("CAB", 0)
	})
}
