package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// componentStage joins what the incidents blame with its own telemetry.
type componentStage struct{ *screenStage }

// examineComponents adds their signs to the first few of incidents. It returns incidents without those that the blamed
// components explain.
func (a componentStage) examineComponents(ctx context.Context, incidents []*explain.Incident) ([]*explain.Incident, error) {
	examined := incidents[:min(len(incidents), detailedCauseCount+1)]
	err := admission.ForEach(ctx, len(examined), len(examined), func(ctx context.Context, index int) error {
		return a.examineComponent(ctx, examined[index])
	})
	for _, incident := range examined {
		incident.AdoptChanges(a.scope)
	}
	if simultaneous := explain.ListSimultaneousIncidents(incidents); err == nil && len(simultaneous) > 0 {
		var signs *component.Signs
		signs, err = a.findNetworkService(ctx, simultaneous, false)
		incidents = explain.BlameNetworkService(a.scope, incidents, simultaneous, signs)
	}
	if incidents = explain.MergeComponents(a.scope, incidents); err == nil && len(incidents) > 0 {
		err = a.addRareMessages(ctx, incidents[0])
	}
	return incidents, err
}

// prefetchSigns starts the reads that examineComponents probably needs for the first of incidents, so that it finds
// their results in the caches instead of waiting for five more round trips. It affects no result.
func (a componentStage) prefetchSigns(ctx context.Context, incidents []*explain.Incident) error {
	if len(incidents) == 0 || incidents[0].IsProvisional() || incidents[0].HasVersionSeparator() {
		return nil
	}
	reader, service := newSignWindows(a.reader, a.scope, incidents[0].FindDatingSymptom()), incidents[0].Service
	if reader == nil {
		return nil
	}
	_ = admission.CallAll(ctx, reader.loadSenders, func(ctx context.Context) (err error) { // A needed read reports its error later.
		if a.scope.SumRates(model.Logs, service) > 0 {
			_, err = reader.readServiceMessages(ctx, []string{service})
		}
		return err
	})
	return nil
}

// addRareMessages gives incident, if it has no messages yet, the new ones of the blamed service. For a machine or a
// dependency, it takes the lasting problem of any agent, because those records can lack the name that would join them.
func (a componentStage) addRareMessages(ctx context.Context, incident *explain.Incident) error {
	d := &incident.Mechanisms[0].Diagnosis
	if d.Signs != nil && len(d.Signs.Messages) > 0 || d.Kind == attribution.KindRelease || incident.IsProvisional() {
		return nil
	}
	reader := newSignWindows(a.reader, a.scope, incident.FindDatingSymptom())
	services, isOwn := []string{d.Service}, d.Shared == nil && d.Kind != attribution.KindDependency
	if reader == nil || isOwn && d.Service != incident.Service {
		return nil
	}
	if !isOwn {
		if err := reader.loadSenders(ctx); err != nil {
			return err
		}
		services = a.listAgents(reader.Senders, true)
	}
	messages, err := reader.readServiceMessages(ctx, services)
	messages = component.SelectMessages(slices.DeleteFunc(messages, func(m component.Message) bool {
		return m.Kind != semconv.ChangeMessage || !isOwn && !m.IsLastingProblem()
	}), reader.onset)
	if len(messages) > 0 {
		d.Signs = cmp.Or(d.Signs, &component.Signs{MessageWindows: reader.messageWindows})
		d.Signs.Messages, d.Signs.IsOnlyCoincident = messages, !isOwn
	}
	return err
}

// listAgents returns a few of senders without spans that have the name of a DNS server or a proxy and, with
// includesOthers, those that nothing is known to call.
func (a componentStage) listAgents(senders []sender, includesOthers bool) []string {
	const maxCount = 12
	var likely, others []string
	for _, s := range senders {
		switch {
		case s.isTraced():
		case semconv.IsNetworkService(s.Service):
			likely = append(likely, s.Service)
		case includesOthers && len(a.scope.Graph.ListCallers(s.Service)) == 0:
			others = append(others, s.Service)
		}
	}
	return slices.Concat(likely, others)[:min(len(likely)+len(others), maxCount)]
}

