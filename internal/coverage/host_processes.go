package coverage

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// compareHostProcesses sets hostFirstTime, replacement and isRestart on the members with origins.
func compareHostProcesses(members []judgedInstance) {
	processes := make([]*judgedInstance, 0, len(members))
	for index := range members {
		if member := &members[index]; member.origins != nil && member.signals != 0 {
			processes = append(processes, member)
		}
	}
	slices.SortFunc(processes, func(a, b *judgedInstance) int {
		if order := strings.Compare(a.getHost(), b.getHost()); order != 0 {
			return order
		}
		return compareFirstTimes(a, b)
	})
	for len(processes) > 0 {
		count := 0
		for ; count < len(processes) && processes[count].getHost() == processes[0].getHost(); count++ {
			processes[count].hostFirstTime = processes[0].firstTime
		}
		if count > 1 {
			matchRestarts(processes[:count])
		}
		processes = processes[count:]
	}
}

// matchRestarts gives each quiet one of processes, which have one host and are sorted by firstTime, another as its
// replacement.
func matchRestarts(processes []*judgedInstance) {
	quietProcesses := slices.DeleteFunc(slices.Clone(processes), func(process *judgedInstance) bool {
		return process.isOpen && slices.ContainsFunc(process.judgements[:], func(j *judgement) bool { return j != nil && !j.isQuiet })
	})
	matchReplacements(quietProcesses, processes, func(next, former *judgedInstance) bool {
		next.isRestart = next.signals&former.signals != 0
		return next.isRestart
	})
}

// matchEndedInstances gives a replacement to each of members that has ended on evidence and was no short job. That
// replacement adds no instance to the service, so it succeeds no open one.
func (c *epochClock) matchEndedInstances(members []judgedInstance) {
	var endedMembers, candidates []*judgedInstance
	for index := range members {
		member := &members[index]
		if !member.isOpen && member.replacement == nil && member.newestTime-member.firstTime >= int64(maxOverlap) {
			endedMembers = append(endedMembers, member)
		}
		if !member.isRestart {
			candidates = append(candidates, member)
		}
	}
	if len(endedMembers) == 0 {
		return
	}
	slices.SortFunc(endedMembers, compareFirstTimes)
	slices.SortFunc(candidates, compareFirstTimes)
	matchReplacements(endedMembers, candidates, func(next, former *judgedInstance) bool {
		next.replacesEndedInstance = c.canSucceed(next, former)
		return next.replacesEndedInstance
	})
}

func compareFirstTimes(a, b *judgedInstance) int {
	return cmp.Or(cmp.Compare(a.firstTime, b.firstTime), strings.Compare(a.name, b.name))
}

// matchReplacements sets the replacement of each of formers to its own one of candidates that started within LatenessBound
// of its last record, has outlived it, and for which accept returns true. Both are sorted by compareFirstTimes.
func matchReplacements(formers, candidates []*judgedInstance, accept func(next, former *judgedInstance) bool) {
	slices.SortStableFunc(formers, func(a, b *judgedInstance) int { return cmp.Compare(a.newestTime, b.newestTime) })
	for _, former := range formers {
		minFirstTime := former.newestTime - min(former.getMaxOverlap(), int64(LatenessBound))
		candidates = candidates[sort.Search(len(candidates), func(index int) bool { return candidates[index].firstTime > minFirstTime }):]
		for former.replacement == nil && len(candidates) > 0 && candidates[0].firstTime-former.newestTime < int64(LatenessBound) {
			if next := candidates[0]; next.newestTime > former.newestTime && accept(next, former) {
				former.replacement = next
			}
			candidates = candidates[1:]
		}
	}
}

// continuesOlderHost reports whether the instance is no further process of another host than that of former, which started
// too early to succeed it. It is then a restart or a scrape, names no process, or is a short job that is idle with its host.
func (i *judgedInstance) continuesOlderHost(former *judgedInstance) bool {
	if i.hostFirstTime == 0 || i.hostFirstTime > former.newestTime-former.getMaxOverlap() || i.getHost() == former.getHost() {
		return false
	}
	return i.isRestart || i.name == i.getHost() || i.isNamedScrape() ||
		i.newestTime-i.firstTime < former.getMaxOverlap() && !i.hasOriginInState(stateCurrent, stateLagging)
}
