package attribution

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Trigger is a change that can have started a fault.
type Trigger struct {
	*changes.Change
	// Service is the changed one that is nearest to the fault, or else the one that has logged the change.
	Service string
	// Probability is that it has, if the rest of the Diagnosis is right.
	Probability float64
	// SharedTerm, if set, is a name that both its records and the bad records have.
	SharedTerm string
	// IsConfined means that the hosts that it has reached have the fault, and the others do not.
	IsConfined bool
	// Restart, if set, has followed it and has applied it.
	Restart *changes.Change
	// OnsetNanos is the most likely start of the fault.
	OnsetNanos int64
}

// GetTrigger returns the first of d.Triggers if it is more likely than not, and otherwise nil.
func (d *Diagnosis) GetTrigger() *Trigger {
	if len(d.Triggers) == 0 || d.Triggers[0].Probability < 0.5 {
		return nil
	}
	return d.Triggers[0]
}

// ResolveNodes returns the sorted hosts that names stand for, each of which can be a host or a node.
func (c *Contrast) ResolveNodes(names []string) (hosts []string) {
	for _, name := range names {
		hosts = append(hosts, c.HostsByNode[name]...)
		if _, isHost := c.HostCounts[name]; isHost || len(c.HostsByNode[name]) == 0 {
			hosts = append(hosts, name)
		}
	}
	return sortUnique(hosts)
}

func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// DivideHosts returns the records of the sorted hosts, and those of all others.
func (c *Contrast) DivideHosts(hosts []string) (selected, others Counts) {
	for _, host := range slices.Sorted(maps.Keys(c.HostCounts)) {
		if _, isSelected := slices.BinarySearch(hosts, host); isSelected {
			selected = selected.add(c.HostCounts[host], 1)
		} else {
			others = others.add(c.HostCounts[host], 1)
		}
	}
	return selected, others
}

// FindRateStep returns the range in which the rate of the sorted eventTimes within times has stepped up. It is empty
// unless the step is clear.
func FindRateStep(times model.TimeRange, eventTimes []int64) (step model.TimeRange) {
	const stepCount, minLogRatio, supportLogRatio = 512, 8, 3.5
	computeLogLikelihood := func(count int, nanos int64) float64 {
		return float64(float64(count) * portable.Log(float64(max(count, 1))/float64(nanos)))
	}
	stepNanos := (times.End - times.Start) / stepCount
	if stepNanos <= 0 {
		return step
	}
	var logRatios []float64
	for index := int64(1); index < stepCount; index++ {
		at := times.Start + index*stepNanos
		earlierCount, _ := slices.BinarySearch(eventTimes, at)
		logRatio := 0.0
		if int64(earlierCount)*stepCount < int64(len(eventTimes))*index {
			logRatio = computeLogLikelihood(earlierCount, at-times.Start) +
				computeLogLikelihood(len(eventTimes)-earlierCount, times.End-at) -
				computeLogLikelihood(len(eventTimes), times.End-times.Start)
		}
		logRatios = append(logRatios, logRatio)
	}
	maxLogRatio := slices.Max(logRatios)
	for index, logRatio := range logRatios {
		if start := times.Start + int64(index)*stepNanos; maxLogRatio >= minLogRatio && logRatio >= maxLogRatio-supportLogRatio {
			step = step.Union(model.TimeRange{Start: start, End: start + 2*stepNanos})
		}
	}
	return step
}

// AddTriggerAttributes adds the kind and the ID of the likely trigger of d to attributes, and returns them.
func (d *Diagnosis) AddTriggerAttributes(attributes map[string]any) map[string]any {
	if trigger := d.GetTrigger(); trigger != nil && trigger.ID != "" && d.Kind != KindRelease {
		attributes[semconv.ChangeKindKey], attributes[semconv.ChangeIDKey] = string(trigger.Kind), trigger.ID
	}
	return attributes
}
