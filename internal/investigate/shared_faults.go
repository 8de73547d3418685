package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/outage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// sharedFaultStage compares the records of several services.
type sharedFaultStage struct {
	*contrastStage
	outage *outage.Division
	// faults are the nodes, zones and the like that can have degraded several services during symptom.
	faults  []*infrastructure.Fault
	symptom *detect.Symptom
	// known is the diagnosis of the record from which the only one of faults is taken, or nil.
	known *attribution.Diagnosis
}

// subtractWideFault searches for a fault of the infrastructure before incidents are examined, if they are so many that
// one is likely. It returns them without most of those that a wide one explains, which then take no reads and no
// candidate.
func (a *sharedFaultStage) subtractWideFault(
	ctx context.Context, incidents []*explain.Incident,
) ([]*explain.Incident, error) {
	const minCount, minCallCount = maxCandidates / 2, maxCandidates / 4
	var definiteCount, callCount int
	for _, incident := range incidents {
		if incident.IsProvisional() {
			continue
		} else if definiteCount++; incident.IsInCalls() {
			callCount++
		}
	}
	if definiteCount < minCount && callCount < minCallCount {
		return incidents, nil
	}
	err := a.findFaults(ctx, incidents)
	if len(a.faults) == 0 || !a.faults[0].IsWide {
		a.faults, a.known = nil, nil // The contrasts select the parts of a narrower fault.
		return incidents, err
	}
	return explain.AbsorbWideFault(a.scope, incidents, a.symptom, a.faults[0]), err
}

// findFaults sets a.faults. The search of a scope takes a wide fault from the record. That of the fleet refines the
// diagnosis, and takes it only if its own sample, which differs in each tick, shows none.
func (a *sharedFaultStage) findFaults(ctx context.Context, incidents []*explain.Incident) error {
	if len(a.faults) > 0 || !a.isFleetWide && a.adoptWideFault(a.record, incidents) {
		return nil
	}
	err := a.compareServices(ctx, incidents)
	if a.isFleetWide && (len(a.faults) == 0 || !a.faults[0].IsWide) {
		a.adoptWideFault(cmp.Or(a.record, a.followUp.previous), incidents)
	}
	return err
}

// adoptWideFault reports whether record, which can be nil, has a wide fault during one of incidents, and makes that the
// only one of a.faults.
func (a *sharedFaultStage) adoptWideFault(record *analysis.Record, incidents []*explain.Incident) bool {
	for _, incident := range incidents {
		symptom := incident.FindDatingSymptom()
		if a.known = record.FindWideFault(a.scope, symptom); a.known != nil {
			a.symptom, a.faults = symptom, []*infrastructure.Fault{a.known.Shared}
			return true
		}
	}
	return false
}

func (a *sharedFaultStage) compareServices(ctx context.Context, incidents []*explain.Incident) (err error) {
	symptoms := listRequestSymptoms(incidents)
	if len(symptoms) == 0 {
		return nil
	}
	parts := listPossibleParts(incidents, symptoms[0])
	if !canBeShared(parts, false) {
		return nil
	}
	if a.symptom = symptoms[0]; a.symptom.Signal == model.Traces {
		a.faults, err = a.compareSpans(ctx, parts, a.symptom)
		a.faults = a.outage.WeighBreadth(a.scope, a.faults)
	} else {
		a.faults, err = a.compareMetrics(ctx, symptoms)
	}
	return err
}

// listRequestSymptoms returns one symptom of the requests of each service of incidents, of spans if there are any. The
// first one dates them all.
func listRequestSymptoms(incidents []*explain.Incident) (symptoms []*detect.Symptom) {
	for _, signal := range [...]model.Signal{model.Traces, model.Metrics} {
		for _, incident := range incidents {
			for _, link := range incident.Links {
				if link.Signal == signal && !link.IsProvisional && (!link.IsOutbound || signal == model.Traces) &&
					slices.Contains([]detect.Kind{detect.Failures, detect.Rejections, detect.Latency}, link.Kind) {
					symptoms = append(symptoms, link.Symptom)
				}
			}
		}
		if first := localize.FindDatingSymptom(symptoms); first != nil {
			symptoms = slices.Insert(symptoms, 0, first)
			break
		}
	}
	isListed := map[string]bool{}
	return slices.DeleteFunc(symptoms, func(symptom *detect.Symptom) bool {
		isRepeated := isListed[symptom.Service]
		isListed[symptom.Service] = true
		return isRepeated
	})
}

// listPossibleParts returns those of incidents that coincide with symptom, and that no version explains.
func listPossibleParts(incidents []*explain.Incident, symptom *detect.Symptom) []*explain.Incident {
	return slices.DeleteFunc(slices.Clone(incidents), func(incident *explain.Incident) bool {
		separators := incident.Contrast.Separators
		return !localize.Coincide(incident.GetSymptom(), symptom) ||
			len(separators) > 0 && separators[0].Class == semconv.KeyVersion && separators[0].IsNew
	})
}

// canBeShared reports whether degradation enters in several services, or between two, or is confined to a machine or a
// zone. Otherwise no comparison is worth its reads. A comparison that isSampled finds no further service on a machine,
// because the rollups of all records have shown none.
func canBeShared(parts []*explain.Incident, isSampled bool) bool {
	if len(parts) != 1 {
		return len(parts) > 1
	}
	return len(parts[0].CallPaths) > 0 && parts[0].CallPaths[0].Type == localize.OriginCall ||
		slices.ContainsFunc(parts[0].Contrast.Separators, func(separator *attribution.Separator) bool {
			return separator.IsResource && separator.Class != semconv.KeyVersion && (!isSampled || separator.IsNode())
		})
}

