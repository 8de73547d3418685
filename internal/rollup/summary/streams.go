package summary

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// LookbackNanos is the greatest time between two points of a cumulative stream from which an increase is computed.
// It covers a scrape interval of 5 minutes with jitter.
const LookbackNanos = int64(6 * time.Minute)

// Streams is the newest point of each cumulative stream of one service that a Combiner has seen.
type Streams struct {
	// HorizonNanos exceeds the time of every point of the service that Streams has not seen or has forgotten.
	HorizonNanos int64
	// Disorder grows to contain each point whose predecessor or successor may not be the one that a Combiner has used.
	// The cells of MetricTables from its start to LookbackNanos after its end can then be wrong.
	Disorder model.TimeRange

	newest     map[uint64]streamState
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
	generation uint32
}

func compareStreamPoints(left, right streamPoint) int {
	if left.timeNanos != right.timeNanos {
		return cmp.Compare(left.timeNanos, right.timeNanos)
	}
	return cmp.Or(cmp.Compare(left.observations, right.observations), cmp.Compare(left.value, right.value))
}

// NewStreams returns the Streams of a service that has no points yet.
func NewStreams() *Streams { return &Streams{HorizonNanos: math.MinInt64} }

// CountStreams returns the number of streams that s remembers.
func (s *Streams) CountStreams() int { return len(s.newest) }

// addPoint returns the predecessor of added, if it has one within LookbackNanos.
func (s *Streams) addPoint(streamID uint64, added streamPoint) (predecessor streamPoint, isKnown bool) {
	previous, found := s.newest[streamID]
	isLate := found && compareStreamPoints(added, previous.streamPoint) < 0
	if isLate || added.timeNanos-LookbackNanos < s.HorizonNanos && (!found || previous.timeNanos < s.HorizonNanos) {
		s.Disorder = s.Disorder.Union(model.TimeRange{Start: added.timeNanos, End: added.timeNanos + 1})
	}
	if isLate {
		return streamPoint{}, false
	}
	if s.newest == nil {
		s.newest = map[uint64]streamState{}
	}
	s.newest[streamID] = streamState{added, s.generation}
	return previous.streamPoint, found && previous.timeNanos >= added.timeNanos-LookbackNanos
}

// ForgetIdleStreams forgets the streams that have had no point since the previous call and none from endNanos on.
func (s *Streams) ForgetIdleStreams(endNanos int64) {
	for streamID, state := range s.newest {
		if state.generation != s.generation && state.timeNanos < endNanos {
			s.HorizonNanos = max(s.HorizonNanos, state.timeNanos+1)
			delete(s.newest, streamID)
		}
	}
	s.generation++
}
