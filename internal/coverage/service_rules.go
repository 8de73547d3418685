package coverage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// maxOverlap is the longest time for which an instance runs beside its successor.
const maxOverlap = 5 * time.Minute

// signalSet has one bit for each model.Signal.
type signalSet uint8

func (s signalSet) contains(signal model.Signal) bool { return s&(1<<signal) != 0 }

// judgedInstance is an instance while the rules that compare origins are applied.
type judgedInstance struct {
	*instance
	judgements            [model.SignalCount]*judgement // Of its origins without declarations.
	signals               signalSet
	firstTime, newestTime int64
	quietTime             time.Duration // The shortest of its origins.
	isOpen                bool          // One of its origins has not ended.
}

// judgeService returns, for each signal that the service has sent, the judgements of its origins in any order.
func (c clock) judgeService(instances []*instance) (result [model.SignalCount][]judgement) {
	var signals signalSet
	var capacities [model.SignalCount]int
	for _, member := range instances {
		var counts [model.SignalCount]int
		for _, declared := range member.declarations {
			counts[declared.signal]++
			if declared.carriesService {
				signals |= 1 << declared.signal
			}
		}
		for signal := range member.origins {
			if !member.origins[signal].IsZero() {
				counts[signal]++
				signals |= 1 << signal
			}
			capacities[signal] += max(counts[signal], 1)
		}
	}
	for _, signal := range model.Signals {
		if signals.contains(signal) {
			result[signal] = make([]judgement, 0, capacities[signal]) // The pointers to its elements stay valid.
		}
	}
	judged := make([]judgedInstance, len(instances))
	for index, member := range instances {
		judged[index] = c.judgeInstance(member, &result)
	}
	c.applyHosts(judged)
	applySuccessors(judged)
	for _, member := range judged {
		if !member.isOpen || c.getAge(member.firstTime) >= LatenessBound {
			continue
		}
		for _, signal := range model.Signals {
			if (signals &^ member.signals).contains(signal) {
				result[signal] = append(result[signal], judgement{
					instance: member.instance, expiryTime: math.MaxInt64,
					coveredTime: member.firstTime, newestTime: member.firstTime, state: stateUnlisted,
				})
			}
		}
	}
	return result
}

// judgeInstance appends a judgement for each origin of member to those elements of result that are not nil.
func (c clock) judgeInstance(member *instance, result *[model.SignalCount][]judgement) judgedInstance {
	judged := judgedInstance{instance: member, firstTime: math.MaxInt64, quietTime: math.MaxInt64}
	add := func(signal model.Signal, j judgement, firstTime int64) *judgement {
		judged.signals |= 1 << signal
		judged.firstTime, judged.newestTime = min(judged.firstTime, firstTime), max(judged.newestTime, j.newestTime)
		judged.isOpen = judged.isOpen || (j.state != stateRetired && j.state != stateEnding)
		j.instance = member
		result[signal] = append(result[signal], j)
		return &result[signal][len(result[signal])-1]
	}
	for index := range member.declarations {
		declared := &member.declarations[index]
		j := c.judgeDeclaration(declared)
		// A source has not ended with its old session, or with a stream that never had the service.
		if result[declared.signal] != nil &&
			(j.state != stateRetired || (declared.carriesService && !declared.isSuperseded)) {
			add(declared.signal, j, declared.firstTime)
		}
	}
	for _, signal := range model.Signals {
		if origin := &member.origins[signal]; !origin.IsZero() {
			judged.judgements[signal] = add(signal, c.judgeOrigin(signal, origin), origin.GetFirstTime())
			judged.quietTime = min(judged.quietTime, c.getQuietTime(origin))
		}
	}
	return judged
}

// getHost returns the name under which the instances of a service share their liveness.
func (i *instance) getHost() string { return cmp.Or(i.name[:i.hostLength], i.name) }

// hostState summarizes the origins of a service on one host.
type hostState struct {
	coveredTime int64 // The highest of any origin, without retirement.
	newestTime  int64 // Of any origin that does not end with staleness markers.
	staleTime   int64 // Of any origin that does.
	isLive      bool
	isDeclaring bool
}

