package promquery

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRateOfAlternatingSourcesNeedsNoSamples(t *testing.T) {
	evaluate := func(sourceCount int, loadsSamples bool) (string, bool) {
		const samplesPerBatch = 50
		rows := make([]blocktest.Row, 602) // The first and the last batch have one sample.
		for index := range rows {
			rows[index] = blocktest.Row{
				"time": (1 + index) * 1e9, "name": "sent", "kind": block.Sum, "monotonic": true, "value": float64(index % 170),
				"source": fmt.Sprint("@shared-", (index+samplesPerBatch-1)/samplesPerBatch%sourceCount),
			}
		}
		store := newTestStore()
		if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, rows...)); err != nil {
			t.Fatal(err)
		}
		return evaluateInstant(t, newTestEngine(store), "sum(rate(sent_total[20m]))", Steps{Start: 700e3, End: 700e3}, loadsSamples)
	}
	expected, _ := evaluate(1, true)
	for _, loadsSamples := range []bool{false, true} {
		if actual, hasLoaded := evaluate(3, loadsSamples); actual != expected || hasLoaded != loadsSamples {
			t.Errorf("result=%s has_loaded=%t, expected %s and %t", actual, hasLoaded, expected, loadsSamples)
		}
	}
}
