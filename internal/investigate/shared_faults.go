package investigate

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// sharedFaultStage compares the records of several services.
type sharedFaultStage struct{ *contrastStage }

// mergeSharedFault returns incidents with one in place of all that a node, a zone or the like explains.
func (a sharedFaultStage) mergeSharedFault(
	ctx context.Context, incidents []*explain.Incident,
) (_ []*explain.Incident, err error) {
	symptoms := listRequestSymptoms(incidents)
	if len(symptoms) == 0 || !canBeShared(incidents, symptoms[0]) {
		return incidents, nil
	}
	var faults []*infrastructure.Fault
	if symptoms[0].Signal == model.Traces {
		faults, err = a.compareSpans(ctx, incidents, symptoms[0])
	} else {
		faults, err = a.compareMetrics(ctx, symptoms)
	}
	return explain.MergeSharedFault(a.scope, incidents, symptoms[0], faults), err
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

// canBeShared reports whether degradation enters in several services during symptom, or between two, or is confined to
// a machine or a zone. Otherwise no comparison is worth its reads.
func canBeShared(incidents []*explain.Incident, symptom *detect.Symptom) bool {
	incidentCount := 0
	for _, incident := range incidents {
		if !localize.Coincide(incident.GetSymptom(), symptom) {
			continue
		}
		if incidentCount++; incidentCount > 1 ||
			len(incident.CallPaths) > 0 && incident.CallPaths[0].Type == localize.OriginCall ||
			slices.ContainsFunc(incident.Contrast.Separators, func(separator *attribution.Separator) bool {
				return separator.IsResource && separator.Class != semconv.KeyVersion
			}) {
			return true
		}
	}
	return false
}

// compareSpans samples the origins of incidents and, as a control group, the services nearest to them.
func (a sharedFaultStage) compareSpans(
	ctx context.Context, incidents []*explain.Incident, symptom *detect.Symptom,
) ([]*infrastructure.Fault, error) {
	const maxServiceCount = 96
	var origins []string
	var slowNanos int64
	for _, incident := range incidents {
		if localize.Coincide(incident.GetSymptom(), symptom) {
			origins = append(origins, incident.Service)
			if slowNanos == 0 && len(incident.CallPaths) > 0 && 2*incident.Links[0].GetWeight() >= incidents[0].Links[0].GetWeight() {
				slowNanos = localize.DescribeFault(incident.CallPaths).SlowNanos
			}
		}
	}
	graph := &a.scope.Graph
	nearest := graph.ListDownstream(slices.Concat(graph.ListDownstream(origins...), graph.ListUpstream(origins...))...)
	if len(a.scope.Services) <= maxServiceCount {
		nearest = graph.ListDownstream(append(nearest, a.scope.ListServices()...)...)
	}
	services := slices.DeleteFunc(nearest, func(service string) bool { return a.scope.SumRates(model.Traces, service) == 0 })
	if services = services[:min(len(services), maxServiceCount)]; len(services) < 2 {
		return nil, nil
	}
	windows := a.scope.SelectSampleWindows(symptom, a.scope.SumRates(model.Traces, services...), traceSampleSize)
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
	"investigate.shared_faults.1", reader.findSharedFaults,
}

func (r reader) findSharedFaults(ctx context.Context, task sharedFaultTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		var table infrastructure.Table
		table.AddSpans(task.Request.LabelOwnDegradation(sample, task.Sample[1].Services, task.SlowNanos))
		return table.FindFaults()
	})
}

// compareMetrics compares the instances of the services of symptoms, which have no spans.
func (a sharedFaultStage) compareMetrics(ctx context.Context, symptoms []*detect.Symptom) ([]*infrastructure.Fault, error) {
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