func (h *hostState) add(j *judgement, isStale bool) {
	h.coveredTime = max(h.coveredTime, min(j.coveredTime, j.newestTime))
	h.isLive = h.isLive || j.state == stateCurrent || j.state == stateLagging
	if isStale {
		h.staleTime = max(h.staleTime, j.newestTime)
	} else {
		h.newestTime = max(h.newestTime, j.newestTime)
	}
}

// applyHosts lets an idle origin follow its host, and end with it.
func (c clock) applyHosts(judged []judgedInstance) {
	hosts := map[string]*hostState{} // Of the origins that are not current, or can be idle.
	for _, member := range judged {
		for signal, j := range member.judgements {
			if j != nil && (j.state != stateCurrent || c.getQuietTime(&member.origins[signal]) >= LatenessBound) {
				hosts[member.getHost()] = &hostState{}
				break
			}
		}
	}
	if len(hosts) == 0 {
		return
	}
	for _, member := range judged {
		if host := hosts[member.getHost()]; host != nil {
			for index := range member.declarations {
				host.isDeclaring = true
				host.add(new(c.judgeDeclaration(&member.declarations[index])), false)
			}
			for signal, j := range member.judgements {
				if j != nil {
					host.add(j, member.origins[signal].IsStale)
				}
			}
		}
	}
	for index := range judged {
		if host := hosts[judged[index].getHost()]; host != nil {
			c.applyHost(&judged[index], host)
		}
	}
}

func (c clock) applyHost(member *judgedInstance, host *hostState) {
	if host.staleTime > host.newestTime {
		member.end()
		return
	}
	for signal, j := range member.judgements {
		origin := &member.origins[signal]
		if origin.IsClosed && host.isDeclaring {
			j.state = stateUnlisted
		}
		if j == nil || j.state >= stateRetired || !c.isIdle(model.Signal(signal), origin, member.firstTime) {
			continue
		}
		j.coveredTime = max(j.coveredTime, min(host.coveredTime, c.Time-int64(LatenessBound)))
		if host.isLive {
			j.state, j.isRegular, j.expiryTime = stateIdle, false, math.MaxInt64
		} else {
			j.expiryTime = host.newestTime + int64(silenceHorizon)
		}
	}
}

func (i *judgedInstance) end() {
	i.isOpen = false
	for _, j := range i.judgements {
		if j != nil && j.state != stateUnlisted {
			j.end(i.quietTime)
		}
	}
}

// hasStopped reports whether the instance has ended, or is overdue and delivers nothing.
func (i *judgedInstance) hasStopped() bool {
	isOverdue := false
	for _, j := range i.judgements {
		if j != nil && !j.isQuiet {
			return !i.isOpen
		}
		isOverdue = isOverdue || (j != nil && (j.state == stateLagging || j.state == stateSilent))
	}
	return isOverdue || !i.isOpen
}

// applySuccessors ends each stopped instance that has a successor of its own: one with a common signal that started
// toward the end of the instance or later, and has outlived it.
func applySuccessors(judged []judgedInstance) {
	if !slices.ContainsFunc(judged, func(member judgedInstance) bool { return member.hasStopped() }) {
		return
	}
	members := make([]*judgedInstance, len(judged))
	for index := range judged {
		members[index] = &judged[index]
	}
	slices.SortFunc(members, func(a, b *judgedInstance) int {
		if a.newestTime != b.newestTime {
			return cmp.Compare(b.newestTime, a.newestTime)
		}
		return cmp.Compare(a.name, b.name)
	})
	var available []*judgedInstance // The preceding members that succeed none, by firstTime.
	for _, member := range members {
		if member.hasStopped() {
			minFirstTime := member.newestTime - min(int64(maxOverlap), (member.newestTime-member.firstTime)/2)
			for index := len(available) - 1; index >= 0 && available[index].firstTime > minFirstTime; index-- {
				if available[index].signals&member.signals != 0 {
					member.end()
					available = slices.Delete(available, index, index+1)
					break
				}
			}
		}
		index, _ := slices.BinarySearchFunc(
			available,
			member.firstTime+1,
			func(other *judgedInstance, firstTime int64) int {
				return cmp.Compare(other.firstTime, firstTime)
			},
		)
		available = slices.Insert(available, index, member)
	}
}
