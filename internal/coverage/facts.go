package coverage

import (
	"cmp"
	"encoding/binary"
	"iter"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// nameFacts is the latest facts about one name.
type nameFacts struct {
	times [progress.FactKindCount]int64 // Zero without a fact of that kind.
	// detail is the hash of the target that has stated progress.FactUnlisted. For progress.FactScraped, it is the mask of
	// the seconds with a scrape.
	detail uint64
}

// addFacts adds the facts of run to a view that no reader has yet.
func (v *partitionView) addFacts(run progress.Run) {
	for origin := range run.Origins() {
		fact, isFact := origin.GetFact()
		if !isFact {
			continue
		}
		var targetHash uint64
		if length := len(fact.Name) - progress.TargetHashBytes; fact.Kind == progress.FactUnlisted && length >= 0 {
			fact.Name, targetHash = fact.Name[:length], binary.LittleEndian.Uint64(fact.Name[length:])
		}
		key := xxh3.Hash(fact.Name)
		previous := v.facts.values[key]
		facts, order := previous, cmp.Compare(fact.Time, previous.times[fact.Kind])
		facts.times[fact.Kind] = max(fact.Time, previous.times[fact.Kind])
		if fact.Kind == progress.FactScraped {
			facts.detail |= origin.GetSecondsOfMinute()
		} else if fact.Kind == progress.FactUnlisted && cmp.Or(order, cmp.Compare(targetHash, facts.detail)) > 0 {
			facts.detail = targetHash
		}
		if facts != previous {
			v.facts.set(key, facts)
		}
	}
}

// getFactTimes returns the times of the facts about a name. An unlisted pod is observed to have ended if the same scrape has
// listed others.
func (v *partitionView) getFactTimes(key uint64) [progress.FactKindCount]int64 {
	facts := v.facts.values[key]
	times := facts.times
	if unlistedTime := times[progress.FactUnlisted]; unlistedTime > times[progress.FactObservedEnded] {
		scrapes := v.facts.values[xxh3.Hash(progress.FormatScrapeName(facts.detail, unlistedTime))]
		if scrapes.detail>>(unlistedTime/int64(time.Second)%60)&1 != 0 {
			times[progress.FactObservedEnded] = unlistedTime
		}
	}
	return times
}

// applyLaterFacts returns d without the end that a fact has stated, if source has run again since. A later fact can end it anew.
func (v *partitionView) applyLaterFacts(d declaration, source string) declaration {
	if !d.hasEndFact || d.isClosed || d.isSuperseded {
		return d
	}
	if times := v.facts.values[xxh3.HashString(source)].times; times[progress.FactRunning] > d.endTime {
		if d.endTime = times[progress.FactEnded]; d.endTime < times[progress.FactRunning] {
			d.endTime = 0
		}
	}
	return d
}

// findTargetEnd returns the time of the staleness marker of the target whose series alone describe member, or zero.
func (v *partitionView) findTargetEnd(member *instanceStatus) int64 {
	index := strings.LastIndexByte(member.name, '/')
	if member.signals != 1<<model.Metrics || index < member.hostLength {
		return 0
	}
	return v.facts.values[xxh3.HashString(member.name[index+1:])].times[progress.FactTargetEnded]
}

// instanceFacts is what the facts about all names of an instance state. Its times are Unix nanoseconds, or zero.
type instanceFacts struct {
	endTime       int64 // The latest time by which it had ended.
	targetEndTime int64 // See findTargetEnd. It ends the series, whether or not the instance runs on.
	// ranThrough is the time until which it can have run: endTime if that is stated, or else the last observation before it.
	ranThrough int64
	// runningTime is the latest time at which one of its names ran, without a later end of that name.
	runningTime     int64
	isStatedRunning bool      // It runs until a further fact.
	group           *activity // Of the service's instances with the name that has runningTime.
}

// getRunningTime returns the time up to which the instance is known to run, or zero if that is over LatenessBound ago.
func (f *instanceFacts) getRunningTime(now clock) int64 {
	switch {
	case f.runningTime <= f.endTime:
		return 0
	case f.isStatedRunning:
		return now.Time
	case now.getAge(f.runningTime) < LatenessBound:
		return f.runningTime
	default:
		return 0
	}
}

// hasEndFact reports whether a fact has ended the instance. A later record reverses that. So does a later fact that its name
// runs, until another instance of that name delivers.
func (i *instanceStatus) hasEndFact() bool {
	facts := &i.facts
	return facts.endTime != 0 && i.newestTime <= facts.endTime+int64(shard.MaxTimelyDelay) &&
		(facts.runningTime <= facts.endTime || facts.group.liveTime > max(i.activity.liveTime, facts.endTime))
}

// listNameHashes iterates over the hashes of the names by which a fact can select the instance: its own, its host's, and
// each part with a hyphen, which generated pod names and instance IDs have. Any later part can be a container of those.
func (i *instance) listNameHashes() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var storage [256]byte
		yieldPod := func(pod, laterParts string) bool {
			for container := range strings.SplitSeq(laterParts, "/") {
				if container != "" && !yield(xxh3.Hash(append(append(append(storage[:0], pod...), '/'), container...))) {
					return false
				}
			}
			return yield(xxh3.HashString(pod))
		}
		host := i.getHost()
		rest := i.name[len(host):]
		if !yieldPod(host, rest) || rest == "" || !yield(xxh3.HashString(i.name)) {
			return
		}
		for rest != "" {
			var part string
			if part, rest, _ = strings.Cut(rest, "/"); strings.Contains(part, "-") && !yieldPod(part, rest) {
				return
			}
		}
	}
}

// attachFacts sets the facts of each of members that has origins without declarations.
func (v *partitionView) attachFacts(members []instanceStatus) {
	if len(v.facts.values) == 0 {
		return
	}
	groups := map[uint64]*activity{}
	for index := range members {
		member := &members[index]
		if member.origins == nil {
			continue
		}
		facts, runningKey := &member.facts, uint64(0)
		facts.targetEndTime = v.findTargetEnd(member)
		for key := range member.listNameHashes() {
			times := v.getFactTimes(key)
			endTime, observedTime := max(times[progress.FactEnded], times[progress.FactObservedEnded]), times[progress.FactObserved]
			if endTime > facts.endTime {
				facts.endTime, facts.ranThrough = endTime, times[progress.FactEnded]
				if observedTime <= endTime {
					facts.ranThrough = max(facts.ranThrough, observedTime)
				}
			}
			runningTime := max(times[progress.FactRunning], observedTime)
			if runningTime != 0 && runningTime == endTime { // One scrape lists two pods of that name.
				runningTime++
			}
			if runningTime > max(endTime, facts.runningTime) {
				facts.runningTime, facts.isStatedRunning, runningKey = runningTime, times[progress.FactRunning] > endTime, key
			}
		}
		if facts.runningTime == 0 {
			continue
		}
		if groups[runningKey] == nil {
			groups[runningKey] = &activity{}
		}
		facts.group = groups[runningKey]
		facts.group.addActivity(&member.activity)
	}
}
