package attribution

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// AddVictim adds the service of symptom, which can be of any timeline, to d.Victims. It keeps the worst symptom of
// each.
func (d *Diagnosis) AddVictim(symptom *detect.Symptom) {
	if d.Victims == nil {
		d.Victims = map[string]*detect.Symptom{}
	}
	if known := d.Victims[symptom.Service]; known == nil || known.Severity < symptom.Severity {
		d.Victims[symptom.Service] = new(*symptom)
		d.Victims[symptom.Service].Degradation = nil
	}
}

// CountDegradedServices sets d.DegradedCount.
func (d *Diagnosis) CountDegradedServices() {
	isLinked := map[string]bool{}
	for _, link := range d.Links {
		if d.Victims[link.Service] == nil {
			isLinked[link.Service] = true
		}
	}
	d.DegradedCount = len(isLinked) + len(d.Victims)
}

// IsWide reports whether d degrades so many services that they are no longer listed or tracked one by one.
func (d *Diagnosis) IsWide() bool {
	const minDegradedCount = 32
	return d.DegradedCount >= minDegradedCount
}

// HasVictimIn reports whether scope has one of d.Victims.
func (d *Diagnosis) HasVictimIn(scope *localize.Scope) bool {
	for service := range d.Victims {
		if scope.Services[service] != nil {
			return true
		}
	}
	return false
}

// LinkVictims replaces d.Candidate by one that also has the impact of a few Victims in scope: that of its root, or else
// those with the most bad requests, if possible of entry services.
func (d *Diagnosis) LinkVictims(scope *localize.Scope, fault *detect.Symptom) {
	const maxLinkCount = 3
	var victims []*detect.Symptom
	if root := d.Victims[scope.Root]; root != nil {
		victims = []*detect.Symptom{root}
	} else if scope.Root == "" || len(d.Links) == 0 {
		victims = slices.DeleteFunc(slices.Collect(maps.Values(d.Victims)), func(victim *detect.Symptom) bool {
			return victim == nil || scope.Services[victim.Service] == nil
		})
	}
	slices.SortFunc(victims, func(left, right *detect.Symptom) int {
		return cmp.Or(cmp.Compare(min(len(scope.Graph.ListCallers(left.Service)), 1),
			min(len(scope.Graph.ListCallers(right.Service)), 1)),
			cmp.Compare(right.BadRate, left.BadRate), cmp.Compare(left.Service, right.Service))
	})
	candidate := *d.Candidate
	for _, victim := range victims[:min(len(victims), maxLinkCount)] {
		if !slices.ContainsFunc(candidate.Links, func(link localize.Link) bool {
			return link.Service == victim.Service
		}) {
			link := localize.Link{Symptom: victim.CopyWithTimesOf(fault), Share: 1}
			candidate.Links = append(slices.Clip(candidate.Links), link)
		}
	}
	d.Candidate = &candidate
}
