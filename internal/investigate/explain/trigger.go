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
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// MaxTriggerDelay is the longest time between a change and the fault that it triggers.
const MaxTriggerDelay = 30 * time.Minute

// maxTimingRatio is the likelihood ratio of a rare change just before an onset, against chance.
const maxTimingRatio = 100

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

// ListTriggerNames returns the location of i with the values that its bad records have, and a few of its neighbours.
func (i *Incident) ListTriggerNames(scope *localize.Scope) (names, neighbours []string) {
	const maxNeighbourCount = 12
	names = []string{changes.GetShortName(i.Service)}
	if scope.Services[i.Service] != nil {
		names[0] = i.Service
	}
	if len(i.CallPaths) > 0 {
		names = append(names, i.CallPaths[0].Service)
	}
	for _, separator := range i.Contrast.Separators {
		names = append(names, listSeparatorNames(separator)...)
	}
	for _, service := range slices.Concat(scope.Graph.ListCallers(i.Service), scope.Graph.ListCallees(i.Service)) {
		neighbours = append(neighbours, changes.GetShortName(service))
	}
	slices.Sort(names)
	return slices.Compact(names), neighbours[:min(len(neighbours), maxNeighbourCount)]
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
	// Two of three faults have a trigger, so that a change whose time says nothing is twice as likely as none.
	none := Features{parameters.Change: 1, parameters.Coincidence: portable.Log(0.5 / maxTimingRatio)}
	triggers, scores := []*attribution.Trigger{{}}, []float64{none.computeScore()}
	for index := range scope.Changes {
		change := &scope.Changes[index]
		if best.Kind == attribution.KindRelease {
			if best.Triggers == nil && change.Kind == semconv.ChangeRelease && slices.Contains(change.Services, best.Service) &&
				len(change.Records) > 0 && change.MentionsVersion(best.GetVersion()) {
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
		triggers, scores = append(triggers, trigger), append(scores, features.computeScore())
	}
	for index, probability := range computeProbabilities(scores...) {
		if triggers[index].Probability = probability; index > 0 && probability >= minTriggerProbability {
			best.Triggers = append(best.Triggers, triggers[index])
		}
	}
	slices.SortStableFunc(best.Triggers, func(left, right *attribution.Trigger) int {
		return cmp.Compare(right.Probability, left.Probability)
	})
	best.Triggers = best.Triggers[:min(len(best.Triggers), maxTriggerCount)]
	i.blameChangedNeighbour(scope, choice)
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
	addsCalls := best.Mechanism != nil && best.Mechanism.IsOutbound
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

// findNearestService returns the one of change.Services with the fewest calls to the fault, or "".
func (c *triggerChoice) findNearestService(change *changes.Change) (nearest string) {
	for _, service := range change.Services {
		if distance, isNear := c.distances[service]; isNear && (nearest == "" || distance < c.distances[nearest]) {
			nearest = service
		}
	}
	return nearest
}

// weighChange returns nil features if change cannot have reached the fault, or has followed its start.
func (c *triggerChoice) weighChange(change *changes.Change) (*attribution.Trigger, Features) {
	service := c.findNearestService(change)
	timingRatio := c.computeTimingRatio(change, cmp.Or(c.contrast.Onset, c.getPossibleOnsets(c.symptom)))
	// The load or the use of a resource can rise well before any request is harmed.
	if mechanism := c.diagnosis.Mechanism; mechanism != nil && mechanism.HasOnset && timingRatio > 0 {
		timingRatio = max(timingRatio, c.computeTimingRatio(change, c.getPossibleOnsets(mechanism)))
	}
	if timingRatio == 0 {
		return nil, nil
	}
	trigger := &attribution.Trigger{
		Change: change, Service: cmp.Or(service, change.GetMainRecord().Service), SharedTerm: c.terms.findValue(change),
		OnsetNanos: cmp.Or(c.contrast.Onset.Start/2+c.contrast.Onset.End/2, c.GetOnset(c.symptom).Start),
	}
	features := Features{
		parameters.Change: 1, parameters.Coincidence: portable.Log(min(timingRatio/maxTimingRatio, 1)),
		parameters.Incidental: measureIncidental(change), parameters.Distance: float64(c.distances[service]),
	}
	switch {
	case trigger.SharedTerm != "" && (service != "" || len(change.Services) == 0 || change.IsUntargeted ||
		!change.Kind.IsLifecycle() && change.Kind != semconv.ChangeMessage):
		features[parameters.Distance], features[parameters.Control] = 0, 0.75
		return trigger, features
	case service == "" && !change.IsUntargeted, c.isOfFlag() && change.Kind != semconv.ChangeFlag:
		return nil, nil
	case service == "":
		features[parameters.Distance] = 1
	case c.isCallerOfFailedCalls(service):
		features[parameters.Distance] *= convertBool(c.origin.Type != localize.OriginCall) / 2
	}
	if trigger.SharedTerm = c.terms.findWord(change); trigger.SharedTerm != "" && change.Kind.IsDeliberate() {
		features[parameters.Control] = 0.5
	}
	if service != "" && service == c.contrast.Service {
		control := c.compareHosts(change.Hosts)
		if change.Kind == semconv.ChangeScaling || change.Kind == semconv.ChangeInfrastructure {
			control = max(control, 0) // The other hosts get the load.
		}
		features[parameters.Control] = min(features[parameters.Control]+control, 1)
		trigger.IsConfined = control == 1
	}
	return trigger, features
}

func (c *triggerChoice) isOfFlag() bool {
	return c.diagnosis.Separator != nil && c.diagnosis.Separator.Class == semconv.KeyFlag && c.diagnosis.Separator.IsNew
}

// measureIncidental returns the parameters.Incidental of change.
func measureIncidental(change *changes.Change) float64 {
	resemblesChange := change.GetMainRecord().Kind.IsDeliberate() || len(change.Hosts) > 1 ||
		!slices.Contains(change.Services, change.GetMainRecord().Service)
	switch {
	case change.Kind == semconv.ChangeMessage && change.GetMainRecord().IsError():
		return 2
	case change.Kind == semconv.ChangeMessage:
		return 1 + (convertBool(change.GetMainRecord().IsProblem())-convertBool(resemblesChange))/2
	case !change.Kind.IsDeliberate():
		return 1
	default:
		return convertBool(change.Kind == semconv.ChangeScaling || change.Kind == semconv.ChangeJob) / 4
	}
}

// compareHosts returns the parameters.Control of a change that has reached only hosts.
func (c *triggerChoice) compareHosts(hosts []string) float64 {
	reached, others := c.contrast.DivideHosts(hosts)
	switch level := reached.Current.GetLevel(); {
	case len(c.contrast.HostCounts) == 0:
		return 0
	case reached.Current.Weight == 0:
		return -convertBool(c.diagnosis.Kind == attribution.KindHost) / 4
	case others.Current.Weight == 0:
		return -convertBool(c.diagnosis.Kind == attribution.KindHost) // It has reached the healthy hosts too.
	case measureExcess(others.Baseline, others.Current, level/4) == 1:
		return -1
	default:
		return measureExcess(others.Current, reached.Current, level/2)
	}
}

// getPossibleOnsets returns the times at which the fault of symptom can have started, by its cells.
func (p *proposal) getPossibleOnsets(symptom *detect.Symptom) model.TimeRange {
	onset := p.GetOnset(symptom)
	if !symptom.HasOnset && symptom.Onset.IsEmpty() {
		return model.TimeRange{Start: onset.Start - int64(MaxTriggerDelay), End: onset.End}
	}
	delay := p.estimateDetectionDelay()
	if symptom.BadRate > 0 {
		delay = max(delay, int64(min(1/symptom.BadRate, MaxTriggerDelay.Seconds())*float64(time.Second)))
	}
	return model.TimeRange{Start: onset.Start - delay, End: onset.End + maxLead}
}

// computeTimingRatio returns the likelihood of the time of change if it is the trigger, divided by that if it is one of
// the usual changes. Most faults start within seconds of their trigger, and the delays of the others are log-uniform.
func (c *triggerChoice) computeTimingRatio(change *changes.Change, onset model.TimeRange) float64 {
	const promptSeconds, clockSkewNanos, minUsualRate = 15, int64(time.Second), 1.0 / 3600
	delayedShare := 0.3
	if c.canAccumulate() || c.origin.Type == localize.OriginPool {
		delayedShare = 0.7
	}
	// A change that spreads over the instances can start the fault in any of them.
	spreadSeconds := promptSeconds + time.Duration(change.Times.End-change.Times.Start).Seconds()
	computeShareUntil := func(timeNanos int64) float64 {
		seconds := max(time.Duration(timeNanos-change.Times.Start).Seconds(), 0)
		return float64((1-delayedShare)*min(seconds/spreadSeconds, 1)) +
			delayedShare*compressValue(seconds/promptSeconds)/compressValue(MaxTriggerDelay.Seconds()/promptSeconds)
	}
	onset.End += clockSkewNanos
	// One count is change itself, of which UsualRate knows more.
	sharedRate := (c.changeCounts[c.getDistance(change)] - 1) / MaxTriggerDelay.Seconds()
	return (computeShareUntil(onset.End) - computeShareUntil(onset.Start)) /
		time.Duration(onset.End-onset.Start).Seconds() / max(change.UsualRate, sharedRate+minUsualRate, minUsualRate)
}

// sharesTrigger reports whether one deliberate change has reached both cause and later, and has triggered them.
func sharesTrigger(cause, later *attribution.Diagnosis) bool {
	if len(cause.Triggers) == 0 || !slices.ContainsFunc(later.Triggers, func(trigger *attribution.Trigger) bool {
		return trigger.Change == cause.Triggers[0].Change && measureIncidental(trigger.Change) < 1
	}) {
		return false
	}
	shared := cause.Triggers[0]
	return shared.IsUntargeted && cause.GetTrigger() != nil ||
		slices.Contains(shared.Services, later.Service) && slices.Contains(shared.Services, cause.Service)
}
