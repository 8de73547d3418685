package summary

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// LookbackNanos is the greatest time between two points of a cumulative stream from which an increase is computed.
// It covers a scrape interval of 5 minutes with jitter.
const LookbackNanos = int64(6 * time.Minute)

// Streams is the newest point of each cumulative stream of one service that a Combiner has seen.
type Streams struct {
	// HorizonNanos exceeds the time of every point of the service that Streams has not seen or has forgotten.
	HorizonNanos int64
	// Disorder has, by hour, a range with each point whose predecessor or successor may not be the one that a Combiner
	// has used. The cells of MetricTables from its start to LookbackNanos after its end can then be wrong.
	Disorder map[int64]model.TimeRange
	// Replicas has, by ID, the replicas of each stream with a replica label.
	Replicas map[uint64][]ReplicaState
	// CountsEachReplica selects the rule of release 0.4.0, in which a replica label is like any other.
	CountsEachReplica bool

	states     []streamState
	indexes    map[uint64]uint32 // Into states, by stream ID.
	generation uint32
}

// streamPoint is ordered by all its fields, so that points with equal times have a defined order too.
type streamPoint struct {
	timeNanos    int64
	observations int64
	value        float64
}

type streamState struct {
	streamPoint
	id         uint64
	generation uint32
	// nextIndex is the stream that followed this one in the last export. A process sends the same streams each time, so
	// it saves the lookup in Streams.indexes, which misses the processor's cache.
	nextIndex uint32
}

func compareStreamPoints(left, right streamPoint) int {
	if left.timeNanos != right.timeNanos {
		return cmp.Compare(left.timeNanos, right.timeNanos)
	}
	return cmp.Or(cmp.Compare(left.observations, right.observations), cmp.Compare(left.value, right.value))
}

// NewStreams returns the Streams of a service that has no points yet.
func NewStreams() *Streams { return &Streams{HorizonNanos: math.MinInt64} }

// CountStreams returns the number of streams that s remembers. One with replicas has the memory of three.
func (s *Streams) CountStreams() int { return len(s.states) + 2*len(s.Replicas) }

const encodedStreamBytes = 32

// EncodePoints returns the ID and the newest point of each stream.
func (s *Streams) EncodePoints() []byte {
	data := make([]byte, 0, encodedStreamBytes*len(s.states))
	for _, state := range s.states {
		for _, field := range [...]uint64{
			state.id, uint64(state.timeNanos), uint64(state.observations), math.Float64bits(state.value),
		} {
			data = binary.LittleEndian.AppendUint64(data, field)
		}
	}
	return data
}

// RestorePoints adds the streams of a result of EncodePoints to s, which must have none.
func (s *Streams) RestorePoints(data []byte) {
	for reader := wire.NewReader(data); len(reader.Remaining()) >= encodedStreamBytes; {
		id, timeNanos, observations := reader.ReadUint64(), int64(reader.ReadUint64()), int64(reader.ReadUint64())
		point := streamPoint{timeNanos, observations, math.Float64frombits(reader.ReadUint64())}
		s.addState(streamState{streamPoint: point, id: id})
	}
}

// findState returns the index of a stream, which it adds if necessary. previousIndex is the stream of the preceding
// point of the same export, or any number.
func (s *Streams) findState(streamID uint64, previousIndex uint32) uint32 {
	hasPrevious := int(previousIndex) < len(s.states)
	if hasPrevious && s.states[s.states[previousIndex].nextIndex].id == streamID {
		return s.states[previousIndex].nextIndex
	}
	index, exists := s.indexes[streamID]
	if !exists {
		index = s.addState(streamState{streamPoint: streamPoint{timeNanos: math.MinInt64}, id: streamID})
	}
	if hasPrevious {
		s.states[previousIndex].nextIndex = index
	}
	return index
}

func (s *Streams) addState(addedState streamState) uint32 {
	if s.indexes == nil {
		s.indexes = map[uint64]uint32{}
	}
	index := uint32(len(s.states))
	addedState.nextIndex = 0
	s.states, s.indexes[addedState.id] = append(s.states, addedState), index
	return index
}

// addPoint returns the predecessor of addedPoint in the stream with the given index, if it has one within
// LookbackNanos.
func (s *Streams) addPoint(index uint32, addedPoint streamPoint) (predecessor streamPoint, isKnown bool) {
	state := &s.states[index]
	predecessor = state.streamPoint
	isLate := compareStreamPoints(addedPoint, predecessor) < 0
	if isLate || max(addedPoint.timeNanos-LookbackNanos, predecessor.timeNanos) < s.HorizonNanos {
		s.addDisorder(addedPoint.timeNanos)
	}
	if !isLate {
		state.streamPoint, state.generation = addedPoint, s.generation
	}
	return predecessor, !isLate && predecessor.timeNanos >= addedPoint.timeNanos-LookbackNanos
}

func (s *Streams) addDisorder(timeNanos int64) {
	if s.Disorder == nil {
		s.Disorder = map[int64]model.TimeRange{}
	}
	hour := getCellNumber(timeNanos, HourNanos)
	s.Disorder[hour] = s.Disorder[hour].Union(model.TimeRange{Start: timeNanos, End: timeNanos + 1})
}

// HasDisorder reports whether a range of s.Disorder overlaps times.
func (s *Streams) HasDisorder(times model.TimeRange) bool {
	for _, disorderedTimes := range s.Disorder {
		if disorderedTimes.Overlaps(times) {
			return true
		}
	}
	return false
}

// ForgetIdleStreams forgets the streams that have had no point since the previous call and none from endNanos on.
func (s *Streams) ForgetIdleStreams(endNanos int64) {
	isIdle := func(state streamState) bool { return state.generation != s.generation && state.timeNanos < endNanos }
	if states := s.states; slices.ContainsFunc(states, isIdle) {
		s.states, s.indexes = nil, nil
		for _, state := range states {
			if isIdle(state) {
				s.HorizonNanos = max(s.HorizonNanos, state.timeNanos+1)
				for _, replica := range s.Replicas[state.id] {
					s.HorizonNanos = max(s.HorizonNanos, replica.NewestNanos+1)
				}
				delete(s.Replicas, state.id)
			} else {
				s.addState(state)
			}
		}
	}
	s.generation++
}
