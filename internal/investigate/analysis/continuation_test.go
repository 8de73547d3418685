package analysis

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

func TestCheckFaultPrefersTheSeriesOfTheFault(t *testing.T) {
	const deliveredNanos = int64(time.Hour)
	ongoing, ended := changepoint.Shift{IsOngoing: true, LikelyEnd: deliveredNanos, Evidence: 30}, changepoint.Shift{}
	quiet := changepoint.Shift{IsOngoing: true, LikelyEnd: deliveredNanos - int64(time.Minute)}
	describe := func(shift changepoint.Shift, name, peer string) detect.Symptom {
		return detect.Symptom{
			Shift: shift, Kind: detect.Latency, Signal: model.Traces, Name: name, Peer: peer, IsOutbound: peer != "",
		}
	}
	waiting := describe(ongoing, "", "")
	waiting.Degradation = &detect.Degradation{Requests: 1, Calls: map[string]float64{"db": 1}}
	fault, calls := describe(ongoing, "", ""), describe(ongoing, "", "db")
	for name, c := range map[string]struct {
		fault               detect.Symptom
		symptoms            []detect.Symptom
		isGoingOn, hasEnded bool
	}{
		"one operation has recovered": {fault, []detect.Symptom{describe(ended, "GET", ""), fault}, true, false},
		"the totals have recovered": {
			fault, []detect.Symptom{describe(ongoing, "GET", ""), describe(ended, "", "")}, false, true,
		},
		"only an operation shows it":  {fault, []detect.Symptom{describe(ongoing, "GET", "")}, true, false},
		"no recent excess":            {fault, []detect.Symptom{describe(quiet, "", "")}, false, false},
		"requests wait for the calls": {calls, []detect.Symptom{waiting}, true, false},
		"requests are slow otherwise": {calls, []detect.Symptom{fault}, false, false},
		"a weak fault is not found":   {describe(changepoint.Shift{Evidence: 10}, "", ""), nil, true, false},
	} {
		episode := Episode{Times: model.TimeRange{Start: 1}, Diagnosis: &attribution.Diagnosis{
			Candidate: &localize.Candidate{Links: []localize.Link{{Symptom: &c.fault}}},
		}}
		isGoingOn, hasEnded := episode.CheckFault(&detect.Findings{Symptoms: c.symptoms}, deliveredNanos)
		if isGoingOn != c.isGoingOn || hasEnded != c.hasEnded {
			t.Errorf("%s: is_going_on=%t, has_ended=%t, expected %t, %t",
				name, isGoingOn, hasEnded, c.isGoingOn, c.hasEnded)
		}
	}
}

func TestAtMostHalfOfTheCausesMayVaryInAContinuedSearch(t *testing.T) {
	for varyingCount, expected := range map[int]bool{1: true, 2: false} {
		var record *Record
		for index := range 8 {
			previous := record
			record = runTick(previous, [][]string{{"cart"}, {"tax"}, {"search"}}[:1+index%2*varyingCount]...)
			record.DateSearch(previous)
		}
		next := record.Continue(model.TimeRange{End: record.Current.End + minReviewNanos}, nil)
		if record.CanContinue(next.Current.End) != expected || !next.IsReviewDue() {
			t.Errorf("varying_count=%d: can_continue=%t, is_review_due=%t, expected %t and an early review",
				varyingCount, record.CanContinue(next.Current.End), next.IsReviewDue(), expected)
		}
	}
}
