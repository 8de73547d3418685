package investigate

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// oldHistoryAge is beyond the time that a tick reads.
const oldHistoryAge = 4 * 24 * time.Hour

// newRecoveredFleet returns a fleet whose wide episode has lasted 150 s, and lacks the victim storefront as a member.
// Requests of storefront take regressionMillis longer than in the history, which is oldHistoryAge older.
func newRecoveredFleet(t *testing.T, regressionMillis float64) *analyzedFleet {
	fleet := testFleet{instrumentation: peerNames, window: 5 * time.Minute, baselineGap: 6 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError || request.service == "tax" && sinceOnset >= 0 && sinceOnset < 150*time.Second
		if request.service == "storefront" && sinceOnset > -7*time.Minute {
			request.addedMillis = regressionMillis
		}
	}
	fleet.generateRows()
	fleet.addQuietServices()
	for _, rows := range fleet.rows {
		for _, row := range rows {
			if timeNanos := row["time"].(int64); timeNanos < fleet.getOnset()-6*minute {
				row["time"] = timeNanos - int64(oldHistoryAge)
			}
		}
	}
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(2 * time.Minute)
	f.runTick(fleet.window)
	if len(f.record.Episodes) != 1 || !f.record.Episodes[0].HasEnded {
		t.Fatalf("episodes=%+v, expected one that has ended", f.record.Episodes)
	}
	diagnosis := f.record.Episodes[0].Diagnosis
	diagnosis.DegradedCount, f.record.Signs = 100, nil
	diagnosis.Links = slices.DeleteFunc(diagnosis.Links, func(link localize.Link) bool {
		return link.Service == "storefront"
	})
	return f
}

func TestTheVictimsOfAnEndedOutageAreNoSuspects(t *testing.T) {
	t.Parallel()
	f := newRecoveredFleet(t, 0)
	for _, startSeconds := range []time.Duration{30, 145, 200} {
		result := f.project(Request{
			Current:  f.getWindow(startSeconds*time.Second, 290*time.Second),
			Baseline: f.getWindow(-4*time.Minute, -time.Minute),
		})
		if startSeconds == 30 {
			checkCauses(t, result, "tax service map[]")
		}
		if count := testutil.ToFloat64(f.engine.searchedSuspects); count > 0 {
			t.Fatalf("start_seconds=%d: searched_suspects=%g, expected none", startSeconds, count)
		}
	}
}

func TestARegressionOfAVictimIsFoundAfterAnEndedOutage(t *testing.T) {
	t.Parallel()
	f := newRecoveredFleet(t, 1000)
	result := f.project(Request{
		Current:  f.getWindow(200*time.Second, 290*time.Second),
		Baseline: f.getWindow(-oldHistoryAge-11*time.Minute, -oldHistoryAge-8*time.Minute),
	})
	checkCauses(t, result, "storefront service map[]")
}
