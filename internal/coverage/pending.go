package coverage

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// pendingTimes has, by signal, the record times that the named streams with watermarks can still deliver. Those records can
// be of any service, because an instance can have started on their host. Its ranges also have those of undeclaredSenders.
type pendingTimes [model.SignalCount]pendingStreams

// pendingStreams describes the streams of one signal that have pending times.
type pendingStreams struct {
	ranges []model.TimeRange // Sorted and disjoint.
	groups []pendingGroup
}

// pendingGroup is the open streams, or the ended ones, whose last deliveries are in one pendingGroupPeriod. A shard does not
// have the clock of an epoch, so the reader decides which groups are silent.
type pendingGroup struct {
	times    model.TimeRange // The union of their pending times.
	delivery progress.Tick   // No last delivery is later.
	source   string          // Of the lowest watermark.
}

const (
	pendingGroupPeriod = 5 * time.Second
	// pendingGroupHorizon is the time before a shard's newest delivery beyond which groups are joined. They are then silent also
	// by a clock that refusals have stopped.
	pendingGroupHorizon = maxRetryAge + 2*LatenessBound
)

func (g *pendingGroup) isOpen() bool { return g.times.End == math.MaxInt64 }

func comparePendingGroups(a, b pendingGroup) int {
	if a.times.Start != b.times.Start {
		return cmp.Compare(a.times.Start, b.times.Start)
	}
	return strings.Compare(a.source, b.source)
}

// addStream joins the group of one stream to p. Deliveries before minDelivery share a group.
func (p *pendingStreams) addStream(stream pendingGroup, minDelivery progress.Tick) {
	p.addRange(stream.times)
	period := progress.ToTick(pendingGroupPeriod)
	stream.delivery = (max(stream.delivery, minDelivery) + period - 1) / period * period
	for index := range p.groups {
		if group := &p.groups[index]; group.delivery == stream.delivery && group.isOpen() == stream.isOpen() {
			if comparePendingGroups(stream, *group) < 0 {
				group.source = stream.source
			}
			group.times = group.times.Union(stream.times)
			return
		}
	}
	p.groups = append(p.groups, stream)
}

// getPendingTimes returns the times that d can still deliver for a service that it has not carried. An anonymous stream is
// that of one process.
func (d *declaration) getPendingTimes() model.TimeRange {
	switch {
	case d.isAnonymous || d.isClosed:
		return model.TimeRange{}
	case d.endTime != 0:
		return model.TimeRange{Start: d.watermark, End: d.endTime}
	case d.isSuperseded: // It has run beside its successors, and is unaccounted once it stops.
		return model.TimeRange{Start: d.watermark, End: d.watermark + int64(StopHorizon)}
	default:
		return model.TimeRange{Start: d.watermark, End: math.MaxInt64}
	}
}

// maxPendingRanges bounds the ranges of one signal that a shard reports. It joins the oldest.
const maxPendingRanges = 64

func (p *pendingStreams) addRange(times model.TimeRange) {
	ranges := p.ranges
	if last := len(ranges) - 1; last >= 0 && ranges[last].Start <= times.Start && times.End <= ranges[last].End {
		return
	}
	first := sort.Search(len(ranges), func(index int) bool { return ranges[index].End >= times.Start })
	end := first
	for ; end < len(ranges) && ranges[end].Start <= times.End; end++ {
		times = times.Union(ranges[end])
	}
	p.ranges = slices.Replace(ranges, first, end, times)
}

func (p *pendingTimes) appendEncoded(buffer []byte) []byte {
	appendRange := func(times model.TimeRange) []byte {
		return wire.AppendUvarints(buffer, uint64(times.Start), uint64(times.End-times.Start))
	}
	for _, streams := range p {
		buffer = wire.AppendUvarints(buffer, uint64(len(streams.ranges)))
		for _, times := range streams.ranges {
			buffer = appendRange(times)
		}
		buffer = wire.AppendUvarints(buffer, uint64(len(streams.groups)))
		for _, group := range streams.groups {
			buffer = wire.AppendBytes(wire.AppendUvarints(appendRange(group.times), uint64(group.delivery)), group.source)
		}
	}
	return buffer
}

func (p *pendingTimes) read(reader *wire.Reader) {
	readRange := func() model.TimeRange {
		start := int64(reader.ReadUvarint())
		return model.TimeRange{Start: start, End: start + int64(reader.ReadUvarint())}
	}
	for signal := range p {
		streams := &p[signal]
		for range reader.ReadCount() {
			streams.ranges = append(streams.ranges, readRange())
		}
		for range reader.ReadCount() {
			streams.groups = append(streams.groups, pendingGroup{readRange(), progress.Tick(reader.ReadUvarint()), string(reader.ReadBytes())})
		}
	}
}

// pendingKey selects the pendingTimes of a changeLog at a log index.
type pendingKey struct {
	index            uint64
	countsUndeclared bool // See partitionKey.
}

type encodedPendingTimes struct {
	key  pendingKey
	data []byte
}

// appendPendingTimes appends the change with the pendingTimes of the log at key. Only a spill removes streams, so a log
// without any has none to replace.
func (l *changeLog) appendPendingTimes(changes []byte, id model.ShardID, key pendingKey) []byte {
	if len(l.sources) == 0 && (!key.countsUndeclared || !l.hasTableStreams && len(l.undeclared.steps) == 0) {
		return changes
	}
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	position := slices.IndexFunc(l.recentPendingTimes[:], func(times encodedPendingTimes) bool {
		return times.key == key && times.data != nil
	})
	if position < 0 {
		copy(l.recentPendingTimes[1:], l.recentPendingTimes[:])
		position, l.recentPendingTimes[0] = 0, encodedPendingTimes{key, l.findPendingTimes(key).appendEncoded(nil)}
	}
	return append(wire.AppendUvarints(changes, changePendingTimes, uint64(id)), l.recentPendingTimes[position].data...)
}

