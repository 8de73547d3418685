package explain

import (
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

// listSharedDependencies relates a symptom that no trace explains, such as an exhausted pool, to a dependency of its
// service that the traces of any caller show to be degraded.
func (x *effectIndex) listSharedDependencies(e *effect) (causes []*effect) {
	if e.callPath != nil || isAbsence(e.Symptom) || e.Peer != "" {
		return nil
	}
	for _, dependency := range x.Graph.ListCallees(e.Service) {
		if x.SumRates(model.Traces, dependency) > 0 {
			continue
		}
		causes = append(causes, x.selectEffects(e, x.Graph.ListUpstream(dependency), func(cause *effect) bool {
			origin := cause.callPath
			return origin != nil && origin.Type == localize.OriginDependency && origin.Peer == dependency &&
				(canProduce(cause.Symptom, e.Symptom) || !localize.IsLocal(e.Symptom) && origin.MedianOwnNanos >= int64(time.Second))
		})...)
	}
	return causes
}

// listHiddenCallees relates the degradation of a service without spans to that of what it calls by its metrics or logs,
// and to that of the traced services whose requests come from no known caller.
func (x *effectIndex) listHiddenCallees(e *effect) []*effect {
	if len(e.owners) != 1 || isAbsence(e.Symptom) || !x.CanHideCalls(e.owners[0]) {
		return nil
	}
	owner := e.owners[0]
	callees, upstream := x.Graph.ListCallees(owner), x.Graph.ListUpstream(owner)
	services := slices.DeleteFunc(slices.Sorted(maps.Keys(x.byService)), func(service string) bool {
		isUncalled := x.SumRates(model.Traces, service) > 0 && len(x.Graph.ListCallers(service)) == 0 &&
			!slices.Contains(upstream, service)
		return !isUncalled && service != owner && !slices.Contains(callees, service)
	})
	return x.selectEffects(e, services, func(cause *effect) bool {
		canTimeOut := cause.Kind == detect.Latency && (e.Kind == detect.Failures || e.Kind == detect.ErrorLogs) &&
			startTogether(x.Scope, cause.Symptom, e.Symptom)
		return (canTimeOut || canProduce(cause.Symptom, e.Symptom)) && !slices.Contains(cause.owners, owner) &&
			(cause.Service == owner || slices.Contains(callees, cause.Service) || cause.HasOnset == e.HasOnset)
	})
}

// ProposeBlamedCallee lets the dependency that the log of the location of i blames compete with its mechanisms. A
// service of the scope has competed as a location instead. mention can be nil.
func (i *Incident) ProposeBlamedCallee(scope *localize.Scope, mention *component.Mention) {
	if mention == nil || scope.SumRates(model.Traces, mention.Callee) > 0 {
		return
	}
	callee := &Mechanism{Features: maps.Clone(i.Mechanisms[0].Features), Diagnosis: attribution.Diagnosis{
		Candidate: i.Candidate, Service: mention.Callee, Kind: attribution.KindDependency, Mention: mention,
	}}
	callee.Features[parameters.Control] += mention.Share * 0.75
	i.Mechanisms = rankMechanisms(append(i.Mechanisms, callee))
}

// ListAwaitedDatabases returns the databases of the service of i, if their calls can be what it waits for. A blocked
// call has no span until it ends, so that the spans show only an exhausted pool, or seconds of own time.
func (i *Incident) ListAwaitedDatabases(scope *localize.Scope) (databases []string) {
	d := &i.Mechanisms[0].Diagnosis
	isWaiting := d.Kind == attribution.KindService && len(d.CallPaths) > 0 && d.CallPaths[0].Type == localize.OriginOwn &&
		d.CallPaths[0].MedianOwnNanos >= int64(time.Second)
	if !isWaiting && !isPoolExhausted(d) || scope.Services[i.Service] == nil {
		return nil
	}
	for _, peer := range scope.Services[i.Service].Peers {
		if peer.Kind == semconv.PeerDatabase && peer.Name != "" {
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
	if i.Mechanisms = rankMechanisms(append(i.Mechanisms, database)); i.Mechanisms[0] == database {
		i.chooseTriggers(scope)
	}
}

// MergeSigns returns incidents without those that are in the telemetry of the component that another one blames. That
// one takes the better of both ranks.
func MergeSigns(scope *localize.Scope, incidents []*Incident) (merged []*Incident) {
	for _, incident := range incidents {
		for _, owner := range incidents {
			if signs := owner.Mechanisms[0].Signs; signs != nil && !isIsolated(scope, owner.Service) &&
				isIsolated(scope, incident.Service) && slices.Contains(signs.ListServices(), incident.Service) &&
				localize.Coincide(owner.GetSymptom(), incident.GetSymptom()) {
				owner.Links, incident = slices.Concat(owner.Links, incident.Links), owner
				break
			}
		}
		if !slices.Contains(merged, incident) {
			merged = append(merged, incident)
		}
	}
	return merged
}

// AddRareMessages gives i, unless it has signs or a release as its cause, the rare log messages of the blamed service
// around its onset.
func (i *Incident) AddRareMessages(scope *localize.Scope) {
	d := &i.Mechanisms[0].Diagnosis
	if d.Signs != nil || d.Shared != nil || d.Kind == attribution.KindRelease || !d.GetSymptom().HasOnset {
		return
	}
	var messages []component.Message
	for _, change := range scope.Changes {
		if change.Kind == semconv.ChangeMessage && change.Records[0].Service == d.Service && !change.IsPeriodic {
			messages = append(messages, component.Message{RareMessage: changes.RareMessage{Record: change.Records[0]}})
		}
	}
	if messages = component.SelectMessages(messages, scope.GetOnset(d.FindDatingSymptom())); len(messages) > 0 {
		d.Signs = &component.Signs{Component: component.Component{Name: d.Service}, Messages: messages}
	}
}
