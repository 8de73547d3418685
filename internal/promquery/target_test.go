package promquery

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestWorkersOfOneHostHaveSeparateSeries(t *testing.T) {
	var rows []blocktest.Row
	for worker, initialCount := range []int{50_000, 1000} {
		for seconds := 3 * worker; seconds < 600; seconds += 15 {
			rows = append(rows, blocktest.Row{
				"time": seconds * 1e9, "resource.k8s.deployment.name": "web", "host": "a", "resource.process.pid": 101 +
					worker,
				"name": "orders", "kind": block.Sum, "monotonic": true, "temporality": block.Cumulative,
				"value": initialCount + seconds,
			})
		}
	}
	store := newTestStore(blocktest.Build(testTenant, model.Metrics, rows...))
	const expression, expected = `round(sum(rate(orders_total{job="web"}[5m])), 0.01)`, "{} => 2 @[600000]"
	steps := Steps{Start: 600_000, End: 600_000}
	actual, _, err := newTestReader(newTestEngine(store)).Evaluate(t.Context(), expression, steps, 0)
	if err != nil || actual.String() != expected {
		t.Errorf("%s = %v, %v; expected %s", expression, actual, err, expected)
	}
}
