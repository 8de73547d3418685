package mover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/tier"
)

// decodeScrape returns one point for each of users. The points differ only in the label "email".
func decodeScrape(t *testing.T, masker *redact.Masker, pointTime int64, users ...int) *block.Block {
	builder := block.NewBuilder("a", model.Metrics)
	for _, user := range users {
		payload, err := otlp.ConvertJSON(model.Metrics, fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":`+
			`[{"name":"a","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":1,"attributes":`+
			`[{"key":"email","value":{"stringValue":"user%d@example.com"}}]}]}}]}]}]}`, pointTime, user))
		requireSuccess(t, err)
		payload, _ = masker.MaskPayload(otlp.FormatOTLP, model.Metrics, payload)
		batch, err := otlp.Decode(payload, otlp.Options{Tenant: "a", Signal: model.Metrics, Source: "host"})
		requireSuccess(t, err)
		builder.AppendBlock(batch.Records.ToBlock())
	}
	return builder.Snapshot()
}

func newScrapeCluster(t *testing.T) (_ *testCluster, pointTime int64) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	return c, c.buildBlock("a", 0, 1).GetTimes()[0]
}

func TestMaskedSeriesStandsForNoOtherSeries(t *testing.T) {
	for name, rule := range map[string]redact.Rule{"attribute": {Attribute: "email"}, "pattern": {Pattern: `user\d+`}} {
		t.Run(name, func(t *testing.T) {
			c, pointTime := newScrapeCluster(t)
			random := rand.New(rand.NewPCG(1, 0))
			changeRules := func() *redact.Masker {
				c.mustCommit(catalog.Command{SetRedaction: &catalog.SetRedactionCommand{
					Tenant: "a", Rules: []redact.Rule{rule}[:random.IntN(2)], Key: redact.NewKey(),
				}})
				return c.state.GetMasker("a")
			}
			for range 20 {
				pointTime++
				storedUsers, sentUsers := random.Perm(8)[:4], random.Perm(8)[:3]
				c.flush(0, decodeScrape(t, changeRules(), pointTime, storedUsers...))
				var expected []uint32
				for row, user := range sentUsers {
					if slices.Contains(storedUsers, user) {
						expected = append(expected, uint32(row))
					}
				}
				actual, err := c.nodes[0].store.FindStoredRows(t.Context(), decodeScrape(t, changeRules(), pointTime, sentUsers...),
					tier.RowQuery{AcceptsPartialGroups: true})
				if err != nil || !slices.Equal(actual, expected) {
					t.Errorf("stored_users=%v sent_users=%v: rows=%v error=%v, expected %v", storedUsers, sentUsers, actual, err, expected)
				}
			}
		})
	}
}

func TestMatchWithAnErasedSeriesIsUnverifiedWithoutAnEqualPoint(t *testing.T) {
	c, pointTime := newScrapeCluster(t)
	erasure, err := redact.Compile([]redact.Rule{{Value: "user1@example.com"}}, redact.NewKey())
	requireSuccess(t, err)
	c.flush(0, decodeScrape(t, erasure, pointTime, 1, 2))
	for _, testCase := range []struct {
		users                                  []int
		expectedCount, expectedUnverifiedCount int
	}{{[]int{1, 2}, 2, 0}, {[]int{3, 4}, 0, 0}, {[]int{3}, 1, 1}} {
		unverifiedCount := 0
		rows, err := c.nodes[0].store.FindStoredRows(t.Context(), decodeScrape(t, nil, pointTime, testCase.users...),
			tier.RowQuery{AcceptsPartialGroups: true, AddUnverifiedRows: func(rowCount int) { unverifiedCount += rowCount }})
		if err != nil || len(rows) != testCase.expectedCount || unverifiedCount != testCase.expectedUnverifiedCount {
			t.Errorf("%+v: rows=%v unverified_count=%d error=%v", testCase, rows, unverifiedCount, err)
		}
	}
}

func TestSomePointsOfAGroupAreFoundAfterARuleHasMaskedTheirService(t *testing.T) {
	c, pointTime := newScrapeCluster(t)
	c.mustCommit(catalog.Command{SetRedaction: &catalog.SetRedactionCommand{
		Tenant: "a", Rules: []redact.Rule{{Attribute: "service.name"}}, Key: redact.NewKey(),
	}})
	buildPoint := func(service, name string) blocktest.Row {
		return blocktest.Row{"time": pointTime, "service": service, "name": name}
	}
	maskService := func(service string) string {
		masked, _ := c.state.GetMasker("a").MaskBlock(blocktest.Build("a", model.Metrics, buildPoint(service, "x")))
		return string(block.ParseIdentity(masked.GetOrigin(0).Resource).Service)
	}
	c.flush(0, blocktest.Build("a", model.Metrics, buildPoint(maskService("a"), "x"), buildPoint(maskService("b"), "y")))
	searched := blocktest.Build("a", model.Metrics, buildPoint("a", "x"), buildPoint("a", "y"), buildPoint("a", "z"))
	actual, err := c.nodes[0].store.FindStoredRows(t.Context(), searched, tier.RowQuery{AcceptsPartialGroups: true})
	if expected := []uint32{0}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("rows=%v error=%v, expected %v", actual, err, expected)
	}
}
