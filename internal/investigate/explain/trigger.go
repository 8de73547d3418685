package explain

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// MaxTriggerDelay is the longest time between a change and the fault that it triggers.
const MaxTriggerDelay = 30 * time.Minute

// maxTimingRatio is the likelihood ratio of a rare change just before an onset, against chance.
const maxTimingRatio = 100

// TriggerHypothesis is that a change has started a fault.
type TriggerHypothesis struct {
	*attribution.Trigger
	Features Features
}

// triggerChoice weighs the changes of the scope as triggers of one diagnosis.
type triggerChoice struct {
	*proposal
	diagnosis *attribution.Diagnosis
	// distances has the number of calls to the services near the fault, by changes.GetShortName.
	distances map[string]int
	terms     faultTerms
	// changeCounts has the number of deliberate changes of the services at each distance, and at -1 the untargeted ones.
	changeCounts map[int]float64
}

func (p *proposal) newTriggerChoice(d *attribution.Diagnosis) *triggerChoice {
	c := &triggerChoice{p, d, map[string]int{}, newFaultTerms(p.Scope, d), map[int]float64{}}
	for _, center := range append([]string{d.Service, d.Candidate.Service}, d.OtherServices...) {
		for distance, services := range p.Graph.ListNeighbours(center, maxReleaseDistance) {
			for _, service := range services {
				if p.Services[service] == nil {
					service = changes.GetShortName(service)
				}
				if known, isKnown := c.distances[service]; !isKnown || distance < known {
					c.distances[service] = distance
				}
			}
		}
	}
	for index := range p.Changes {
		if change := &p.Changes[index]; change.Kind.IsDeliberate() && !change.IsPeriodic {
			if distance := c.getDistance(change); distance >= 0 || change.IsUntargeted {
				c.changeCounts[distance]++
			}
		}
	}
	return c
}

// getDistance returns the least number of calls from the fault to one of change.Services, or -1.
func (c *triggerChoice) getDistance(change *changes.Change) int {
	if service := c.findNearestService(change); service != "" {
		return c.distances[service]
	}
	return -1
}

// PlanChangeLookup returns the search for the trigger of i: for its location, the values that its bad records have,
// and a few of its neighbours. Its times are rounded, so that requests with different estimates of the onset share it.
func (i *Incident) PlanChangeLookup(scope *localize.Scope) changes.Lookup {
	const maxNeighbourCount, minute = 12, int64(time.Minute)
	onset := scope.GetOnset(i.GetSymptom())
	lookup := changes.Lookup{HasMessages: true, EndsAtOnset: true, Times: model.TimeRange{
		Start: model.FloorTime(onset.Start-int64(MaxTriggerDelay), minute), End: -model.FloorTime(-onset.End-minute/2, minute),
	}}
	lookup.Times.Start = min(lookup.Times.Start, lookup.Times.End-int64(MaxTriggerDelay)-2*minute)
	names := []string{changes.GetShortName(i.Service)}
	if scope.Services[i.Service] != nil {
		names[0] = i.Service
	}
	if len(i.CallPaths) > 0 {
		names = append(names, i.CallPaths[0].Service)
	}
	for _, separator := range i.Contrast.Separators {
		if names = append(names, listSeparatorNames(separator)...); hasUsualValues(separator) {
			lookup.UsualValues = append(lookup.UsualValues, listSeparatorNames(separator)...)
		}
	}
	neighbours := slices.Concat(scope.Graph.ListCallers(i.Service), scope.Graph.ListCallees(i.Service))
	for _, service := range neighbours[:min(len(neighbours), maxNeighbourCount)] {
		lookup.Neighbours = append(lookup.Neighbours, changes.GetShortName(service))
	}
	slices.Sort(names[1:])
	slices.Sort(lookup.UsualValues)
	lookup.Names, lookup.UsualValues = slices.Compact(names), slices.Compact(lookup.UsualValues)
	return lookup
}

// hasUsualValues reports whether separator, which can be nil, selects a kind of request or a zone that is not new.
func hasUsualValues(separator *attribution.Separator) bool {
	return separator != nil && !separator.IsNew && (separator.Class == semconv.KeyOther || separator.Class == semconv.KeyZone)
}

