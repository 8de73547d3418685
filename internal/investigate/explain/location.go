package explain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
)

// Location is the hypothesis that symptoms originate in one service or dependency.
type Location struct {
	*localize.Candidate
	Features Features

	score float64
	// own are the effects that it produces directly, and explained also has their consequences.
	own       []*effect
	explained map[*effect]bool
	// inputs are the effects on which Features depend, unless the service is isolated.
	inputs []*effect
}

// Incident is symptoms that one fault explains.
type Incident struct {
	// Location is the best of Rivals.
	*Location
	// Rivals are all locations that had unexplained symptoms when Location was chosen, the best first.
	Rivals []*Location
	// Contrast is an input of ChooseMechanisms, which sets Mechanisms, the best first.
	Contrast   attribution.Contrast
	Mechanisms []*Mechanism
	// Triggers are the changes that can have started the best mechanism, which ChooseMechanisms also sets.
	Triggers []TriggerHypothesis
	// Recovery, an input of SelectCauses, is 1 if the origin is as healthy as before, and 0 if that is unknown.
	Recovery float64
	// FaultFeatures and FaultProbability are set by SelectCauses, unless the incident is a part of an earlier one.
	FaultFeatures    Features
	HarmlessFeatures []Features // Of the hypotheses that compete with a fault.
	FaultProbability float64

	// victims are those of Rivals that have no unexplained symptom left.
	victims []*Location
}

// Locate divides the symptoms of scope into at most maxCount incidents, the most likely first. isConfined has the
// services of which only some hosts or versions are known to have the symptom.
func Locate(
	scope *localize.Scope, callPaths []*localize.CallPath, isConfined map[string]bool, maxCount int,
) (incidents []*Incident) {
	effects := listEffects(scope, callPaths)
	locations := listLocations(scope, effects, isConfined, nil)
	for len(locations) > 0 && len(incidents) < maxCount {
		incident := &Incident{Location: locations[0], Rivals: locations}
		for _, e := range effects {
			e.isExplained = e.isExplained || incident.explained[e] ||
				!isConfined[e.Service] && incident.canReachUnseen(scope, e)
		}
		locations = listLocations(scope, effects, isConfined, locations)
		isRemaining := map[string]bool{}
		for _, location := range locations {
			isRemaining[location.Service] = true
		}
		incident.victims = slices.DeleteFunc(slices.Clone(incident.Rivals[1:]), func(rival *Location) bool {
			return isRemaining[rival.Service]
		})
		incidents = append(incidents, incident)
	}
	return incidents
}

// ListUntracedRivals returns the best few locations of i, if there are several and no trace leads to them.
func (i *Incident) ListUntracedRivals() (candidates []*localize.Candidate) {
	const maxCount = 8
	for _, rival := range append([]*Location{i.Location}, i.victims...) {
		if len(i.CallPaths)+len(rival.CallPaths) == 0 && !rival.IsProvisional() {
			candidates = append(candidates, rival.Candidate)
		}
	}
	if len(candidates) < 2 {
		return nil
	}
	return candidates[:min(len(candidates), maxCount)]
}

