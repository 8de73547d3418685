package coverage

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// nameFacts is the facts about one name.
type nameFacts struct {
	times [progress.FactKindCount]int64 // Of the latest fact of each kind, or zero.
	// firstEndTime is that of the earliest progress.FactEnded, rounded down to a second.
	firstEndTime int64
	// detail is the hash of the target that has stated progress.FactUnlisted. For progress.FactScraped, it is the mask of
	// the seconds with a scrape.
	detail uint64
	// missedTime is that of the first scrape that lacked the pod, if scrapes had failed before it. Only getFacts sets it.
	missedTime int64
}

// anyNamespace has the facts of all namespaces, for the instances that state none. No progress.HashNamespace equals it.
const anyNamespace = math.MaxUint32

// getFactKey returns the key in partitionView.facts. Without a namespace, that is nameHash.
func getFactKey(nameHash uint64, namespace progress.Namespace) uint64 {
	return nameHash + uint64(namespace)
}

// addFacts adds the facts of run to a view that no reader has yet.
func (v *partitionView) addFacts(run progress.Run) {
	for origin := range run.Origins() {
		fact, isFact := origin.GetFact()
		if !isFact {
			continue
		}
		var added nameFacts
		added.times[fact.Kind] = fact.Time
		switch length := len(fact.Name) - progress.TargetHashBytes; {
		case fact.Kind == progress.FactEnded:
			added.firstEndTime = origin.GetFirstTime()
		case fact.Kind == progress.FactUnlisted && length >= 0:
			fact.Name, added.detail = fact.Name[:length], binary.LittleEndian.Uint64(fact.Name[length:])
		case fact.Kind == progress.FactScraped && length >= 0:
			v.joinFacts(binary.LittleEndian.Uint64(fact.Name), &added) // The last scrape of the target.
			added.detail = origin.GetSecondsOfMinute()
		}
		nameHash := xxh3.Hash(fact.Name)
		v.joinFacts(getFactKey(nameHash, fact.Namespace), &added)
		if fact.Namespace != 0 {
			v.joinFacts(getFactKey(nameHash, anyNamespace), &added)
		}
	}
}

func (v *partitionView) joinFacts(key uint64, added *nameFacts) {
	previous := v.facts.values[key]
	facts := previous
	if facts.join(added); facts != previous {
		v.facts.set(key, facts)
	}
}

func (f *nameFacts) join(other *nameFacts) {
	order := cmp.Compare(other.times[progress.FactUnlisted], f.times[progress.FactUnlisted])
	if other.times[progress.FactScraped] != 0 {
		f.detail |= other.detail
	} else if cmp.Or(order, cmp.Compare(other.detail, f.detail)) > 0 {
		f.detail = other.detail
	}
	for kind, timeNanos := range other.times {
		f.times[kind] = max(f.times[kind], timeNanos)
	}
	f.firstEndTime = min(cmp.Or(f.firstEndTime, other.firstEndTime), cmp.Or(other.firstEndTime, f.firstEndTime))
}

// getFacts returns the facts about a name for an instance of namespace. An unlisted pod is observed to have ended at the first
// scrape of its target that has listed only others.
func (v *partitionView) getFacts(nameHash uint64, namespace progress.Namespace) nameFacts {
	facts := v.facts.values[nameHash]
	if namespaced, exists := v.facts.values[getFactKey(nameHash, cmp.Or(namespace, anyNamespace))]; exists {
		facts.join(&namespaced)
	}
	unlistedTime := facts.times[progress.FactUnlisted]
	if unlistedTime <= facts.times[progress.FactObservedEnded] {
		return facts
	}
	lastScrapeTime, isObservedLater := v.facts.values[facts.detail].times[progress.FactScraped], facts.times[progress.FactObserved] > unlistedTime
	if isObservedLater {
		lastScrapeTime = unlistedTime
	}
	switch scrapeTime := v.findScrapeTime(facts.detail, unlistedTime, lastScrapeTime); {
	case scrapeTime == 0:
	case scrapeTime <= unlistedTime:
		facts.times[progress.FactObservedEnded] = unlistedTime
	case scrapeTime+int64(progress.ReorderBound) <= lastScrapeTime: // Until then, the request that lists the pod can follow.
		facts.times[progress.FactObservedEnded], facts.missedTime = scrapeTime, scrapeTime
	}
	return facts
}