// proposeChanges returns a hypothesis for each change of the location other than a release.
func (p *proposal) proposeChanges() (mechanisms []*Mechanism) {
	for _, flag := range p.contrast.SwitchedFlags {
		m := &Mechanism{Diagnosis: p.describeSeparator(flag), Features: Features{parameters.Change: 1}}
		m.IsOnlyCoincident, m.Features[parameters.Distance] = true, convertBool(flag.Service != p.origin.Service)/2
		mechanisms = append(mechanisms, m)
	}
	if len(p.Changes) == 0 {
		return mechanisms
	}
	choice := p.newTriggerChoice(&p.plain)
	for index := range p.Changes {
		change := &p.Changes[index]
		service := choice.findNearestService(change)
		if !change.Kind.IsDeliberate() || choice.getDistance(change) != 0 || findRollout(p.Scope, service, change) != nil {
			continue
		}
		if _, features := choice.weighChange(change); features != nil {
			mechanisms = append(mechanisms, &Mechanism{Diagnosis: p.plain, Features: features})
		}
	}
	return mechanisms
}

// chooseTriggers sets the Triggers of the best mechanism of i.
func (i *Incident) chooseTriggers(scope *localize.Scope) {
	const maxTriggerCount, minTriggerProbability = 2, 0.2
	if len(scope.Changes) == 0 {
		return
	}
	best := &i.Mechanisms[0].Diagnosis
	choice := newProposal(scope, i.Candidate, i.Contrast).newTriggerChoice(best)
	triggers, scores := []*attribution.Trigger{{}}, []float64{0} // The first is that no change is the trigger.
	for index := range scope.Changes {
		change := &scope.Changes[index]
		if best.Kind == attribution.KindRelease {
			if best.Triggers == nil && change.Kind == semconv.ChangeRelease && slices.Contains(change.Services, best.Service) &&
				len(change.Records) > 0 && change.MentionsVersion(best.GetVersion()) &&
				change.Times.Start < scope.GetOnset(best.GetSymptom()).End+maxDelay { // A rollback names it too.
				best.Triggers = []*attribution.Trigger{
					{Change: change, Service: best.Service, Probability: 1, SharedTerm: best.GetVersion()},
				}
			}
			continue
		}
		trigger, features := choice.weighChange(change)
		if features == nil || trigger.SharedTerm == "" && best.Load.IsExternal(&scope.Graph) {
			continue
		}
		rollout := findRollout(scope, trigger.Service, change)
		if rollout != nil && (change.Kind != semconv.ChangeRelease || !i.canFollowRelease(trigger.Service, rollout)) {
			continue
		}
		features = Features{
			parameters.Trigger: 1, parameters.TriggerCoincidence: features[parameters.Coincidence],
			parameters.TriggerControl: features[parameters.Control], parameters.TriggerDistance: features[parameters.Distance],
			parameters.TriggerIncidental: features[parameters.Incidental],
		}
		i.Triggers = append(i.Triggers, TriggerHypothesis{trigger, features})
		triggers, scores = append(triggers, trigger), append(scores, features.computeScore())
	}
	for index, probability := range computeProbabilities(scores...) {
		triggers[index].Probability = probability
	}
	creditRestarts(triggers[1:])
	best.Triggers = append(best.Triggers, slices.DeleteFunc(triggers[1:], func(trigger *attribution.Trigger) bool {
		return trigger.Probability < minTriggerProbability
	})...)
	slices.SortStableFunc(best.Triggers, func(left, right *attribution.Trigger) int {
		return cmp.Compare(right.Probability, left.Probability)
	})
	best.Triggers = best.Triggers[:min(len(best.Triggers), maxTriggerCount)]
	i.blameChangedNeighbour(scope, choice)
}

// creditRestarts moves the probability of each restart among triggers to a change that a tool has just made to its
// service, as far as that is no coincidence. New instances are how a changed environment or secret takes effect.
func creditRestarts(triggers []*attribution.Trigger) {
	const maxGap = 2 * time.Minute
	for _, restart := range triggers {
		if restart.Kind != semconv.ChangeRestart && restart.Kind != semconv.ChangeScaling {
			continue
		}
		var latest *attribution.Trigger
		for _, other := range triggers {
			gap := time.Duration(restart.Times.Start - other.Times.Start)
			isOfTool := other.Service == restart.Service && other.GetMainRecord().Service != other.Service &&
				(!other.Kind.IsLifecycle() || other.Kind == semconv.ChangeRelease)
			if isOfTool && gap > 0 && gap < maxGap && (latest == nil || other.Times.Start > latest.Times.Start) {
				latest = other
			}
		}
		if latest != nil && (restart.Kind == semconv.ChangeRestart || restart.IsConfined) {
			moved := restart.Probability / (1 + float64(latest.UsualRate*maxGap.Seconds()))
			latest.Probability, restart.Probability, latest.Restart = latest.Probability+moved, restart.Probability-moved, restart.Change
		}
	}
}

