package investigate

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/model"
)

// analyzeAt returns the content of the tick of an epoch that was sealed at sealedAt, and keeps it unless it is nil.
func (f *analyzedFleet) analyzeAt(sealedAt int64) *analysis.Content {
	f.t.Helper()
	snapshot := f.getSnapshot()
	snapshot.Epoch.SealedAt = sealedAt
	content, err := f.engine.AnalyzeFleet(f.t.Context(), snapshot, f.record)
	if err != nil {
		f.t.Fatal(err)
	} else if content != nil {
		f.record = analysis.NewRecord(content)
	}
	return content
}

func TestTheSecondTickOfAWindowSearchesOnlyForAYoungSymptom(t *testing.T) {
	const faultDelay = 63 * time.Second // It begins with a cell.
	fleet := testFleet{instrumentation: peerNames, window: 2 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError || request.service == "tax" && sinceOnset >= faultDelay
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	onset := f.getOnset() + int64(faultDelay)
	sealedAt := onset - 15*second
	if content := f.analyzeAt(sealedAt); content == nil || len(content.Episodes) > 0 {
		t.Fatalf("content=%+v, expected a healthy fleet", content)
	}
	screenedCount := testutil.ToFloat64(f.engine.examinedServices.WithLabelValues("screen"))
	if _, sealedAt = GetTick(sealedAt); sealedAt != onset-10*second {
		t.Fatalf("the next tick is at %s, expected one 5 s later", model.Time(sealedAt))
	}
	if content := f.analyzeAt(sealedAt); content != nil ||
		testutil.ToFloat64(f.engine.examinedServices.WithLabelValues("screen")) != screenedCount {
		t.Errorf("content=%+v, expected neither a record nor a screen", content)
	}
	f.record.TickNanos = onset // As the first tick of that window leaves it, which has no record of the fault yet.
	content := f.analyzeAt(onset + 10*second)
	if content == nil || len(content.Episodes) != 1 || content.Current.End != onset+10*second {
		t.Errorf("content=%+v, expected an episode in a window that has the open cell", content)
	}
}

func TestTheTicksOfANewTenantScreenItOnce(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * time.Minute}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	screens := f.engine.examinedServices.WithLabelValues("screen")
	f.analyzeAt(testStart + 3*minute)
	firstCount := testutil.ToFloat64(screens)
	content := f.analyzeAt(testStart + 4*minute)
	if count := testutil.ToFloat64(screens) - firstCount; count != float64(len(testServices)) ||
		content.Current.End-content.Current.Start != 2*minute {
		t.Errorf("screened_count=%g, current=%v, expected %d services, and the second half of the records",
			count, content.Current, len(testServices))
	}
}