func (a componentStage) examineComponent(ctx context.Context, incident *explain.Incident) error {
	if best := incident.Mechanisms[0]; best.Shared != nil && best.Signs != nil {
		return nil // They are those of the record.
	} else if incident.CanBeOfAllCalls() {
		signs, err := a.findNetworkService(ctx, []*explain.Incident{incident}, true)
		if signs != nil {
			incident.SetNetworkService(a.scope, signs)
		}
		if best := incident.Mechanisms[0]; err != nil || best.Shared != nil && best.Separator == nil {
			return err
		}
	}
	c := incident.IdentifyComponent(a.scope)
	if c.Name == "" && len(incident.ListAwaitedDatabases(a.scope)) == 0 || incident.IsProvisional() && !c.IsMachine {
		return nil
	}
	reader, err := a.newSignReader(ctx, a.scope, incident.FindDatingSymptom())
	if reader == nil || err != nil {
		return err
	}
	if c.Name != "" {
		err = a.followComponents(ctx, reader, incident, c)
	}
	return cmp.Or(err, a.examineDatabases(ctx, reader, incident, incident.ListAwaitedDatabases(a.scope)))
}

// followComponents reads the signs of c, and then those of the callee without spans that its log blames, and so on.
func (a componentStage) followComponents(
	ctx context.Context, reader *signReader, incident *explain.Incident, c component.Component,
) error {
	const maxCalleeCount = 2
	signs, err := reader.readSigns(ctx, c)
	if err != nil {
		return err
	}
	incident.SetSigns(a.scope, signs)
	for range maxCalleeCount {
		service := signs.Name
		if !reader.isService(service) && len(signs.Messages) > 0 {
			service = signs.Messages[0].Service
		}
		if !signs.CanCall() || !reader.isService(service) {
			return nil
		}
		mention, err := reader.findBlamedCallee(ctx, service, a.scope.Graph.ListUpstream(incident.Service, signs.Name, service))
		if err != nil || mention == nil || a.scope.SumRates(model.Traces, mention.Callee) > 0 {
			return err
		}
		signs, err = reader.readSigns(ctx, component.Component{Name: mention.Callee, Kind: semconv.PeerAddress})
		if err != nil || !incident.ProposeBlamedCallee(a.scope, mention, signs) {
			return err
		}
	}
	return nil
}

// examineDatabases proposes a few of databases as the cause of incident.
func (a componentStage) examineDatabases(
	ctx context.Context, reader *signReader, incident *explain.Incident, databases []string,
) error {
	const maxCount = 3
	for _, name := range databases[:min(len(databases), maxCount)] {
		signs, err := reader.readSigns(ctx, component.Component{Name: name, Kind: semconv.PeerDatabase})
		if err != nil {
			return err
		}
		incident.ProposeBlockingDatabase(a.scope, signs)
	}
	return nil
}

// findNetworkService returns the signs of the DNS server or proxy whose own telemetry has changed most with incidents, or
// nil. If isOfAllCalls, the spans have shown such a fault, so that any service without spans or callers can be it.
func (a componentStage) findNetworkService(
	ctx context.Context, incidents []*explain.Incident, isOfAllCalls bool,
) (*component.Signs, error) {
	var symptoms []*detect.Symptom
	for _, incident := range incidents {
		symptoms = append(symptoms, incident.FindDatingSymptom())
	}
	reader, err := a.newSignReader(ctx, a.scope, cmp.Or(localize.FindDatingSymptom(symptoms), symptoms[0]))
	if reader == nil || err != nil {
		return nil, err
	}
	names := a.listAgents(reader.Senders, isOfAllCalls)
	signs := make([]*component.Signs, len(names))
	err = admission.ForEach(ctx, len(signs), readConcurrency, func(ctx context.Context, index int) (err error) {
		signs[index], err = reader.readSigns(ctx, component.Component{Name: names[index]})
		return err
	})
	if err != nil || len(signs) == 0 {
		return nil, err
	}
	best := slices.MaxFunc(signs, func(left, right *component.Signs) int {
		return cmp.Compare(left.MeasureSupport(), right.MeasureSupport())
	})
	if support := best.MeasureSupport(); support < component.MinSupport || support == component.MinSupport && !isOfAllCalls {
		return nil, nil
	}
	return best, nil
}