// blameChangedNeighbour moves a part of the probability of the best mechanism of i, if that is plain, to the service
// whose change has likely triggered it. The rest is that the change has only exposed a fault of the location.
func (i *Incident) blameChangedNeighbour(scope *localize.Scope, choice *triggerChoice) {
	best := i.Mechanisms[0]
	trigger := best.GetTrigger()
	isPlain := best.Separator == nil && (best.Kind == attribution.KindService || best.Kind == attribution.KindDependency)
	if !isPlain || trigger == nil || choice.getDistance(trigger.Change) <= 0 || !trigger.Kind.IsDeliberate() ||
		trigger.Kind == semconv.ChangeMigration || scope.SumRates(model.Traces, trigger.Service) == 0 {
		return
	}
	share := trigger.Probability
	if !choice.isCallerOfFailedCalls(trigger.Service) {
		share *= 0.55
	}
	neighbour := new(*best)
	neighbour.Service, neighbour.Kind, neighbour.IsChangedNeighbour = trigger.Service, attribution.KindService, true
	neighbour.probability, best.probability = best.probability*share, best.probability*(1-share)
	i.Mechanisms = slices.Insert(i.Mechanisms, int(convertBool(share < 0.5)), neighbour)
}

// isCallerOfFailedCalls reports whether calls of service fail, for which a wrong address, credential or timeout suffices.
func (p *proposal) isCallerOfFailedCalls(service string) bool {
	return service == p.origin.Service && p.origin.Type != localize.OriginOwn && p.plain.CallPaths[0].Kind != detect.Latency &&
		!hasServerError(p.plain.CallPaths[0].Example)
}

func hasServerError(call *callgraph.Span) bool {
	httpStatus, _ := call.GetStatusCodes()
	return httpStatus >= http.StatusInternalServerError
}

// canFollowRelease reports whether rollout of service, which has lost as a mechanism of i, can have started the best one.
// A new version can fail only for one attribute value, or add calls that slow the older versions too.
func (i *Incident) canFollowRelease(service string, rollout *detect.Rollout) bool {
	best := i.Mechanisms[0]
	isPossible := slices.ContainsFunc(i.Mechanisms, func(m *Mechanism) bool {
		return m.Service == service && m.GetVersion() == rollout.Version && !m.IsRefuted && m.Features[parameters.Control] >= 0
	})
	addsCalls := best.Mechanism != nil && best.Mechanism.IsOutbound || best.Load != nil
	if len(i.CallPaths) > 0 && i.CallPaths[0].Type == localize.OriginRepeats {
		addsCalls = isPossible // The calls of each version were counted.
	}
	return service == best.Service && (best.Kind == attribution.KindTraffic && addsCalls ||
		best.Kind == attribution.KindAttribute && isPossible && best.Separator.Class == semconv.KeyOther)
}

// findRollout returns the rollout of service that change is a part of, such as the start of its instances, or nil.
func findRollout(scope *localize.Scope, service string, change *changes.Change) *detect.Rollout {
	for _, rollout := range listRollouts(scope, service) {
		times := model.TimeRange{
			Start: rollout.Times.Start - int64(2*time.Minute), End: max(rollout.Times.End, rollout.OthersEnd) + maxDelay,
		}
		isAtStartup := change.GetMainRecord().Version == rollout.Version && change.Times.Start < rollout.Times.End &&
			change.Kind != semconv.ChangeMigration
		if isAtStartup || change.Kind.IsLifecycle() && times.Contains(change.Times.Start) {
			return &rollout
		}
	}
	return nil
}

// sharesTrigger reports whether one deliberate change has reached both cause and later, and has triggered them. If it
// names no service, it must be more likely than not that it has triggered both.
func sharesTrigger(cause, later *attribution.Diagnosis) bool {
	index := slices.IndexFunc(later.Triggers, func(trigger *attribution.Trigger) bool {
		return len(cause.Triggers) > 0 && trigger.Change == cause.Triggers[0].Change && measureIncidental(trigger.Change) < 1
	})
	if index < 0 {
		return false
	}
	shared := cause.Triggers[0]
	return shared.IsUntargeted && shared.Probability*later.Triggers[index].Probability >= 0.5 ||
		slices.Contains(shared.Services, later.Service) && slices.Contains(shared.Services, cause.Service) && !shared.IsAmongRequests
}
