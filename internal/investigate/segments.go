package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// maxSegmentSuspectCount limits the services that one search breaks down by the attributes of their requests.
const maxSegmentSuspectCount = 16

// segmentStage weighs small symptoms by whether their requests share an attribute value. See attribution.Segment.
type segmentStage struct {
	*scopeReader
	tasks []segmentTask
	// results has, for each of tasks, the segment of each of its Kinds, or nil.
	results [][]*attribution.Segment
}

// segmentTask has other keys than contrastTask, because its encoding is the key of its cached result.
type segmentTask struct {
	Sample sampleSelection `cbor:"1,keyasint"`
	Kinds  []detect.Kind   `cbor:"24,keyasint"`
}

func (t *segmentTask) getService() string { return t.Sample[0].Services[0] }

var segmentRead = ownedRead[segmentTask, []*attribution.Segment]{"investigate.segments.1", reader.findSegments}

func (r reader) findSegments(ctx context.Context, task segmentTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		segments := make([]*attribution.Segment, len(task.Kinds))
		for index, kind := range task.Kinds {
			segments[index] = attribution.FindSegment(localize.LabelRequests(sample, kind))
		}
		return segments
	})
}

// selectSegmentSuspects returns the services with the clearest symptoms that can be of a segment. A scoped request to a
// large tenant leaves them to the ticks, because each sample of recent spans reads every node.
func (a *scopeReader) selectSegmentSuspects() []string {
	if isLargeTenant(a.tenantSize) && !a.followUp.isStanding() && a.scope.Root != "" {
		return nil
	}
	findSign := func(name string) *detect.Symptom { return a.scope.Services[name].FindSegmentSign(a.scope.Timeline) }
	names := a.scope.SelectNotable(func(service *detect.Findings) bool { return findSign(service.Service) != nil })
	slices.SortStableFunc(names, func(left, right string) int {
		return cmp.Compare(findSign(right).Evidence, findSign(left).Evidence)
	})
	return names[:min(len(names), maxSegmentSuspectCount)]
}

// planReads sets a.tasks. Each samples the latest spans of the symptom of its service, which in a sparse one are all.
func (a *segmentStage) planReads() {
	const minBaselineNanos, maxWindowNanos = 2 * minute, 8 * minute
	for _, name := range a.selectSegmentSuspects() {
		service, task := a.scope.Services[name], segmentTask{}
		lead := service.FindSegmentSign(a.scope.Timeline)
		for index := range service.Symptoms {
			if symptom := &service.Symptoms[index]; symptom.CanBeOfSegment() && !slices.Contains(task.Kinds, symptom.Kind) {
				task.Kinds = append(task.Kinds, symptom.Kind)
			}
		}
		current, baseline := a.scope.Timeline.GetTimes(lead.Cells), a.scope.GetBaselineTimes(lead)
		seconds := contrastSampleSize / a.scope.SumRates(model.Traces, name)
		current.Start = max(current.Start, current.End-min(max(int64(seconds)*second, minute), maxWindowNanos))
		baseline.Start = max(baseline.Start, baseline.End-max(current.End-current.Start, minBaselineNanos))
		windows := callgraph.Windows{Baseline: baseline, Current: current}
		task.Sample = selectSample([]string{name}, windows, [2]float64{seconds, seconds})
		task.Sample[0].HasAttributes, task.Sample[1].HasAttributes = true, true
		a.tasks = append(a.tasks, task)
	}
}

// readSegments sets a.results. It does not use the scope, so other steps can change that meanwhile.
func (a *segmentStage) readSegments(ctx context.Context) error {
	a.results = make([][]*attribution.Segment, len(a.tasks))
	return admission.ForEach(ctx, len(a.tasks), readConcurrency, func(ctx context.Context, index int) (err error) {
		a.results[index], err = segmentRead.runOnOwner(ctx, a.reader, a.tasks[index].getService(), a.tasks[index])
		return err
	})
}

// confirmSymptoms adds the evidence of each segment to the symptoms of its kind, and sets a.segments.
func (a *segmentStage) confirmSymptoms() {
	a.segments = map[string]*attribution.Segment{}
	for taskIndex, task := range a.tasks {
		name := task.getService()
		for kindIndex, segment := range a.results[taskIndex] {
			// The new instances of a rollout can be warming up, and their version is the better cause.
			if segment == nil || segment.IsHost() && len(a.scope.Services[name].Rollouts) > 0 {
				continue
			} else if best := a.segments[name]; best == nil || segment.Evidence > best.Evidence {
				a.segments[name] = segment
			}
			service := a.scope.EditFindings(name)
			for index := range service.Symptoms {
				if symptom := &service.Symptoms[index]; symptom.Kind == task.Kinds[kindIndex] && symptom.CanBeOfSegment() {
					segment.ConfirmSymptom(symptom)
				}
			}
		}
	}
}

// preferSegment returns the contrast of the segment of the service of candidate, if that is the origin of its bad spans
// and contrast, whose sample is shorter, has no clearer separator.
func (a *scopeReader) preferSegment(candidate *localize.Candidate, contrast attribution.Contrast) attribution.Contrast {
	segment := a.segments[candidate.Service]
	if segment == nil || len(candidate.CallPaths) > 0 && candidate.CallPaths[0].Type != localize.OriginOwn ||
		len(contrast.Separators) > 0 && contrast.Separators[0].Deviance >= segment.Contrast.Separators[0].Deviance {
		return contrast
	}
	return segment.Contrast
}
