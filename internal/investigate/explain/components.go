package explain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// addMechanisms ranks mechanisms with those of i, and chooses the triggers again.
func (i *Incident) addMechanisms(scope *localize.Scope, mechanisms ...*Mechanism) {
	i.Mechanisms = rankMechanisms(slices.DeleteFunc(append(i.Mechanisms, mechanisms...), func(m *Mechanism) bool {
		m.Triggers = nil
		return m.IsChangedNeighbour
	}))
	best := i.Mechanisms[0]
	if i.chooseTriggers(scope); best.Shared != nil || best.Mention != nil {
		// A change of one service reaches neither the others, nor a callee's own records.
		i.Mechanisms = rankMechanisms(slices.DeleteFunc(i.Mechanisms, func(m *Mechanism) bool { return m.IsChangedNeighbour }))
		best.Triggers = slices.DeleteFunc(best.Triggers, func(trigger *attribution.Trigger) bool {
			return trigger.SharedTerm == "" && !trigger.IsUntargeted && len(trigger.Services) < 2 &&
				scope.SumRates(model.Traces, trigger.Services...) > 0
		})
	}
}

// getUnchangedMechanism returns the best mechanism of i, apart from that which follows only from a trigger.
func (i *Incident) getUnchangedMechanism() *Mechanism {
	return i.Mechanisms[slices.IndexFunc(i.Mechanisms, func(m *Mechanism) bool { return !m.IsChangedNeighbour })]
}

// findNode returns the hypothesis that the node of the blamed instances is bad, or nil.
func (i *Incident) findNode() *Mechanism {
	for _, m := range i.Mechanisms {
		if m.Kind == attribution.KindHost && semconv.IsLocationKey(m.Separator.Name) && m.Service == i.Mechanisms[0].Service &&
			(m.Separator.IsNode() || m != i.Mechanisms[0]) {
			return m
		}
	}
	return nil
}

// IdentifyComponent returns the machines, the dependency or the service without spans that i blames, or the zero value.
func (i *Incident) IdentifyComponent(scope *localize.Scope) component.Component {
	d := i.getUnchangedMechanism()
	switch {
	case d.Kind == attribution.KindHost || d.Shared != nil:
		if d.Shared == nil {
			d = cmp.Or(i.findNode(), d)
		}
		return component.Component{
			Name: fmt.Sprint(d.Separator.Values[0]), IsMachine: true, IsGroup: d.Kind != attribution.KindHost,
			Workload: d.Service,
		}
	case d.Kind != attribution.KindDependency && (d.Kind != attribution.KindService ||
		scope.SumRates(model.Traces, d.Service) > 0 || scope.SumRates(model.Logs, d.Service) == 0):
		return component.Component{}
	}
	c := component.Component{Name: d.Service, Kind: scope.FindPeerKind(d.Service)}
	if d.Kind == attribution.KindService {
		c.Workload = d.Service
	}
	if len(d.CallPaths) > 0 && d.CallPaths[0].Type == localize.OriginDependency {
		_, database := d.CallPaths[0].Example.FindField(semconv.FieldDatabaseSystem)
		_, broker := d.CallPaths[0].Example.FindField(semconv.FieldMessagingSystem)
		c.System = cmp.Or(database, broker)
	}
	return c
}

// SetSigns sets those of the result of IdentifyComponent. Those of a node speak for it, and against its pod.
func (i *Incident) SetSigns(scope *localize.Scope, signs *component.Signs) {
	i.getUnchangedMechanism().Signs = signs
	if node := i.findNode(); node != nil && node != i.Mechanisms[0] && fmt.Sprint(node.Separator.Values[0]) == signs.Name {
		node.Signs = signs
		node.Features[parameters.Control] += min(signs.MeasureSupport()/component.MinSupport+convertBool(signs.BusyPod != nil), 1)
		i.addMechanisms(scope)
	}
}

