package control

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// gateFixture is a cutGate of a node that leads shard 0.
type gateFixture struct {
	cutGate
	t       *testing.T
	current capturedReport
	cut     uint64
}

func newGateFixture(t *testing.T) *gateFixture {
	f := &gateFixture{t: t, cut: 10}
	f.getCut = func(model.ShardID) uint64 { return f.cut }
	f.applyEntries(10)
	f.verifyReport(10, time.Hour)
	return f
}

func (f *gateFixture) captureReports() []capturedReport { return []capturedReport{f.current} }

func (f *gateFixture) applyEntries(through uint64) {
	f.current.AppliedIndex, f.current.catalogIndex, f.current.confirmedAt = through, 100+through, time.Now()
}

func (f *gateFixture) verifyReport(expectedIndex uint64, maxAge time.Duration) {
	f.t.Helper()
	report := f.selectReports(f.captureReports, maxAge)[0]
	if report.AppliedIndex != expectedIndex || report.catalogIndex != 100+expectedIndex {
		f.t.Fatalf("applied_index=%d catalog_index=%d, expected those of index=%d", report.AppliedIndex,
			report.catalogIndex, expectedIndex)
	}
}

func (f *gateFixture) verifyPreparation(expectedRanges ...model.LogRange) []capturedReport {
	f.t.Helper()
	reports, ranges := f.beginPreparation(f.captureReports)
	if !slices.Equal(ranges, expectedRanges) {
		f.t.Fatalf("ranges=%v, expected %v", ranges, expectedRanges)
	}
	return reports
}

func TestReportIsWithheldUntilItIsPrepared(t *testing.T) {
	f := newGateFixture(t)
	f.applyEntries(20)
	reports := f.verifyPreparation(model.LogRange{After: 10, Through: 20})
	f.applyEntries(30)
	f.verifyReport(10, time.Hour)
	f.finishPreparation(reports)
	f.verifyReport(20, time.Hour)
}

func TestNewLeaderPreparesFromTheLastCutOfItsPredecessor(t *testing.T) {
	f := newGateFixture(t)
	f.current.Term++
	f.applyEntries(30)
	f.cut = 20
	for _, after := range []uint64{20, 25} {
		if reports := f.selectReports(f.captureReports, time.Hour); len(reports) > 0 {
			t.Fatalf("reports=%+v before the preparation after index=%d, expected none", reports, after)
		}
		reports := f.verifyPreparation(model.LogRange{After: after, Through: 30})
		f.cut = 25
		f.finishPreparation(reports)
	}
	f.applyEntries(40)
	f.verifyReport(30, time.Hour)
	f.current.Term++
	f.verifyReport(40, 0)
}

func TestAcknowledgementBypassesAPreparation(t *testing.T) {
	f := newGateFixture(t)
	f.applyEntries(20)
	reports := f.verifyPreparation(model.LogRange{After: 10, Through: 20})
	f.applyEntries(30)
	f.requireReport(model.LogPosition{Index: 15})
	f.verifyReport(30, time.Hour)
	f.applyEntries(40)
	f.finishPreparation(reports)
	f.verifyReport(30, time.Hour)
	f.finishPreparation(f.verifyPreparation())
	f.applyEntries(50)
	f.verifyReport(40, time.Hour)
	f.verifyPreparation(model.LogRange{After: 40, Through: 50})
}

func TestOverduePreparationWithholdsNoReport(t *testing.T) {
	f := newGateFixture(t)
	f.applyEntries(20)
	reports := f.verifyPreparation(model.LogRange{After: 10, Through: 20})
	f.applyEntries(30)
	f.verifyReport(30, 0)
	f.applyEntries(40)
	f.verifyReport(40, time.Hour)
	f.finishPreparation(reports)
	f.applyEntries(50)
	f.verifyReport(40, time.Hour)
}

func TestSealHasTheCatalogIndexOfAWithheldReport(t *testing.T) {
	var reports fencedReports
	reports.addHeartbeat(&heartbeat{CatalogIndex: 9, ReportIndex: new(uint64(4)), Shards: []ShardReport{{}}}, time.Now(), 1)
	if actual := reports.shards[0].catalogIndex; actual != 4 {
		t.Errorf("catalog_index=%d, expected 4", actual)
	}
}

func TestGetPreparationDelay(t *testing.T) {
	for _, testCase := range []struct {
		name                                             string
		epochAge, elapsedTime, typicalDuration, expected time.Duration // In milliseconds.
	}{
		{"before the lead", 100, 0, 0, 340},
		{"longer preparations", 100, 100, 100, 190},
		{"just prepared for the next seal", 450, 10, 0, 490},
		{"shorter lead than the previous one", 400, 10, 0, 540},
		{"missed seals", 1100, 0, 0, 340},
		{"slower than the seals", 100, 600, 500, 0},
	} {
		actual := getPreparationDelay(testCase.epochAge*time.Millisecond, testCase.elapsedTime*time.Millisecond,
			testCase.typicalDuration*time.Millisecond)
		if actual != testCase.expected*time.Millisecond {
			t.Errorf("%s: delay=%s, expected %dms", testCase.name, actual, testCase.expected)
		}
	}
}

func TestStalledPreparationDelaysACutForALimitedTime(t *testing.T) {
	t.Parallel()
	var appliedIndex atomic.Uint64
	stalledRanges := make(chan model.LogRange, 1)
	nodes := startConfiguredCatalog(t, func(_ int, client *Client) {
		client.options.ReportShards = func() []ShardReport { return []ShardReport{{AppliedIndex: appliedIndex.Load()}} }
		client.options.PrepareCuts = func(ctx context.Context, ranges []model.LogRange) {
			if ranges[0].Through == 7 {
				stalledRanges <- ranges[0]
				<-ctx.Done()
			}
		}
	})
	waitForCut := func(index uint64) (cutTime int64) {
		waitUntil(t, "an epoch has the cut", func() bool {
			epoch := nodes[0].State().GetNewestEpoch()
			if epoch != nil {
				cutTime = epoch.SealedAt
			}
			return epoch != nil && epoch.Cuts.GetIndex(0) == index
		})
		return cutTime
	}
	appliedIndex.Store(3)
	waitForCut(3)
	stalledAt := time.Now()
	appliedIndex.Store(7)
	if delay := time.Duration(waitForCut(7) - stalledAt.UnixNano()); delay < maxFencedWithheldTime {
		t.Errorf("the unprepared cut was sealed after delay=%s, expected about %s", delay, maxWithheldTime)
	}
	if actual, expected := <-stalledRanges, (model.LogRange{After: 3, Through: 7}); actual != expected {
		t.Errorf("range=%+v, expected %+v", actual, expected)
	}
}
