package investigate

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

var transitRead = ownedRead[transitTask, []detect.Symptom]{"investigate.transit.1", reader.scanTransitTimes}

type transitTask struct {
	Sample sampleSelection `cbor:"1,keyasint"`
	Layout cellLayout      `cbor:"2,keyasint"`
}

// measureTransitTimes joins the calls that name no peer with their handlers. The rollups mix the callees of such
// calls, so at a low rate the delay of one callee is within the noise of the others. It reads nothing if the scope has
// more spans than a few samples, or the rollups already show a clear delay.
func (a *queueStage) measureTransitTimes(ctx context.Context) error {
	var names []string
	for service := range a.scope.IterateFindings() {
		if service.Rates[model.Traces] > 0 && len(names) <= smallScopeSize {
			names = append(names, service.Service)
		}
	}
	slices.Sort(names)
	timeline := a.scope.Timeline
	if a.scope.SumRates(model.Traces, names...)*timeline.GetDuration(timeline.GetCurrent()).Seconds() > 4*traceSampleSize ||
		len(names) < 2 || len(names) > smallScopeSize ||
		!slices.ContainsFunc(names, func(name string) bool { return a.scope.Services[name].HasUnnamedCalls }) ||
		slices.ContainsFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
			return symptom.IsTraceable() && !symptom.IsProvisional && symptom.Evidence >= 2*detect.ClearEvidence
		}) {
		return nil
	}
	task := transitTask{a.selectTraces(names, a.selectQueueWindows(true), traceSampleSize), a.layout}
	symptoms, err := transitRead.runOnOwner(ctx, a.reader, names[0], task)
	for _, symptom := range symptoms {
		a.scope.AddSymptom(symptom)
	}
	return err
}

func (r reader) scanTransitTimes(ctx context.Context, task transitTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		return localize.FindTransitDelays(task.Layout.buildTimeline(), sample)
	})
}