// AdoptChanges makes the changes of scope that are among the signs of the dependency that i blames changes of that
// dependency, whatever name their records have, and chooses the triggers again.
func (i *Incident) AdoptChanges(scope *localize.Scope) {
	d, isAdopted := i.getUnchangedMechanism(), false
	for index := 0; index < len(scope.Changes) && d.Signs != nil && d.Kind == attribution.KindDependency; index++ {
		change, name := &scope.Changes[index], d.Service
		if scope.Services[name] == nil {
			name = changes.GetShortName(name)
		}
		for _, m := range d.Signs.Messages {
			if !slices.ContainsFunc(change.Records, func(r changes.Record) bool { return r.TimeNanos == m.TimeNanos && r.Text == m.Text }) {
				continue
			}
			// The databases of one product can share a service name.
			change.Records = slices.DeleteFunc(slices.Clone(change.Records), func(r changes.Record) bool {
				return r.Service == m.Service && r.Host != m.Host && m.Service != name
			})
			others := slices.DeleteFunc(slices.Clone(change.Services), func(s string) bool { return s == m.Service || s == name })
			change.Services, change.IsUntargeted, isAdopted = slices.Sorted(slices.Values(append(others, name))), false, true
		}
	}
	if isAdopted {
		i.addMechanisms(scope)
	}
}

// ProposeBlamedCallee lets the dependency that the log of the blamed service names compete with the mechanisms of i, and
// reports whether it wins. A tentative mention, and a service with metrics, which has lost as a location, need a lasting
// message among their signs.
func (i *Incident) ProposeBlamedCallee(scope *localize.Scope, mention *component.Mention, signs *component.Signs) bool {
	if (mention.IsTentative || scope.SumRates(model.Metrics, mention.Callee) > 0) && !signs.HasLastingMessage() {
		return false
	}
	callee := &Mechanism{Features: maps.Clone(i.Mechanisms[0].Features), Diagnosis: attribution.Diagnosis{
		Candidate: i.Candidate, Service: mention.Callee, Kind: attribution.KindDependency, Mention: mention, Signs: signs,
	}}
	callee.Features[parameters.Control] += float64(max(mention.Share, convertBool(mention.IsTentative)/2) * 0.75)
	// A wrong address or credential also fails the calls.
	if trigger := i.Mechanisms[0].GetTrigger(); trigger != nil && trigger.Kind.IsDeliberate() && trigger.Service == mention.Example.Service {
		callee.Features[parameters.Control] -= trigger.Probability / 2
	}
	i.addMechanisms(scope, callee)
	return i.Mechanisms[0] == callee
}

// ListAwaitedDatabases returns the databases of the service of i, if their calls can be what it waits for. A blocked
// call has no span until it ends, so that the spans show only an exhausted pool, or seconds of own time.
func (i *Incident) ListAwaitedDatabases(scope *localize.Scope) (databases []string) {
	d := &i.getUnchangedMechanism().Diagnosis
	isWaiting := d.Kind == attribution.KindService && (len(d.CallPaths) == 0 && d.GetSymptom().Kind == detect.Latency ||
		len(d.CallPaths) > 0 && d.CallPaths[0].Type == localize.OriginOwn && d.CallPaths[0].MedianOwnNanos >= int64(time.Second))
	if !isWaiting && !isPoolExhausted(d) || scope.Services[i.Service] == nil {
		return nil
	}
	for _, peer := range scope.Services[i.Service].Peers {
		// The labels of client metrics do not tell a database from a service, which has metrics of its own.
		isUnknown := scope.SumRates(model.Traces, i.Service)+scope.SumRates(model.Metrics, scope.ResolvePeer(peer)) == 0
		if (peer.Kind == semconv.PeerDatabase || isUnknown) && peer.Name != "" {
			databases = append(databases, scope.ResolvePeer(peer))
		}
	}
	return databases
}

func isPoolExhausted(d *attribution.Diagnosis) bool {
	return d.Kind == attribution.KindResource && (d.Mechanism == nil || !localize.IsLocal(d.Mechanism))
}

// ProposeBlockingDatabase lets one of ListAwaitedDatabases, which has signs, compete with the mechanisms of i.
func (i *Incident) ProposeBlockingDatabase(scope *localize.Scope, signs *component.Signs) {
	best, support := i.Mechanisms[0], signs.MeasureBlocking()
	if support == 0 {
		return
	}
	database := &Mechanism{Features: maps.Clone(best.Features), Diagnosis: attribution.Diagnosis{
		Candidate: i.Candidate, Service: signs.Name, Kind: attribution.KindDependency, Signs: signs,
		Mechanism: best.Mechanism, IsAwaited: true,
	}}
	// A leak of connections also shows in the database, with one of the weak signs at most.
	database.Features[parameters.Control] += float64(2*support) - 1.25 + convertBool(isPoolExhausted(&best.Diagnosis))/2
	i.addMechanisms(scope, database)
}
