package investigate

import (
	"cmp"
	"slices"
)

// minHarmlessFactor is the increase of traffic from which it is a cause even without an effect.
const minHarmlessFactor = 2.4

// getMinScore returns the score below which a suspect is dropped beside the best one. A severe fault does not hide a clear one.
func getMinScore(bestScore float64) float64 {
	const clearScore = 1.4 // A lasting change of one measurement with a strength of about 1.6.
	return min(minScoreShare*bestScore, clearScore)
}

// rankDiagnoses merges the diagnoses of one fault and returns the rest, the best first.
func (s *scope) rankDiagnoses(diagnoses []*diagnosis) []*diagnosis {
	// Errors that can be timeouts are a cause only if a control group shows that they are not.
	diagnoses = slices.DeleteFunc(diagnoses, func(d *diagnosis) bool {
		return d.separator == nil && d.service != nil && d.service.mayHaveTimedOut(&d.explained.anomaly)
	})
	diagnoses = slices.DeleteFunc(diagnoses, func(d *diagnosis) bool { return d.isDailyVariation })
	diagnoses = mergeSharedAttributes(absorbIntoTraffic(diagnoses))
	if s.symptom != nil && s.symptom.showsProblem(s.windows.Current) {
		for _, d := range diagnoses {
			// A fault that does not reach the symptom is less likely to be the one that is being investigated.
			if d.service != s.symptom && d.paths[s.symptom] == nil {
				d.score *= 0.8
			}
			// Without a call graph, an unspecific fault of the symptom's service is probably inherited.
			if d.service == s.symptom && s.isTenantWide && d.kind == KindService {
				d.score *= 0.6
			}
		}
	}
	slices.SortStableFunc(diagnoses, func(left, right *diagnosis) int { return cmp.Compare(right.score, left.score) })
	diagnoses = diagnoses[:min(len(diagnoses), maxCauses)]
	for len(diagnoses) > 0 && diagnoses[len(diagnoses)-1].score < getMinScore(diagnoses[0].score) {
		diagnoses = diagnoses[:len(diagnoses)-1]
	}
	return appendEquivalentZones(diagnoses)
}

// findEquivalentZone returns the zone whose records are exactly those of the host that is the cause, or nil.
func (d *diagnosis) findEquivalentZone() *separator {
	zone := d.explanation.findSeparator(dimensionZone)
	if d.kind != KindHost || d.separator == nil || zone == nil || len(d.separator.Others) > 0 ||
		zone.BadShare != d.separator.BadShare || zone.G != d.separator.G {
		return nil
	}
	return zone
}

// appendEquivalentZones adds the zone of each faulty host that is alone in it. The records cannot tell the two apart. The
// zone ranks last, because a host fails more often than the part of a zone that runs one service.
func appendEquivalentZones(ranked []*diagnosis) []*diagnosis {
	for _, d := range ranked {
		if zone := d.findEquivalentZone(); zone != nil && len(ranked) < maxCauses {
			alternative := *d
			alternative.applySeparator(zone)
			alternative.alternativeTo, alternative.score = d, min(d.score/2, ranked[len(ranked)-1].score)
			ranked = append(ranked, &alternative)
		}
	}
	return ranked
}

func (d *diagnosis) absorb(other *diagnosis) {
	d.score = max(d.score, other.score) * 1.05
	if other.serviceName != d.serviceName {
		d.merged = append(d.merged, other.serviceName)
	}
	for victim, path := range other.paths {
		if d.paths[victim] == nil && victim != d.service {
			d.paths[victim] = path
		}
	}
}

// absorbIntoTraffic attributes the overload of services that receive additional requests to the origin of these requests.
// Additional requests without any effect are a cause only if they exceed daily variation.
func absorbIntoTraffic(diagnoses []*diagnosis) []*diagnosis {
	const minLoadFactor, maxOnsetDistance = 1.25, 90 * second
	isAbsorbed := map[*diagnosis]bool{}
	for _, traffic := range diagnoses {
		if !traffic.isTraffic {
			continue
		}
		descendants, increase := traffic.service.listDescendants(), &traffic.explained
		hasEffect := false
		for _, other := range diagnoses {
			observer, onsetDistance := other.explained.observer, other.explained.Times.Start-increase.Times.Start
			surge := observer.findSurge()
			isLoaded := observer == traffic.service || (descendants[observer] && max(observer.Spans.getTrafficRatio(), surge.getRatio()) >= minLoadFactor) ||
				(other.service != nil && descendants[other.service] && other.service.Spans.getTrafficRatio() >= minLoadFactor)
			isUnspecific := other.attributes == nil || other.attributes[0].isDimension(dimensionOperation)
			followsIncrease := onsetDistance >= -maxOnsetDistance/3 && (onsetDistance <= maxOnsetDistance || increase.getRatio() >= minHarmlessFactor)
			if !other.isTraffic && !isAbsorbed[other] && isUnspecific && isLoaded && followsIncrease {
				traffic.absorb(other)
				traffic.observations = append(traffic.observations, other.observations...)
				isAbsorbed[other], hasEffect = true, true
			}
		}
		isAbsorbed[traffic] = !hasEffect && increase.getRatio() < minHarmlessFactor
	}
	return slices.DeleteFunc(diagnoses, func(d *diagnosis) bool { return isAbsorbed[d] })
}

// mergeSharedAttributes makes a fault across services, such as a zone's, one cause under the deepest of them.
func mergeSharedAttributes(diagnoses []*diagnosis) (merged []*diagnosis) {
	for _, d := range diagnoses {
		index := slices.IndexFunc(merged, func(other *diagnosis) bool {
			return d.attributes != nil && slices.Equal(d.attributes, other.attributes) && d.kind == other.kind &&
				(d.serviceName == other.serviceName || !d.attributes[0].isDimension(dimensionVersion))
		})
		switch {
		case index < 0:
			merged = append(merged, d)
		case d.isDeeperThan(merged[index]):
			d.absorb(merged[index])
			d.merged, merged[index] = append(d.merged, merged[index].merged...), d
		default:
			merged[index].absorb(d)
		}
	}
	return merged
}

func (d *diagnosis) isDeeperThan(other *diagnosis) bool {
	own, others := d.explained.observer, other.explained.observer
	if isBelow, isAbove := others.listDescendants()[own], own.listDescendants()[others]; isBelow != isAbove {
		return isBelow
	}
	return own.depth > others.depth
}
