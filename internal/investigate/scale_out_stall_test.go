package investigate

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSmallStallDuringAScaleOutForbidsNoAnomaly(t *testing.T) {
	const scaledHostCount = 12
	fleet := testFleet{window: 6 * time.Minute, instrumentation: serverSpans, signals: []model.Signal{model.Traces}}
	fleet.applyFault = func(request *testRequest, random *rand.Rand) {
		if request.service == "tax" {
			request.host = fmt.Sprint("tax-", random.IntN(scaledHostCount))
		}
	}
	fleet.generateRows()
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return row["service"] != "tax" || row["host"] == "tax-0" && row["time"].(int64) >= fleet.getOnset()
	})
	engine := fleet.newEngine(math.MaxInt32)
	engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
		entry := coverage.Coverage{Service: "tax", Signal: model.Traces, Complete: true}
		entry.ReplacedTimes = model.TimeRange{Start: fleet.getOnset() - second, End: fleet.getOnset()}
		return []coverage.Coverage{entry}, nil
	}
	result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest("tax"))
	if err != nil {
		t.Fatal(err)
	}
	if result.Verdict == report.VerdictNoAnomaly {
		t.Errorf("verdict=%s, although the records of host=tax-0 are missing", result.Verdict)
	}
}
