package investigate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

const tickInterval = 10 * time.Second

// newSettledFleet returns a large fleet in which tax fails from the onset on, after the ticks that settle that cause.
// isFailing adds or removes failures.
func newSettledFleet(t *testing.T, isFailing func(request *testRequest, sinceOnset time.Duration) bool) *analyzedFleet {
	t.Helper()
	fleet := testFleet{instrumentation: peerNames, window: 5 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError || isFailing(request, sinceOnset)
	}
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	for sinceOnset := 70 * time.Second; sinceOnset <= 90*time.Second; sinceOnset += tickInterval {
		if f.runTick(sinceOnset); f.record.IsContinuation {
			t.Fatalf("the tick after since_onset=%s is a continuation, although the cause has not settled", sinceOnset)
		}
	}
	return f
}

func isTaxFailing(request *testRequest, sinceOnset time.Duration) bool {
	return request.service == "tax" && sinceOnset >= 0 && request.host == "tax-0"
}

// getTickEnd returns the end of the window of f.runTick(sinceOnset).
func (f *analyzedFleet) getTickEnd(sinceOnset time.Duration) int64 {
	return model.FloorTime(f.getOnset()+int64(sinceOnset), int64(tickInterval))
}

// searchFleet returns what a search finds at the tick of f.runTick(sinceOnset).
func (f *analyzedFleet) searchFleet(sinceOnset time.Duration) *analysis.Content {
	f.t.Helper()
	snapshot := f.getSnapshot()
	snapshot.Epoch.SealedAt = f.getOnset() + int64(sinceOnset) + exportDelayNanos
	content, err := f.engine.SearchFleet(f.t.Context(), snapshot, f.record)
	if content == nil || content.IsContinuation {
		f.t.Fatalf("content=%v, err=%v, expected a search", content, err)
	}
	return content
}

func listOngoingCauses(content *analysis.Content) (services []string) {
	for _, episode := range content.ListOngoingEpisodes() {
		services = append(services, episode.Diagnosis.Service)
	}
	return slices.Sorted(slices.Values(services))
}

// compareTicks runs the ticks from first through last, and requires that each has the causes that a search finds.
func (f *analyzedFleet) compareTicks(first, last time.Duration) (continuationCount int) {
	f.t.Helper()
	for sinceOnset := first; sinceOnset <= last; sinceOnset += tickInterval {
		expected := listOngoingCauses(f.searchFleet(sinceOnset))
		if f.runTick(sinceOnset); !slices.Equal(listOngoingCauses(f.record.Content), expected) {
			f.t.Fatalf("since_onset=%s: causes=%q, expected %q",
				sinceOnset, listOngoingCauses(f.record.Content), expected)
		} else if f.record.IsContinuation {
			continuationCount++
		}
	}
	return continuationCount
}

func TestAContinuationReadsNoRowsAndAnswersLaterWindows(t *testing.T) {
	f := newSettledFleet(t, isTaxFailing)
	f.engine.ClearCaches()
	searchedNanos, samples := f.record.SearchedNanos, f.engine.samples.GetStatistics()
	if f.runTick(100 * time.Second); f.record.IsReviewDue() {
		t.Error("a review is due 10 s after the search")
	}
	f.runTick(4 * time.Minute)
	if !f.record.IsContinuation || f.record.SearchedNanos != searchedNanos || !f.record.IsReviewDue() ||
		f.engine.samples.GetStatistics() != samples {
		t.Fatalf("record=%+v, expected a continuation without samples, whose review is due", f.record.Content)
	}
	result := f.project(Request{
		Service: "storefront", Current: f.getWindow(3*time.Minute, 4*time.Minute),
		Baseline: f.getWindow(-4*time.Minute, -2*time.Minute),
	})
	checkCauses(t, result, "tax host map[host.name:tax-0]")
	f.checkEvidence(result)
	if !result.Symptoms[0].Ongoing || result.SearchedThrough.UnixNano() != f.getTickEnd(4*time.Minute) {
		t.Errorf("symptom=%+v, searched_through=%s, expected an ongoing one through the tick",
			result.Symptoms[0], result.SearchedThrough)
	}
	if f.runTick(290 * time.Second); f.record.IsContinuation {
		t.Error("a search is continued for over 3 minutes")
	}
}

func TestAContinuationDelaysNoFurtherFault(t *testing.T) {
	for _, service := range []string{"inventory", "storefront"} { // The second already inherits the failures of tax.
		t.Run(service, func(t *testing.T) {
			f := newSettledFleet(t, func(request *testRequest, sinceOnset time.Duration) bool {
				return isTaxFailing(request, sinceOnset) || request.service == service && sinceOnset >= 150*time.Second
			})
			if count := f.compareTicks(120*time.Second, 220*time.Second); count < 3 {
				t.Errorf("continuation_count=%d, expected the 3 ticks before the second onset", count)
			}
			if causes := listOngoingCauses(f.record.Content); !slices.Contains(causes, service) {
				t.Errorf("causes=%q, expected service=%s", causes, service)
			}
		})
	}
}

func TestAContinuationDelaysNoEnd(t *testing.T) {
	const faultDuration = 140 * time.Second
	f := newSettledFleet(t, func(request *testRequest, sinceOnset time.Duration) bool {
		return isTaxFailing(request, sinceOnset) && sinceOnset < faultDuration
	})
	if count := f.compareTicks(120*time.Second, 240*time.Second); count < 3 {
		t.Errorf("continuation_count=%d, expected the 3 ticks before the end", count)
	}
	end := f.getTickEnd(faultDuration + tickInterval)
	episode := f.record.Episodes[0]
	times := episode.Findings.Timeline.GetTimes(episode.Diagnosis.GetSymptom().Cells)
	if !episode.HasEnded || episode.Times.End != end || times.End != end {
		t.Errorf("episode=%+v has a symptom until %s, expected the end %s", episode, report.FormatClock(times.End),
			report.FormatClock(end))
	}
}

func TestAnUnsettledCauseIsContinuedOnlyAfterASlowSearch(t *testing.T) {
	f := newSettledFleet(t, isTaxFailing)
	f.record = nil
	f.runTick(40 * time.Second)
	f.record.IsSearchSlow = true
	if f.runTick(80 * time.Second); !f.record.IsContinuation || !f.record.IsReviewDue() {
		t.Errorf("record=%+v, expected a continuation whose review is due", f.record.Content)
	}
}

func TestAContinuationHasOnlyItsOwnDeliveryGaps(t *testing.T) {
	const refusalNote = "The cluster has refused"
	f := newSettledFleet(t, isTaxFailing)
	f.record.Notes = append(f.record.Notes, "A note of the search.")
	f.record.SetDeliveryGaps([]string{refusalNote}, []string{"An omission."}, []string{"A delay."})
	f.runTick(100 * time.Second)
	gaps := strings.Join(slices.Concat(f.record.Notes, f.record.Omissions, f.record.SharedNotes), " ")
	if !f.record.IsContinuation || gaps != "A note of the search." {
		t.Errorf("is_continuation=%t, gaps=%q, expected only the note of the search", f.record.IsContinuation, gaps)
	}
}
