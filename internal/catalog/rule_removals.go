package catalog

import (
	"bytes"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// RuleRemovalTimes has, by tenant and signal, the last time at which a RuleFile with that signal in CopyingSignals was
// replaced or deleted, or zero. The results of its rules outlast it, and no erasure can find their copies. It has no
// names, because those can contain an erased value. It is immutable, and empty before model.Version070.
type RuleRemovalTimes map[string]SignalTimes

// union returns the later time of each tenant and signal.
func (r RuleRemovalTimes) union(other RuleRemovalTimes) RuleRemovalTimes {
	if len(other) == 0 {
		return r
	}
	result := maps.Clone(other)
	for tenant, times := range r {
		for _, signal := range model.Signals {
			times[signal] = max(times[signal], other[tenant][signal])
		}
		result[tenant] = times
	}
	return result
}

func hasCopyingSignals(file RuleFile) bool {
	return len(file.CopyingSignals)+len(file.ReplacedCopyingSignals) > 0
}

// recordRuleRemoval updates c.RuleRemovalTimes for a command that replaces or deletes the file previous.
func (c *contents) recordRuleRemoval(previous, command *RuleFile) {
	signals := slices.Concat(previous.CopyingSignals, command.ReplacedCopyingSignals)
	if len(signals) == 0 || bytes.Equal(previous.Content, command.Content) && previous.Language == command.Language {
		return
	}
	var times SignalTimes
	for _, signal := range signals {
		times[signal] = max(c.getImportTime(), 1)
	}
	c.RuleRemovalTimes = c.RuleRemovalTimes.union(RuleRemovalTimes{command.Tenant: times})
}

// findLastTime returns the last time of r whose rules can have read rows of selector, or zero.
func (r RuleRemovalTimes) findLastTime(selector *Selector) (lastTime int64) {
	times := r[selector.Tenant]
	for _, signal := range model.Signals {
		// The margin covers an evaluation that is still running, and the age of the epoch that has dated the removal.
		if selector.HasSignal(signal) && selector.Times.Start < times[signal]+int64(maxResultDelay) {
			lastTime = max(lastTime, times[signal])
		}
	}
	return lastTime
}
