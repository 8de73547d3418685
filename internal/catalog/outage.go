package catalog

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// minOutageDuration separates an outage from a failover, after which senders retry within seconds.
	minOutageDuration = 10 * time.Second
	// OutageRecoveryTime is the time after an outage in which senders can still retry the batches that it refused.
	OutageRecoveryTime = 50 * time.Second
)

// Outage describes a period in which the store refused batches. Its durations are readings of the lease clock.
type Outage struct {
	Start time.Duration `cbor:"1,keyasint,omitempty"`
	End   time.Duration `cbor:"2,keyasint,omitempty"` // Zero if there was none.
	// AdvancedAt is when the oldest report last changed, or zero until every shard has reported.
	AdvancedAt time.Duration `cbor:"3,keyasint,omitempty"`
	// StartTime is the wall time of Start, in Unix nanoseconds. It is zero before cluster version 4.
	StartTime int64 `cbor:"4,keyasint,omitempty"`
}

// IsRecovering reports whether e was sealed while a shard did not report or the catalog did not seal, or within
// OutageRecoveryTime after that.
func (e *Epoch) IsRecovering() bool { return e.isRecoveringFrom(e.Outage) }

func (e *Epoch) isRecoveringFrom(outage Outage) bool {
	return outage.End != 0 && e.LeaseTime-outage.End <= OutageRecoveryTime
}

// GetStartTime returns the wall time at which outage started. It is the lower of two readings, because the lease clock
// omits the time without a leader, and the wall time can have stepped back.
func (e *Epoch) GetStartTime(outage Outage) int64 {
	startTime := e.SealedAt - int64(e.LeaseTime-outage.Start)
	if outage.StartTime == 0 {
		return startTime
	}
	return min(startTime, outage.StartTime)
}

// trackOutage sets e.Outage, once e has its reports. previous is nil for the first epoch.
func (e *Epoch) trackOutage(previous *Epoch, hasOldestReportChanged bool) {
	if previous == nil {
		return
	}
	e.Outage = previous.Outage
	outage := &e.Outage
	isShardSilent := !hasOldestReportChanged && e.LeaseTime-outage.AdvancedAt > minOutageDuration
	hasSealGap := e.ClusterVersion >= model.Version040 && previous.getAge(e) > minOutageDuration
	if outage.AdvancedAt != 0 && (isShardSilent || hasSealGap) {
		isContinued := e.IsRecovering() || (hasSealGap && previous.IsRecovering())
		if !isContinued {
			outage.Start = outage.AdvancedAt
		}
		if !isContinued && e.ClusterVersion >= model.Version040 {
			outage.StartTime = slices.Min(previous.ReportedAt)
		}
		outage.End = e.LeaseTime
	}
	if hasOldestReportChanged {
		outage.AdvancedAt = e.LeaseTime
	}
}

// HasNodeOutage reports whether a sender can still be retrying batches that it has sent to a node that was down for over
// minOutageDuration. Such a node cannot report whose batches those are.
func (e *Epoch) HasNodeOutage() bool {
	return e.NodeOutage != nil && e.NodeOutage.End-e.NodeOutage.Start > minOutageDuration
}

// trackNodeOutage sets e.NodeOutage. previous is nil for the first epoch.
func (e *Epoch) trackNodeOutage(previous *Epoch, nodes map[model.NodeID]*Node) {
	if previous == nil || e.ClusterVersion < model.Version040 {
		return
	}
	if previous.HasNodeOutage() && e.isRecoveringFrom(*previous.NodeOutage) {
		e.NodeOutage = previous.NodeOutage
	}
	for _, node := range nodes {
		if node.Up {
			continue
		}
		outage := Outage{Start: previous.LeaseTime, End: e.LeaseTime, StartTime: previous.SealedAt}
		if e.NodeOutage != nil || previous.NodeOutage != nil && previous.NodeOutage.End == previous.LeaseTime {
			outage.Start, outage.StartTime = previous.NodeOutage.Start, previous.NodeOutage.StartTime
		}
		e.NodeOutage = &outage
		return
	}
}
