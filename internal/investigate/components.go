package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/semconv"
)

// componentStage joins what the incidents blame with its own telemetry.
type componentStage struct{ *screenStage }

// examineComponents adds their signs to the first few of incidents. It returns incidents without those that are only
// such signs.
func (a componentStage) examineComponents(ctx context.Context, incidents []*explain.Incident) ([]*explain.Incident, error) {
	const maxCount = detailedCauseCount + 1
	err := admission.ForEach(ctx, min(len(incidents), maxCount), maxCount, func(ctx context.Context, index int) error {
		defer incidents[index].AddRareMessages(a.scope)
		return a.examineComponent(ctx, incidents[index])
	})
	return explain.MergeSigns(a.scope, incidents), err
}

func (a componentStage) examineComponent(ctx context.Context, incident *explain.Incident) error {
	d := &incident.Mechanisms[0].Diagnosis
	c, databases := a.identifyComponent(incident), incident.ListAwaitedDatabases(a.scope)
	if c.Name == "" && len(databases) == 0 || incident.IsProvisional() && !c.IsMachine {
		return nil
	}
	signs, err := a.newSignReader(ctx, a.scope, incident.FindDatingSymptom())
	if signs == nil || err != nil {
		return err
	}
	if c.Name == "" {
		return a.examineDatabases(ctx, signs, incident, databases)
	}
	if d.Shared != nil && d.Separator == nil {
		return a.findNetworkService(ctx, signs, d)
	}
	if d.Signs, err = signs.readSigns(ctx, c); err != nil || c.IsMachine || !a.scope.CanHideCalls(d.Service) {
		return err
	}
	mention, err := signs.findBlamedCallee(ctx, a.scope, d.Service)
	incident.ProposeBlamedCallee(a.scope, mention)
	return err
}

// examineDatabases proposes a few of databases as the cause of incident.
func (a componentStage) examineDatabases(ctx context.Context, reader *signReader, incident *explain.Incident, databases []string) error {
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

// identifyComponent returns the machine, dependency or service without traces that incident blames, or the zero value.
func (a componentStage) identifyComponent(incident *explain.Incident) component.Component {
	d := &incident.Mechanisms[0].Diagnosis
	switch {
	case d.Kind == attribution.KindHost:
		machine := d.Separator
		for _, separator := range incident.Contrast.Separators {
			if d.Shared == nil && separator.IsNode() && separator.Service == d.Service {
				machine = separator
			}
		}
		return component.Component{Name: fmt.Sprint(machine.Values[0]), IsMachine: true, Workload: d.Service}
	case d.Kind != attribution.KindDependency && (d.Kind != attribution.KindService || !a.scope.CanHideCalls(d.Service)):
		return component.Component{}
	}
	c := component.Component{Name: d.Service, Kind: a.scope.FindPeerKind(d.Service)}
	if len(d.CallPaths) > 0 && d.CallPaths[0].Type == localize.OriginDependency {
		_, database := d.CallPaths[0].Example.FindField(semconv.FieldDatabaseSystem)
		_, broker := d.CallPaths[0].Example.FindField(semconv.FieldMessagingSystem)
		c.System = cmp.Or(database, broker)
	}
	return c
}

// findNetworkService blames d, which is a fault of the calls of many services, on the service without spans or callers
// whose own telemetry has changed most, if any has.
func (a componentStage) findNetworkService(ctx context.Context, reader *signReader, d *attribution.Diagnosis) error {
	const maxCandidateCount, minSupport = 12, 2
	var likely, others []string
	for _, s := range reader.senders {
		switch {
		case s.isTraced():
		case semconv.IsNetworkService(s.Service):
			likely = append(likely, s.Service)
		case len(a.scope.Graph.ListCallers(s.Service)) == 0:
			others = append(others, s.Service)
		}
	}
	names := slices.Concat(likely, others)
	signs := make([]*component.Signs, min(len(names), maxCandidateCount))
	err := admission.ForEach(ctx, len(signs), readConcurrency, func(ctx context.Context, index int) (err error) {
		signs[index], err = reader.readSigns(ctx, component.Component{Name: names[index]})
		return err
	})
	if err != nil || len(signs) == 0 {
		return err
	}
	best := slices.MaxFunc(signs, func(left, right *component.Signs) int {
		return cmp.Compare(left.MeasureSupport(), right.MeasureSupport())
	})
	if best.MeasureSupport() >= minSupport {
		d.Service, d.Signs = best.Name, best
	}
	return nil
}
