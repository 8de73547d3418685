package coverage

import (
	"iter"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// factTimes has, by progress.FactKind, the time of the latest fact about one name, or zero.
type factTimes [progress.FactKindCount]int64

// addFacts adds the facts of run to a view that no reader has yet.
func (v *partitionView) addFacts(run progress.Run) {
	for origin := range run.Origins() {
		if fact, isFact := origin.GetFact(); isFact {
			key := xxh3.Hash(fact.Name)
			if times := v.facts.values[key]; fact.Time > times[fact.Kind] {
				times[fact.Kind] = fact.Time
				v.facts.set(key, times)
			}
		}
	}
}

// instanceFacts is what the facts about all names of an instance state. Its times are Unix nanoseconds, or zero.
type instanceFacts struct {
	endTime int64 // The latest time by which it had ended.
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
		for key := range member.listNameHashes() {
			times := v.facts.values[key]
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
