package coverage

import (
	"cmp"
	"maps"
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
// be of any service, because an instance can have started on their host.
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

// joinPendingGroups returns one group for each period of streams, which are groups of one stream each.
func joinPendingGroups(streams []pendingGroup) []pendingGroup {
	type groupKey struct {
		delivery progress.Tick
		isOpen   bool
	}
	var minDelivery progress.Tick
	for _, stream := range streams {
		minDelivery = max(minDelivery, stream.delivery-progress.ToTick(pendingGroupHorizon))
	}
	groups, period := map[groupKey]pendingGroup{}, progress.ToTick(pendingGroupPeriod)
	for _, stream := range streams {
		stream.delivery = (max(stream.delivery, minDelivery) + period - 1) / period * period
		key := groupKey{stream.delivery, stream.isOpen()}
		if group, exists := groups[key]; exists {
			if comparePendingGroups(group, stream) < 0 {
				stream.source = group.source
			}
			stream.times = stream.times.Union(group.times)
		}
		groups[key] = stream
	}
	return slices.SortedFunc(maps.Values(groups), comparePendingGroups)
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

// encodedPendingTimes is the pendingTimes of a changeLog at a log index.
type encodedPendingTimes struct {
	index uint64
	data  []byte
}

// appendPendingTimes appends the change with the pendingTimes of the log at index. Only a spill removes sources, so a log
// without any has none to replace.
func (l *changeLog) appendPendingTimes(changes []byte, id model.ShardID, index uint64) []byte {
	if len(l.sources) == 0 {
		return changes
	}
	encoded := l.lastPendingTimes.Load() // Each partition requests the same index.
	if encoded == nil || encoded.index != index {
		encoded = &encodedPendingTimes{index, l.findPendingTimes(index).appendEncoded(nil)}
		l.lastPendingTimes.Store(encoded)
	}
	return append(wire.AppendUvarints(changes, changePendingTimes, uint64(id)), encoded.data...)
}

func (l *changeLog) findPendingTimes(index uint64) *pendingTimes {
	states, result := slices.Clone(l.tableStates), &pendingTimes{}
	for _, update := range l.updates[:l.countUpdatesThrough(index)] {
		states[update.source.stateOffset+update.position] = update.state
	}
	for _, owner := range l.sources {
		sessions := states[owner.stateOffset:][:len(owner.streams)]
		for position, stream := range owner.streams {
			if !stream.IsDeclared {
				continue
			}
			state := sessions[position].applySuccessors(sessions)
			if times, streams := state.getPendingTimes(), &result[state.signal]; !times.IsEmpty() {
				streams.addRange(times)
				streams.groups = append(streams.groups, pendingGroup{times, state.delivery, stream.Key.Source})
			}
		}
	}
	for signal := range result {
		streams := &result[signal]
		if excess := len(streams.ranges) - maxPendingRanges; excess > 0 {
			streams.ranges[excess].Start, streams.ranges = streams.ranges[0].Start, streams.ranges[excess:]
		}
		streams.groups = joinPendingGroups(streams.groups)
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