// replayStates returns the states of all streams at index. The next call modifies them.
func (l *changeLog) replayStates(index uint64) []declaration {
	updateCount := l.countUpdatesThrough(index)
	if l.replayedStates == nil || updateCount < l.replayedCount {
		l.replayedStates, l.replayedCount = append(l.replayedStates[:0], l.tableStates...), 0
	}
	for ; l.replayedCount < updateCount; l.replayedCount++ {
		update := &l.updates[l.replayedCount]
		l.replayedStates[update.source.stateOffset+update.position] = update.state
	}
	return l.replayedStates
}

func (l *changeLog) findPendingTimes(key pendingKey) *pendingTimes {
	states, result := l.replayStates(key.index), &pendingTimes{}
	visitStreams := func(visit func(model.Signal, pendingGroup)) {
		for _, stream := range l.declaredStreams {
			state := &states[stream.stateIndex]
			if state.isSuperseded {
				state = new(state.applySuccessors(states[stream.source.stateOffset:][:len(stream.source.streams)]))
			}
			if times := state.getPendingTimes(); !times.IsEmpty() {
				visit(state.signal, pendingGroup{times, state.delivery, stream.sourceName})
			}
		}
	}
	var minDeliveries [model.SignalCount]progress.Tick
	visitStreams(func(signal model.Signal, stream pendingGroup) {
		minDeliveries[signal] = max(minDeliveries[signal], stream.delivery-progress.ToTick(pendingGroupHorizon))
	})
	visitStreams(func(signal model.Signal, stream pendingGroup) {
		result[signal].addStream(stream, minDeliveries[signal])
	})
	for signal := range result {
		streams := &result[signal]
		if times := l.undeclared.getPendingTimes(key.index, model.Signal(signal)); key.countsUndeclared && !times.IsEmpty() {
			streams.addRange(times)
		}
		if excess := len(streams.ranges) - maxPendingRanges; excess > 0 {
			streams.ranges[excess].Start, streams.ranges = streams.ranges[0].Start, streams.ranges[excess:]
		}
		slices.SortFunc(streams.groups, comparePendingGroups)
	}
	return result
}

// pendingLimit is the effect of the pendingTimes of all shards on every service, for one signal.
type pendingLimit struct {
	// coveredTime is the lowest pending time of the streams that have delivered within LatenessBound, but at most that long ago.
	coveredTime int64
	awaited     SourceProgress // The stream that sets coveredTime.
	// estimatedRanges has the pending times that start before coveredTime.
	estimatedRanges []model.TimeRange
	silentGroups    []pendingGroup // The open ones without a delivery within LatenessBound, by ascending watermark.
}

func (v *partitionView) computePendingLimits() *[model.SignalCount]pendingLimit {
	limits := new([model.SignalCount]pendingLimit)
	for signal := range limits {
		var joined pendingStreams
		for _, pending := range v.pendingByShard.values {
			for _, times := range pending[signal].ranges {
				joined.addRange(times)
			}
			joined.groups = append(joined.groups, pending[signal].groups...)
		}
		limits[signal] = joined.computeLimit(v.clock.Silence[signal])
	}
	return limits
}

func (p *pendingStreams) computeLimit(now clock) pendingLimit {
	limit, boundTime := pendingLimit{coveredTime: math.MaxInt64}, now.Time-int64(LatenessBound)
	slices.SortFunc(p.groups, comparePendingGroups)
	for _, group := range p.groups {
		switch isSilent := now.Tick.Sub(group.delivery) > LatenessBound; {
		case isSilent && group.isOpen():
			limit.silentGroups = append(limit.silentGroups, group)
		case !isSilent && group.times.End > boundTime && limit.coveredTime == math.MaxInt64:
			limit.coveredTime = max(group.times.Start, boundTime)
			limit.awaited = SourceProgress{Source: group.source, Host: group.source, Watermark: group.times.Start}
		}
	}
	count := sort.Search(len(p.ranges), func(index int) bool { return p.ranges[index].Start >= limit.coveredTime })
	limit.estimatedRanges = p.ranges[:count]
	return limit
}

// addPendingSources names the streams of limit that affect window, unless c lists them as origins of its service.
func (c *Coverage) addPendingSources(now clock, window model.TimeRange, limit *pendingLimit, origins originSet) {
	if limit.coveredTime < window.End {
		c.PendingFrom = limit.coveredTime
	}
	isListed := func(source string) bool {
		hasSource := func(origin SourceProgress) bool { return origin.Source == source }
		return slices.ContainsFunc(c.Lagging, hasSource) || slices.ContainsFunc(c.Unaccounted, hasSource) || slices.ContainsFunc(c.NotYetDue, hasSource)
	}
	if awaited := limit.awaited; awaited.Source != "" && awaited.Watermark < window.End && !isListed(awaited.Source) {
		if now.getAge(awaited.Watermark) > shard.MaxTimelyDelay {
			c.LateStream = awaited
		}
		if c.PendingFrom != 0 {
			c.LateSource = c.LateStream.Source
		}
		if origins == possibleOrigins && c.PendingFrom != 0 && c.PendingFrom == c.CoveredWithoutStops {
			c.NotYetDue = slices.Insert(c.NotYetDue[:min(len(c.NotYetDue), MaxListedOrigins-1)], 0, awaited)
		}
	}
	count := sort.Search(len(limit.silentGroups), func(index int) bool { return limit.silentGroups[index].times.Start >= window.End })
	if count > 0 && !isListed(limit.silentGroups[count-1].source) {
		c.SilentSource = limit.silentGroups[count-1].source
	}
}