// findScrapeTime returns the first second from that of startTime in which a target has listed pods, or zero. It searches
// through the minute of endTime.
func (v *partitionView) findScrapeTime(targetHash uint64, startTime, endTime int64) int64 {
	const second, minute = int64(time.Second), int64(time.Minute)
	for from := model.FloorTime(startTime, second); from <= endTime; from = model.FloorTime(from, minute) + minute {
		scrapes := v.facts.values[xxh3.Hash(progress.FormatScrapeName(targetHash, from))]
		if seconds := scrapes.detail >> (from % minute / second); seconds != 0 {
			return from + int64(bits.TrailingZeros64(seconds))*second
		}
	}
	return 0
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
	endTime int64 // The latest time by which it had ended.
	// endKey is the hash of the name that has endTime. firstEndTime is the earliest stated end of that name, or zero.
	endKey        uint64
	firstEndTime  int64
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
		namespace := member.getNamespace()
		for key := range member.listNameHashes() {
			named := v.getFacts(key, namespace)
			times := &named.times
			endTime, observedTime := max(times[progress.FactEnded], times[progress.FactObservedEnded]), times[progress.FactObserved]
			if endTime > facts.endTime {
				facts.endTime, facts.ranThrough = endTime, max(times[progress.FactEnded], named.missedTime)
				facts.endKey, facts.firstEndTime = key, named.firstEndTime
				if observedTime <= endTime {
					facts.ranThrough = max(facts.ranThrough, observedTime)
				}
			}
			runningTime := max(times[progress.FactRunning], observedTime)
			if runningTime != 0 && runningTime == endTime { // One scrape lists two pods of that name.
				runningTime++
			}
			if runningTime > max(endTime, facts.runningTime) {
				facts.runningTime, facts.isStatedRunning, runningKey = runningTime, times[progress.FactRunning] > endTime, getFactKey(key, namespace)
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
	applyEarlierEnds(members)
}

func (i *instance) getNamespace() (namespace progress.Namespace) {
	for signal := range i.origins {
		namespace = max(namespace, i.origins[signal].Namespace)
	}
	return namespace
}

// getFirstTime returns the time of the oldest record of the origins without declarations.
func (i *instance) getFirstTime() int64 {
	firstTime := int64(math.MaxInt64)
	for signal := range i.origins {
		if origin := &i.origins[signal]; !origin.IsZero() {
			firstTime = min(firstTime, origin.GetFirstTime())
		}
	}
	return firstTime
}

// applyEarlierEnds ends each instance whose name has been stated to end several times, and has passed to a later instance. Only
// the first and the last of those facts are stored, so the first record of the successor stands for any other.
func applyEarlierEnds(members []instanceStatus) {
	firstTimes := map[uint64][]int64{}
	for index := range members {
		if facts := &members[index].facts; facts.firstEndTime != 0 && facts.endTime-facts.firstEndTime > int64(time.Second) {
			firstTimes[facts.endKey] = append(firstTimes[facts.endKey], members[index].getFirstTime())
		}
	}
	for _, times := range firstTimes {
		slices.Sort(times)
	}
	for index := range members {
		member := &members[index]
		facts, times := &member.facts, firstTimes[member.facts.endKey]
		next, _ := slices.BinarySearch(times, max(member.newestTime+1, facts.firstEndTime))
		if next == len(times) || times[next] >= facts.endTime {
			continue
		}
		if facts.endTime = times[next]; member.newestTime <= facts.firstEndTime+int64(shard.MaxTimelyDelay) {
			facts.endTime = facts.firstEndTime
		}
		facts.ranThrough, facts.runningTime = min(facts.ranThrough, facts.endTime), 0
	}
}
