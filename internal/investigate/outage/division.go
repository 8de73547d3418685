// Package outage makes the cost of a search follow the number of faults, instead of that of the degraded services. It
// does no I/O.
//
// The screen tells for each degraded service whether its calls account for that, and which ones. Following those gives
// the origin of each symptom without any trace. Services are grouped by their origin, and many origins of one type are
// one group. Only a few witnesses of a large group are examined. The others are victims of the cause of its witnesses,
// so the limits of a search remain for the faults outside that group.
package outage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

const (
	// maxUndividedCount is the number of clearly degraded services up to which all are examined.
	maxUndividedCount = 48
	// maxSeparateOriginCount is the number of clear origins of one class up to which each can be its own fault.
	maxSeparateOriginCount = 24
	// maxNarrowCount is the number of the members of an origin up to which all are examined.
	maxNarrowCount = 16
	// A class has sampledOriginCount examined origins, and an origin with many members witnessCount witnesses.
	sampledOriginCount, witnessCount = 9, 6
)

// class has what origins must share to be taken for one fault.
type class struct {
	isCall, isUntraced bool
	kind               detect.Kind
	// hasOtherOnset means that the origin has clearly begun before or after most others.
	isOngoing, hasOtherOnset bool
}

// group is services that one fault can account for.
type group struct {
	witnesses, others []member
	// class is the zero value if the group has one origin.
	class class
}

// Division is the groups of the degraded services of a scope. The nil value has none.
type Division struct {
	screen localize.Scope // Has only the Timeline of the symptoms of the members.
	groups []*group
	// isRepresented has the services that need no examination, because the witnesses of their groups get one.
	isRepresented map[string]bool
	// hasManyCallOrigins means that the calls to more callees are degraded than faults of their own account for.
	hasManyCallOrigins bool
}

// Divide returns the groups of scope, whose findings are those of the screen with their Score. It returns nil if so few
// services are degraded that all can be examined, or if most of them show no degraded calls.
func Divide(scope *localize.Scope) *Division {
	var services []*detect.Findings
	clearCount := 0
	for service := range scope.IterateNotable() {
		if service.Score >= detect.MinSuspectScore && len(service.Symptoms) > 0 {
			services = append(services, new(*service)) // The details replace the original.
		}
		if service.Score >= 1 {
			clearCount++
		}
	}
	if clearCount <= maxUndividedCount {
		return nil
	}
	d := &Division{screen: localize.Scope{Timeline: scope.Timeline}, isRepresented: map[string]bool{}}
	var symptoms []*detect.Symptom
	var origins [][]member
	members := listMembers(scope, services)
	if 2*countCallers(members) < clearCount { // Without client spans, the origin is any one of them.
		return nil
	}
	keys := slices.SortedFunc(maps.Keys(members), func(left, right origin) int {
		return cmp.Or(cmp.Compare(left.name, right.name), cmp.Compare(left.kind, right.kind),
			cmp.Compare(members[left][0].symptom.Signal, members[right][0].symptom.Signal))
	})
	for _, key := range keys {
		slices.SortStableFunc(members[key], compareWitnesses)
		origins, symptoms = append(origins, members[key]), append(symptoms, members[key][0].symptom)
	}
	var classes []class
	originsByClass, usual := map[class][][]member{}, localize.FindDatingSymptom(symptoms)
	for index, key := range keys {
		symptom := symptoms[index]
		c := class{key.isCall, key.isUntraced, key.kind, symptom.IsOngoing, scope.HasOtherOnset(symptom, usual)}
		if originsByClass[c] == nil {
			classes = append(classes, c)
		}
		originsByClass[c] = append(originsByClass[c], origins[index])
	}
	for _, c := range classes {
		d.divideClass(c, originsByClass[c])
	}
	d.selectRepresented(services)
	return d
}

// countCallers returns the number of clearly degraded services among members whose calls account for a symptom.
func countCallers(members map[origin][]member) int {
	isCaller := map[string]bool{}
	for key, list := range members {
		for _, m := range list {
			if m.Score >= 1 && (key.isCall || m.distance > 0) {
				isCaller[m.Service] = true
			}
		}
	}
	return len(isCaller)
}

