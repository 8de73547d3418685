package coverage

import (
	"math"
	"time"
)

type originState uint8

// The states, in the order of the listing.
const (
	stateLagging     originState = iota // It is late, and its instance is known to run.
	stateUnaccounted                    // All signals of its instance have stopped, without a fact.
	stateCurrent                        // It is on time, or idle on a live host.
	stateEnded                          // A fact has ended it. Its last records can arrive for LatenessBound.
	stateUnlisted                       // Its instance has not sent this signal yet, or a declaring source has taken it over.
)

// originStatus is the effect of one origin on any window. Times are Unix nanoseconds.
type originStatus struct {
	instance    *instance
	coveredTime int64
	newestTime  int64 // Of its records, or its declared watermark.
	// dueTime is the time up to which its records would have arrived, had it sent any.
	dueTime int64
	// activeTime is that of its last delivery. If isOverdue, the next one was expected by expectedTime.
	activeTime, expectedTime int64
	// lateTime is the time from which it counts as late if its instance runs and nothing more arrives.
	lateTime int64
	// stopTime is the newest record time of an unaccounted origin's instance. endTime, if not zero, is the time by which
	// that instance had ended without a closing batch.
	stopTime, endTime int64
	// clockLead is the time by which its newest record followed its last delivery, if that exceeds shard.MaxTimelyDelay.
	clockLead time.Duration
	state     originState

	isDeclared bool
	isIdle     bool // The absence of records means that it has none, if its host is live.
	// isContinuous means that it has metrics, or has never paused.
	isContinuous bool
	isRegular    bool // See cadence.
	isOverdue    bool // It has paused for longer than its cadence explains.
	// isDelivering means that its last delivery is recent enough to show that its instance runs.
	isDelivering bool
	// isMeasured means that the signal of this unaccounted origin measures the traffic of its instance.
	isMeasured bool
	// isOrderAssumed means that coveredTime holds only if its backfill was sent in order.
	isOrderAssumed bool
	hasLateRecords bool // See Assumptions.HasLateRecords.
}

// getDeliveredTime returns the time before which the absence of a record of the origin is evidence.
func (s *originStatus) getDeliveredTime() int64 {
	switch {
	case s.state == stateCurrent:
		return max(s.newestTime, s.coveredTime, s.dueTime)
	case s.state != stateUnlisted:
		return max(s.newestTime, s.coveredTime)
	case s.isDeclared:
		return s.coveredTime
	default:
		return math.MaxInt64
	}
}

// isFinal reports whether the origin can add no further record.
func (s *originStatus) isFinal() bool { return s.coveredTime == math.MaxInt64 }

func (s *originStatus) isOpen() bool { return s.state != stateEnded && !s.isFinal() }

// markClosed records that the sender has stated that no record follows.
func (s *originStatus) markClosed() {
	s.state, s.coveredTime, s.isOrderAssumed = stateEnded, math.MaxInt64, false
}

// markIdle records that no record of the origin is expected.
func (s *originStatus) markIdle() {
	s.lateTime = 0
	s.state, s.dueTime, s.isOverdue = stateCurrent, math.MaxInt64, false
}

// markOverdue records that a delivery was expected within maxPause of the last one.
func (s *originStatus) markOverdue(state originState, maxPause time.Duration) {
	s.state, s.isOverdue, s.isDelivering, s.expectedTime = state, true, false, s.activeTime+int64(maxPause)
}
