package coverage

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// pendingTimes has, by signal, the record times that the named streams with watermarks can still deliver. Those records can
// be of any service, because an instance can have started on their host.
type pendingTimes [model.SignalCount][]model.TimeRange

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

// addRange keeps the ranges of signal sorted and disjoint.
func (p *pendingTimes) addRange(signal model.Signal, times model.TimeRange) {
	if times.IsEmpty() {
		return
	}
	ranges := p[signal]
	first := sort.Search(len(ranges), func(index int) bool { return ranges[index].End >= times.Start })
	end := first
	for ; end < len(ranges) && ranges[end].Start <= times.End; end++ {
		times = times.Union(ranges[end])
	}
	p[signal] = slices.Replace(ranges, first, end, times)
}

func (p *pendingTimes) appendEncoded(buffer []byte) []byte {
	for _, ranges := range p {
		buffer = wire.AppendUvarints(buffer, uint64(len(ranges)))
		for _, times := range ranges {
			buffer = wire.AppendUvarints(buffer, uint64(times.Start), uint64(times.End-times.Start))
		}
	}
	return buffer
}

func (p *pendingTimes) read(reader *wire.Reader) {
	for signal := range p {
		for range reader.ReadCount() {
			start := int64(reader.ReadUvarint())
			p[signal] = append(p[signal], model.TimeRange{Start: start, End: start + int64(reader.ReadUvarint())})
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
			if stream.IsDeclared {
				state := sessions[position].applySuccessors(sessions)
				result.addRange(state.signal, state.getPendingTimes())
			}
		}
	}
	for signal, ranges := range result {
		if excess := len(ranges) - maxPendingRanges; excess > 0 {
			ranges[excess].Start, result[signal] = ranges[0].Start, ranges[excess:]
		}
	}
	return result
}

// pendingLimit is the effect of the pendingTimes of all shards on every service, for one signal.
type pendingLimit struct {
	// coveredTime is the lowest pending time, but at most LatenessBound ago.
	coveredTime int64
	// estimatedRanges has the pending times that start before that bound.
	estimatedRanges []model.TimeRange
}

func (v *partitionView) computePendingLimits() *[model.SignalCount]pendingLimit {
	var joined pendingTimes
	for _, pending := range v.pendingByShard.values {
		for signal, ranges := range pending {
			for _, times := range ranges {
				joined.addRange(model.Signal(signal), times)
			}
		}
	}
	limits := new([model.SignalCount]pendingLimit)
	for signal, ranges := range joined {
		limit, boundTime := &limits[signal], v.clock.Silence[signal].Time-int64(LatenessBound)
		limit.coveredTime = math.MaxInt64
		if index := slices.IndexFunc(ranges, func(times model.TimeRange) bool { return times.End > boundTime }); index >= 0 {
			limit.coveredTime = max(ranges[index].Start, boundTime)
		}
		count, _ := slices.BinarySearchFunc(ranges, boundTime, func(times model.TimeRange, timeNanos int64) int {
			return cmp.Compare(times.Start, timeNanos)
		})
		limit.estimatedRanges = ranges[:count]
	}
	return limits
}
