package analysis

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestAWideEpisodeEndsWithItsClearestMembersAndKeepsItsVictims(t *testing.T) {
	const cellCount, onsetCell, endCell, serviceCount, witnessCount = 30, 10, 24, 40, 9
	timeline := &changepoint.Timeline{IsOpen: true}
	for cell := range int64(cellCount) {
		start := cell * summary.BucketNanos
		timeline.Cells = append(timeline.Cells, model.TimeRange{Start: start, End: start + summary.BucketNanos})
	}
	newSymptom := func(index, end int) *detect.Symptom {
		return &detect.Symptom{
			Service: fmt.Sprint("service-", index), Kind: detect.Failures, Signal: model.Traces,
			Shift: changepoint.Shift{
				Cells: changepoint.Interval{First: onsetCell, End: end}, Evidence: 30, HasOnset: true,
				IsOngoing: end == cellCount,
			},
		}
	}
	fault := newSymptom(0, cellCount)
	links := []localize.Link{{Symptom: fault, Share: 1}}
	diagnosis := &attribution.Diagnosis{Candidate: &localize.Candidate{Links: links}}
	for index := 1; index < serviceCount; index++ {
		diagnosis.AddVictim(newSymptom(index, cellCount))
	}
	diagnosis.CountDegradedServices()
	fleet := &Findings{Timeline: timeline}
	record := NewRecord(&Content{Fleet: fleet, Episodes: []*Episode{
		{Times: timeline.GetTimes(fault.Cells), Diagnosis: diagnosis, Findings: fleet},
	}})
	endWitnesses := func(endedCount int) *Record {
		var ended []*detect.Symptom
		scope := &localize.Scope{Timeline: timeline, Services: map[string]*detect.Findings{}}
		for index := range witnessCount {
			if symptom := newSymptom(index, cellCount); index < endedCount {
				ended = append(ended, newSymptom(index, endCell))
			} else {
				scope.Services[symptom.Service] = &detect.Findings{Symptoms: []detect.Symptom{*symptom}}
			}
		}
		return record.EndRecoveredEpisodes(scope, ended)
	}
	if endWitnesses(2) != nil {
		t.Error("ended_count=2 has ended the episode, expected it to go on")
	}
	recovered, now := endWitnesses(5), timeline.Cells[cellCount-1].End
	if recovered == nil {
		t.Fatal("ended_count=5 has not ended the episode")
	}
	episode, times := recovered.Episodes[0], recovered.ListExplainedTimes(now)
	if episode.Times.End != endCell*summary.BucketNanos || !episode.HasMember("service-39") || len(times) != 1 ||
		times[0].Intersect(episode.Times) != episode.Times || len(record.ListExplainedTimes(now)) > 0 {
		t.Errorf("episode=%+v and explained_times=%v, expected the end of the witnesses and all victims", episode,
			times)
	}
}