// divideClass adds one group for the members of all origins or, if few are clear, one for each of those.
func (d *Division) divideClass(c class, origins [][]member) {
	slices.SortStableFunc(origins, func(left, right []member) int { return compareWitnesses(left[0], right[0]) })
	var clear, weak [][]member
	for _, members := range origins {
		if members[0].isClear() {
			clear = append(clear, members)
		} else {
			weak = append(weak, members)
		}
	}
	if len(clear) > maxSeparateOriginCount {
		d.sampleOrigins(c, slices.Concat(clear, weak), len(clear))
		d.hasManyCallOrigins = d.hasManyCallOrigins || c.isCall
		return
	}
	for _, members := range clear {
		d.groups = append(d.groups, divideOrigin(members))
	}
	d.sampleOrigins(c, weak, len(weak))
}

// sampleOrigins adds a group whose witnesses are of the clearest of origins, and of the most severe among the first
// candidateCount. A witness with degraded callees needs their spans too, so the fewest of those precede the severity.
func (d *Division) sampleOrigins(c class, origins [][]member, candidateCount int) {
	if clearestCount := 2 * sampledOriginCount / 3; candidateCount > clearestCount {
		slices.SortStableFunc(origins[clearestCount:candidateCount], func(left, right []member) int {
			return cmp.Or(cmp.Compare(left[0].degradedCalleeCount, right[0].degradedCalleeCount),
				cmp.Compare(right[0].symptom.Severity, left[0].symptom.Severity))
		})
	}
	sampled := &group{class: c}
	for index, members := range origins {
		if index < sampledOriginCount {
			sampled.witnesses, members = append(sampled.witnesses, members[0]), members[1:]
		}
		sampled.others = append(sampled.others, members...)
	}
	d.groups = append(d.groups, sampled)
}

// divideOrigin returns the group of the members of one origin, which are sorted by compareWitnesses.
func divideOrigin(members []member) *group {
	var services []string
	for _, m := range members {
		if len(services) <= maxNarrowCount && !slices.Contains(services, m.Service) {
			services = append(services, m.Service)
		}
	}
	if len(services) <= maxNarrowCount {
		return &group{witnesses: members}
	}
	divided := &group{}
	for _, m := range members {
		if slices.Contains(services[:witnessCount], m.Service) {
			divided.witnesses = append(divided.witnesses, m)
		} else {
			divided.others = append(divided.others, m)
		}
	}
	return divided
}

// selectRepresented sets d.isRepresented. An inherited degradation can hide a smaller one of the service itself, so
// those of services that have a release or a further step of their own are examined too.
func (d *Division) selectRepresented(services []*detect.Findings) {
	const maxChangedCount, maxReleaseLead = 24, int64(5 * time.Minute)
	for _, service := range services {
		d.isRepresented[service.Service] = true
	}
	for _, g := range d.groups {
		for _, witness := range g.witnesses {
			if delete(d.isRepresented, witness.Service); g.class == (class{}) {
				delete(d.isRepresented, witness.origin.name) // A callee without spans can have logs and metrics.
			}
		}
	}
	changed := slices.DeleteFunc(slices.Clone(services), func(service *detect.Findings) bool {
		onset := d.screen.Timeline.GetTimes(service.Symptoms[0].Cells).Start
		return !service.HasOwnEscalation && service.LastRolloutNanos < onset-maxReleaseLead
	})
	slices.SortStableFunc(changed, func(left, right *detect.Findings) int {
		return cmp.Compare(right.LastRolloutNanos, left.LastRolloutNanos)
	})
	for _, service := range changed[:min(len(changed), maxChangedCount)] {
		delete(d.isRepresented, service.Service)
	}
}

// IsRepresented reports whether service needs no examination, because others with the same origin get one.
func (d *Division) IsRepresented(service string) bool { return d != nil && d.isRepresented[service] }
