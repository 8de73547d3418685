package coverage

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// compareHostProcesses sets hostFirstTime, restart and isRestart on the members with origins, if one is open and has stopped.
func compareHostProcesses(members []judgedInstance) {
	if !hasOpenStoppedInstance(members) {
		return
	}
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
		return cmp.Or(cmp.Compare(a.firstTime, b.firstTime), strings.Compare(a.name, b.name))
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
// restart: one with a common signal that started within LatenessBound of its last record, and has outlived it.
func matchRestarts(processes []*judgedInstance) {
	quietProcesses := slices.DeleteFunc(slices.Clone(processes), func(process *judgedInstance) bool {
		return process.isOpen && slices.ContainsFunc(process.judgements[:], func(j *judgement) bool { return j != nil && !j.isQuiet })
	})
	slices.SortStableFunc(quietProcesses, func(a, b *judgedInstance) int { return cmp.Compare(a.newestTime, b.newestTime) })
	for _, former := range quietProcesses {
		minFirstTime := former.newestTime - min(former.getMaxOverlap(), int64(LatenessBound))
		processes = processes[sort.Search(len(processes), func(index int) bool { return processes[index].firstTime > minFirstTime }):]
		for former.restart == nil && len(processes) > 0 && processes[0].firstTime-former.newestTime < int64(LatenessBound) {
			if next := processes[0]; next.newestTime > former.newestTime && next.signals&former.signals != 0 {
				former.restart, next.isRestart = next, true
			}
			processes = processes[1:]
		}
	}
}

// continuesOlderHost reports whether the instance is no further process of another host than that of former, which started
// too early to succeed it. It is then a restart, names no process, or is a short job that is idle with its host.
func (i *judgedInstance) continuesOlderHost(former *judgedInstance) bool {
	if i.hostFirstTime == 0 || i.hostFirstTime > former.newestTime-former.getMaxOverlap() || i.getHost() == former.getHost() {
		return false
	}
	return i.isRestart || i.name == i.getHost() ||
		i.newestTime-i.firstTime < former.getMaxOverlap() && !i.hasOriginInState(stateCurrent, stateLagging)
}
