package investigate

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

var screenStep = remoteStep[detailScreening]{"investigate.screen.2", reader.screenServices}

// detailScreening is what the details of a service show on the coarse timeline.
type detailScreening struct {
	Service string `cbor:"1,keyasint"`
	// Score is like detect.Findings.Score, but at least 1 only for a symptom that is beyond chance in the scope.
	Score float64 `cbor:"2,keyasint,omitempty"`
	// BaselineEnd is the earliest end of the baseline of such a symptom, or zero.
	BaselineEnd  int64    `cbor:"3,keyasint,omitempty"`
	IsConsumer   bool     `cbor:"4,keyasint,omitempty"`
	SuspectPeers []string `cbor:"5,keyasint,omitempty"`
}

// screenDetails tests the operations, templates and instances of all services in scope on the coarse timeline. Degradation to
// one of those can be too diluted for the totals, or older than the finer timeline. It raises the Score of each
// service, and returns the earliest end of the baseline of a symptom.
func (a *detectionStage) screenDetails(ctx context.Context, observedFromNanos int64) (baselineEnd int64, _ error) {
	baselineEnd = a.windows.current.End
	if len(a.scope.Services) == 0 || len(a.scope.Services) <= smallScopeSize && !a.layout.IsOpen {
		return baselineEnd, nil
	}
	task := servicesTask{
		Layout: a.layout, MinEvidence: detect.ComputeMinEvidence(len(a.scope.Services)), ObservedFromNanos: observedFromNanos,
	}
	for _, service := range a.scope.Services { // The health screen did not know the size of the scope.
		service.Score = service.ComputeScore(task.MinEvidence)
	}
	if a.scope.Root != "" {
		task.Services = a.scope.ListServices()
	}
	screenings, err := screenStep.runOnOwners(ctx, a.reader, task)
	for _, screening := range screenings {
		if service := a.scope.Services[screening.Service]; service != nil {
			service.Score, service.IsConsumer = max(service.Score, screening.Score), screening.IsConsumer
			service.SuspectPeers = screening.SuspectPeers
		}
		if screening.BaselineEnd != 0 {
			baselineEnd = min(baselineEnd, screening.BaselineEnd)
		}
	}
	if err != nil {
		return 0, err
	}
	return baselineEnd, a.screenLateServices(ctx, task)
}

// screenLateServices scores the selected services again in the cells that they have delivered, if the late ones are
// many. The first screens do not have the coverage, and take late records for lost ones.
func (a *detectionStage) screenLateServices(ctx context.Context, task servicesTask) (err error) {
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return a.scope.Services[name].Score < detect.MinSuspectScore
	})
	if len(names) <= smallScopeSize {
		return nil
	}
	if task.Progress, err = a.loadProgress(ctx, names); err != nil || len(task.Progress) == 0 {
		return err
	}
	task.Services = slices.Sorted(maps.Keys(task.Progress))
	for _, name := range task.Services {
		a.scope.Services[name].Score = 0
	}
	screenings, err := screenStep.runOnOwners(ctx, a.reader, task)
	for _, screening := range screenings {
		a.scope.Services[screening.Service].Score = screening.Score
	}
	return err
}

func (r reader) screenServices(ctx context.Context, task servicesTask) ([]detailScreening, error) {
	tables := summary.Activity | summary.Spans | summary.Operations | summary.Templates | summary.Instances
	if len(task.Progress) > 0 { // The score of the health screen is void.
		tables |= summary.HealthMetrics
	}
	timeline := task.Layout.buildTimeline()
	screenings, err := mapRollups(ctx, r, task, tables, func(rollups *summary.Summary) detailScreening {
		findings := r.findSymptoms(timeline, task, rollups)
		screening := detailScreening{Service: rollups.Service, IsConsumer: findings.IsConsumer,
			SuspectPeers: findings.SuspectPeers}
		if !findings.MissingSpans.IsEmpty() {
			screening.Score = 1
		}
		if len(findings.SuspectPeers) > 0 || findings.HasNewSeries {
			screening.Score = max(screening.Score, min(findings.Score, detect.MinSuspectScore))
		}
		for _, folded := range findings.Folded {
			screening.Score = max(screening.Score, detect.MinSuspectScore, min(folded.Shift.GetStrength(), 1))
		}
		for _, symptom := range findings.Symptoms {
			if symptom.NeedsOnset && (!timeline.IsOpen || timeline.GetDuration(symptom.Cells) > 4*time.Hour) {
				continue
			}
			score := symptom.ComputeScore(task.MinEvidence)
			screening.Score = max(screening.Score, score)
			end := timeline.GetTimes(symptom.BaselineCells).End
			isDegraded := !symptom.IsProvisional || symptom.Kind == detect.Failures
			if (score >= 1 || symptom.IsSignificant() && symptom.Kind == detect.Failures) && isDegraded && end != 0 && (screening.BaselineEnd == 0 || end < screening.BaselineEnd) {
				screening.BaselineEnd = end
			}
		}
		return screening
	})
	return slices.DeleteFunc(screenings, func(screening detailScreening) bool {
		return screening.Score < detect.MinSuspectScore && !screening.IsConsumer && len(screening.SuspectPeers) == 0
	}), err
}
