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

// runTick returns the record that follows previous. Each of faults is an episode: its cause, and then its other
// members.
func runTick(previous *Record, faults ...[]string) *Record {
	content := newContent(previous, faults...)
	content.TrackEpisodes(previous, nil, 0)
	return NewRecord(content)
}

// newContent returns the outcome of the search of runTick.
func newContent(previous *Record, faults ...[]string) *Content {
	const tickNanos, onsetNanos = int64(10 * time.Second), int64(time.Hour)
	end := onsetNanos + tickNanos
	if previous != nil {
		end = previous.Current.End + tickNanos
	}
	content := &Content{Current: model.TimeRange{Start: end - 30*tickNanos, End: end}}
	content.Fleet = &Findings{Timeline: &changepoint.Timeline{Cells: []model.TimeRange{content.Current}}}
	for _, services := range faults {
		candidate := &localize.Candidate{Service: services[0]}
		for _, service := range services {
			candidate.Links = append(
				candidate.Links,
				localize.Link{Symptom: &detect.Symptom{Service: service}, Share: 1},
			)
		}
		content.Episodes = append(content.Episodes, &Episode{
			Times: model.TimeRange{Start: onsetNanos, End: end}, Findings: content.Fleet,
			Diagnosis: &attribution.Diagnosis{Candidate: candidate, Service: services[0]},
		})
	}
	return content
}

func TestAnEpisodeKeepsItsSegmentUnlessItGrowsOrTheSegmentStaysAway(t *testing.T) {
	runFailureTick := func(previous *Record, separator *attribution.Separator, effect float64) *Record {
		content := newContent(previous, []string{"cart"})
		diagnosis := content.Episodes[0].Diagnosis
		if diagnosis.Kind, diagnosis.Separator = attribution.KindService, separator; separator != nil {
			diagnosis.Kind = attribution.KindAttribute
		}
		symptom := diagnosis.Links[0]
		symptom.Signal, symptom.Kind, symptom.Effect, symptom.Evidence = model.Traces, detect.Failures, effect, 20
		content.TrackEpisodes(previous, nil, 0)
		return NewRecord(content)
	}
	var established *Record
	for range minEstablishedCount {
		established = runFailureTick(established, &attribution.Separator{Values: []any{"merchant-1"}}, 3)
	}
	for effect, expectedCount := range map[float64]int{4: maxMissedCount, 30: 0} {
		record, count := runFailureTick(established, nil, effect), 0
		for ; record.Episodes[0].Diagnosis.Separator != nil && count <= maxMissedCount; count++ {
			record = runFailureTick(record, nil, effect)
		}
		if count != expectedCount || len(record.Episodes) != 1 || record.Episodes[0].ID != established.Episodes[0].ID {
			t.Errorf("effect=%g: the segment outlasted tick_count=%d, expected %d; episodes=%+v", effect, count, expectedCount,
				record.Episodes)
		}
	}
}

func TestAnEpisodeKeepsItsIDWhenItsCauseMovesAndWhenItSplits(t *testing.T) {
	first := runTick(nil, []string{"cart"})
	moved := runTick(first, []string{"inventory", "cart"})
	split := runTick(moved, []string{"cart", "inventory"}, []string{"inventory"})
	id := first.Episodes[0].ID
	if len(moved.Episodes) != 1 || moved.Episodes[0].ID != id || split.Episodes[0].ID == id ||
		split.Episodes[1].ID != id {
		t.Errorf("moved=%+v, split=%+v, expected id=%s for inventory", moved.Episodes, split.Episodes, id)
	}
}

func TestOnlyAnEstablishedEpisodeOutlastsTicksThatMissIt(t *testing.T) {
	for foundCount, expectedCount := range map[int]int{1: 0, minEstablishedCount: maxMissedCount} {
		var record *Record
		for range foundCount {
			record = runTick(record, []string{"cart"})
		}
		count := 0
		for record = runTick(record); len(record.Episodes) > 0 && count <= maxMissedCount; record = runTick(record) {
			count++
		}
		if count != expectedCount {
			t.Errorf(
				"found_count=%d: the episode outlasted tick_count=%d, expected %d",
				foundCount,
				count,
				expectedCount,
			)
		}
	}
}
