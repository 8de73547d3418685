package investigate

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// minResourceStrength is the strength from which a resource explains a fault that is significant by itself.
const minResourceStrength = 0.7

func (e *explanation) findSeparator(expected dimension) *separator {
	for index := range e.Separators {
		if e.Separators[index].Attribute.isDimension(expected) {
			return &e.Separators[index]
		}
	}
	return nil
}

func (s *service) findRollout(version string) *rollout {
	for index := range s.Rollouts {
		if s.Rollouts[index].Version == version {
			return &s.Rollouts[index]
		}
	}
	return nil
}

// isNearBest reports whether candidate separates almost as well as the best separator.
func (e *explanation) isNearBest(candidate *separator) bool {
	const minShare = 0.8
	return candidate != nil && !slices.ContainsFunc(e.Separators, func(other separator) bool {
		return !other.Attribute.isDimension(dimensionOperation) && candidate.G < minShare*other.G
	})
}

// selectSeparator chooses among separators of similar quality. all has the other diagnoses, which tell a zone from a host.
func (d *diagnosis) selectSeparator(all []*diagnosis) *separator {
	found := &d.explanation
	version, host, zone := found.findSeparator(dimensionVersion), found.findSeparator(dimensionHost), found.findSeparator(dimensionZone)
	// Once a version makes most calls to a dependency, those of the old one can all precede the fault and are no control.
	const maxCanaryShare = 0.6
	if version != nil && d.service == nil && found.BadShare-version.OtherBadShare > maxCanaryShare*(version.BadShare-version.OtherBadShare) {
		version = nil
	}
	// During a rollout, the points of the old version can all precede an inherited fault.
	if d.explained.getSignal() == model.Metrics && d.awaitsSpans() {
		version = nil
	}
	if version != nil && d.explained.observer.findRollout(version.Attribute.Text) != nil {
		// A release can break one kind of request. It is not the cause if only one of its hosts is affected.
		const hostAdvantage = 1.5
		if (host == nil || len(host.Others) > 0 || host.G < hostAdvantage*version.G) && (zone == nil || zone.G < hostAdvantage*version.G) {
			return version
		}
	}
	if found.isNearBest(zone) && (!found.isNearBest(host) || len(host.Others) > 0 || slices.ContainsFunc(all, func(other *diagnosis) bool {
		otherZone, otherHost := other.explanation.findSeparator(dimensionZone), other.explanation.findSeparator(dimensionHost)
		// A canary can happen to run in one zone.
		isCanary := other.explanation.isNearBest(other.explanation.findSeparator(dimensionVersion))
		return otherZone != nil && otherZone.Attribute == zone.Attribute && !isCanary && (otherHost == nil || otherHost.Attribute != host.Attribute)
	})) {
		return zone
	}
	if found.isNearBest(host) && len(host.Others) == 0 {
		return host
	}
	for _, candidate := range [...]*separator{found.findSeparator(dimensionOther), version, host} {
		if found.isNearBest(candidate) {
			return candidate
		}
	}
	return nil
}

// awaitsSpans reports whether the fault shows in logs or metrics, which cannot tell it from an inherited one, while the spans
// that could have not arrived. The sources of replaced hosts also lag, but then the spans continue at their usual rate.
func (d *diagnosis) awaitsSpans() bool {
	observer := d.explained.observer
	return d.explained.getSignal() != model.Traces && d.explained.Type != resourceUsage &&
		!observer.hasSpansOfOnset(&d.explained.anomaly) && (observer.Spans.Drop.exists() || !observer.hasSpans(current))
}

// findCompleteRollout returns the rollout that explains a fault of every instance: the fault starts with it, and the
// old version is no longer running to serve as a control.
func (d *diagnosis) findCompleteRollout() *rollout {
	observer, onset := d.explained.observer, d.explained.Times.Start
	candidate := observer.findRollout(d.explanation.SoleVersion)
	if candidate == nil || d.isRolloutUnrelated || observer != d.service || (d.explained.IsOutbound && d.explained.Type != callAmplification && !d.hasHealthyTarget) {
		return nil
	}
	if d.awaitsSpans() {
		return nil
	}
	// A leak starts with the process, but takes time to show.
	const leakNanos = 5 * minute
	usage := d.findObservation(resourceUsage)
	isLeak := usage.IsGradual && onset >= candidate.Times.Start && usage.Times.Start < candidate.Times.End+leakNanos
	if !isLeak && !candidate.coincidesWith(onset, getRolloutTolerance(d.explained.getSignal())) {
		return nil
	}
	return candidate
}

// findResource returns the exhausted resource that accompanies the suspect's own fault.
func (d *diagnosis) findResource() anomaly {
	usage := d.findObservation(resourceUsage)
	if pool := d.findObservation(concurrencyUsage); !usage.isSignificant() || pool.Strength > 2*usage.Strength {
		usage.keepStronger(pool)
	}
	return usage
}

// classify sets the kind and the attributes.
func (d *diagnosis) classify(all []*diagnosis) {
	observer := d.explained.observer
	d.serviceName, d.kind = d.name, KindService
	chosen, complete := d.selectSeparator(all), d.findCompleteRollout()
	isLocation := chosen != nil && chosen.Attribute.IsResource
	resource := d.findResource()
	switch {
	case complete != nil && !isLocation:
		d.kind, d.attributes = KindRelease, []attribute{newVersionAttribute(complete.Version)}
	case d.isTraffic && (chosen == nil || !chosen.Attribute.isDimension(dimensionVersion)):
		d.kind = KindTraffic
	case chosen != nil:
		d.applySeparator(chosen)
	case d.service == nil:
		d.kind = KindDependency
	case resource.Strength >= minResourceStrength:
		d.kind = KindResource
	case observer != d.service && !d.service.hasSpans(baseline) && !d.service.hasSpans(current) && observer.hasSpans(current):
		d.kind = KindDependency
	case observer != d.service && len(d.service.SilentHosts) == 1:
		d.kind, d.attributes = KindHost, []attribute{newHostAttribute(d.service.SilentHosts[0])}
	case !d.explained.IsOutbound:
		if operation := d.explanation.findOperationSeparator(); operation != nil {
			d.applySeparator(operation)
		}
	}
}

// findOperationSeparator returns the route that is affected while the others are spared, or else the best separator whose
// key describes the operation.
func (e *explanation) findOperationSeparator() *separator {
	for index := range e.Separators {
		if slices.Contains(routeKeys, e.Separators[index].Attribute.Key) {
			return &e.Separators[index]
		}
	}
	return e.findSeparator(dimensionOperation)
}

func (d *diagnosis) applySeparator(chosen *separator) {
	observer := d.explained.observer
	d.separator, d.serviceName, d.kind, d.attributes = chosen, observer.Service, KindAttribute, []attribute{chosen.Attribute}
	switch {
	case chosen.Attribute.isDimension(dimensionHost):
		d.kind = KindHost
	case chosen.Attribute.isDimension(dimensionVersion) && observer.findRollout(chosen.Attribute.Text) != nil:
		d.kind = KindRelease
	case !chosen.Attribute.IsResource && d.service != nil:
		d.serviceName = d.name
	}
}