// selectComparedServices returns the origins of parts and, as a control group, the services nearest to them.
func (a *sharedFaultStage) selectComparedServices(parts []*explain.Incident) (services []string, spanRate float64) {
	// A sample scans all spans of a minute. maxSpanRate limits those of the control group, and four times as many the origins.
	const maxServiceCount, maxCallerCount, maxSpanRate = 96, 3, 3000
	var origins []string
	definiteParts := slices.DeleteFunc(slices.Clone(parts), (*explain.Incident).IsProvisional)
	if len(a.scope.Services) > maxServiceCount && len(definiteParts) > 2 {
		parts = definiteParts // Among so many services, the others are mostly noise, which differs between requests.
	}
	for _, incident := range parts {
		origins = append(origins, incident.Service)
		if a.scope.SumRates(model.Traces, incident.Service) == 0 {
			callers := a.scope.Graph.ListCallers(incident.Service)
			origins = append(origins, callers[:min(len(callers), maxCallerCount)]...)
		} else if len(incident.CallPaths) > 0 {
			origins = append(origins, incident.CallPaths[0].ListServices()...)
		}
	}
	origins = slices.Compact(slices.Sorted(slices.Values(origins)))
	graph := &a.scope.Graph
	nearest := graph.ListDownstream(slices.Concat(graph.ListDownstream(origins...), graph.ListUpstream(origins...))...)
	if len(a.scope.Services) <= maxServiceCount {
		nearest = graph.ListDownstream(append(nearest, a.scope.ListServices()...)...)
	}
	for index, service := range nearest {
		rate := a.scope.SumRates(model.Traces, service)
		if len(services) == maxServiceCount || len(services) > 2 && (spanRate > 4*maxSpanRate || spanRate > maxSpanRate && index >= len(origins)) {
			break
		} else if rate > 0 {
			services, spanRate = append(services, service), spanRate+rate
		}
	}
	return services, spanRate
}

func (a *sharedFaultStage) compareSpans(
	ctx context.Context, parts []*explain.Incident, symptom *detect.Symptom,
) ([]*infrastructure.Fault, error) {
	services, spanRate := a.selectComparedServices(parts)
	isSampled := 60*spanRate > traceSampleSize
	if len(services) < 2 || !canBeShared(parts, isSampled) {
		return nil, nil
	}
	var slowNanos int64
	for _, incident := range parts {
		if slowNanos == 0 && len(incident.CallPaths) > 0 && 2*incident.Links[0].GetWeight() >= parts[0].Links[0].GetWeight() {
			slowNanos = localize.DescribeFault(incident.CallPaths).SlowNanos
		}
	}
	for _, incident := range parts { // The clearest onset is the same in all requests.
		if other := incident.GetSymptom(); isSampled && other.Z > symptom.Z && other.IsTraceable() && a.scope.HaveSameOnset(other, a.symptom) {
			symptom = other
		}
	}
	windows := a.scope.SelectSampleWindows(symptom, spanRate, traceSampleSize)
	request, _ := a.scope.BuildTraceRequest(&localize.Group{Services: services})
	task := sharedFaultTask{a.selectTraces(services, windows, traceSampleSize), request, slowNanos}
	return sharedFaultRead.runOnOwner(ctx, a.reader, slices.Min(services), task)
}

// sharedFaultTask has other keys than traceTask, because its encoding is the key of its cached result.
type sharedFaultTask struct {
	Sample    sampleSelection       `cbor:"1,keyasint"`
	Request   localize.TraceRequest `cbor:"20,keyasint"`
	SlowNanos int64                 `cbor:"21,keyasint"`
}

var sharedFaultRead = ownedRead[sharedFaultTask, []*infrastructure.Fault]{
	"investigate.shared_faults.2", reader.findSharedFaults,
}

func (r reader) findSharedFaults(ctx context.Context, task sharedFaultTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		var table infrastructure.Table
		table.AddSpans(task.Request.LabelOwnDegradation(sample, task.Sample[1].Services, task.SlowNanos), task.Request.ListAnsweredCalls(sample))
		return table.FindFaults()
	})
}

// compareMetrics compares the instances of the services of symptoms, which have no spans.
func (a *sharedFaultStage) compareMetrics(ctx context.Context, symptoms []*detect.Symptom) ([]*infrastructure.Fault, error) {
	const maxServiceCount = 16
	symptoms = symptoms[:min(len(symptoms), maxServiceCount)]
	instances := make([][]*instanceLevels, len(symptoms))
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) (err error) {
		if localize.Coincide(symptoms[index], symptoms[0]) {
			instances[index], err = a.readInstanceLevels(ctx, symptoms[index])
		}
		return err
	})
	var table infrastructure.Table
	for index, symptom := range symptoms {
		for _, instance := range instances[index] {
			attributes, counts := map[string]string{}, instance.countRecords(symptom)
			for keyIndex, value := range instance.attributes {
				if text, isText := value.(string); isText {
					attributes[semconv.PlacementKeys[keyIndex]] = text
				}
			}
			table.AddInstance(symptom.Service, attributes, counts.Baseline, counts.Current)
		}
	}
	return table.FindFaults(), err
}
