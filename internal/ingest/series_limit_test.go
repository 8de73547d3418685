package ingest

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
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
					"name": string(name), "host": "host", "source": string(rune('0' + node)),
				})
			}
			actual, reason := limiters[node].admit(model.StreamKey{Tenant: tenant, Signal: model.Metrics},
				func() *block.Block { return blocktest.Build(tenant, model.Metrics, rows...) })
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