// listLocations returns the owners of the unexplained effects, by descending score. It reuses those of previous that
// have not changed.
func listLocations(
	scope *localize.Scope, effects []*effect, isConfined map[string]bool, previous []*Location,
) (locations []*Location) {
	unchanged := map[string]*Location{}
	for _, l := range previous {
		if !slices.ContainsFunc(l.inputs, func(e *effect) bool { return e.isExplained }) &&
			!isIsolated(scope, l.Service) {
			unchanged[l.Service] = l
		}
	}
	effectsByOwner := map[string][]*effect{}
	for _, e := range effects {
		for _, owner := range e.owners {
			if !e.isExplained {
				effectsByOwner[owner] = append(effectsByOwner[owner], e)
			}
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(effectsByOwner)) {
		if unchanged[owner] != nil {
			locations = append(locations, unchanged[owner])
			continue
		}
		own := effectsByOwner[owner]
		// A further step can be a second fault, so it waits until the first one is explained.
		if slices.ContainsFunc(
			own,
			func(e *effect) bool { return e.isSampled && !e.IsEscalation && !e.IsProvisional },
		) {
			own = slices.DeleteFunc(own, func(e *effect) bool { return e.IsEscalation })
		}
		if slices.ContainsFunc(own, func(e *effect) bool { return e.Kind != detect.Throughput || !e.IsProvisional }) {
			locations = append(locations, newLocation(scope, owner, own))
		}
	}
	compareIsolatedLocations(scope, locations)
	for _, location := range locations {
		if unchanged[location.Service] == nil {
			location.Features[parameters.LocalFault] += convertBool(isConfined[location.Service])
			location.score = location.Features.computeScore()
		}
	}
	slices.SortStableFunc(locations, func(left, right *Location) int { return cmp.Compare(right.score, left.score) })
	return locations
}

// absenceShare is the Link.Share of requests that another service has lost, which say little about the location.
const absenceShare = 0.25

func newLocation(scope *localize.Scope, service string, own []*effect) *Location {
	l := &Location{own: own, explained: map[*effect]bool{}}
	var links []localize.Link
	var callPaths []*localize.CallPath
	for queue := slices.Clone(own); len(queue) > 0; queue = queue[1:] {
		e := queue[0]
		if l.explained[e] || e.isExplained {
			continue
		}
		link, isOwn := e.Link, len(links) < len(own)
		if isOwn && e.isSampled {
			callPaths = append(callPaths, e.callPath)
		} else if !isOwn && isAbsence(e.Symptom) {
			link.Share = absenceShare
		}
		l.explained[e], l.inputs = true, append(l.inputs, e)
		links, queue = append(links, link), append(queue, e.consequences...)
	}
	l.Candidate = scope.NewCandidate(service, links, callPaths)
	l.Features = Features{parameters.WorstSeverity: l.Links[0].GetWeight()}
	l.measureOwnEffects()
	l.measureBreadth()
	return l
}

// measureBreadth counts each kind of symptom of the service itself once, and each other service once.
func (l *Location) measureBreadth() {
	type family struct {
		kind   detect.Kind
		signal model.Signal
	}
	worst := l.Links[0]
	isFamilyCounted := map[family]bool{{worst.Kind, worst.Signal}: true}
	isServiceCounted := map[string]bool{worst.Service: true}
	var support, reach float64
	for _, link := range l.Links {
		if key := (family{link.Kind, link.Signal}); link.Service == l.Service && !isFamilyCounted[key] {
			isFamilyCounted[key], support = true, support+link.GetWeight()
		}
		if !isServiceCounted[link.Service] {
			isServiceCounted[link.Service], reach = true, reach+link.GetWeight()
		}
	}
	support *= 1 - l.Features[parameters.CallerEnd] // A caller logs and counts its failed calls, whichever end is at fault.
	l.Features[parameters.Support] = compressValue(support) + compressValue(reach)
}

func (l *Location) measureOwnEffects() {
	var total, callerEnd, worst, worstUninherited, worstCall, local, maxZ float64
	partners := map[string]bool{}
	for _, e := range l.own {
		weight := e.GetWeight()
		total, worst, maxZ = total+weight, max(worst, weight), max(maxZ, e.Z)
		if !l.canInherit(e, map[*effect]bool{}) {
			const unrecordedCallShare = 0.2 // The prior of a wait for that rival, which cannot wait for a longer delay.
			worstUninherited = max(worstUninherited, weight*(1-float64(unrecordedCallShare*convertBool(e.hasShorterRival))))
		}
		if localize.IsLocal(e.Symptom) {
			local = max(local, weight)
		}
		if len(e.owners) < 2 {
			continue
		}
		callee, caller := e.owners[0], e.owners[1]
		worstCall = max(worstCall, e.Severity)
		if caller == l.Service {
			callerEnd += weight
		}
		if e.IsSignificant() && (caller != l.Service || e.callPath.HasHandler) {
			partners[callee], partners[caller] = true, true
		}
		if caller == l.Service && e.callPath.IsCallerSlow {
			partners[callee], partners[caller], partners[""] = true, true, true
		}
	}
	if total > 0 {
		l.Features[parameters.Inherited], l.Features[parameters.CallerEnd] = 1-worstUninherited/worst, callerEnd/total
	}
	const maxTrustedZ = 20
	l.Features[parameters.LocalFault], l.Features[parameters.Clarity] = local, compressValue(min(maxZ, maxTrustedZ))
	if worstCall > 0 { // Slightly degraded calls do not locate a severe symptom.
		share := min(worstCall/worst, 1)
		l.Features[parameters.CallPartners] = share * share * portable.Log(float64(max(len(partners)-1, 1)))
	}
}

// canInherit reports whether an unexplained effect of another location can produce e, directly or not.
func (l *Location) canInherit(e *effect, isVisited map[*effect]bool) bool {
	isVisited[e] = true
	return slices.ContainsFunc(e.causes, func(cause *effect) bool {
		if cause.isExplained || isVisited[cause] {
			return false
		}
		l.inputs = append(l.inputs, cause)
		return !slices.Contains(cause.owners, l.Service) || l.canInherit(cause, isVisited)
	})
}
