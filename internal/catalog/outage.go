package catalog

import "time"

const (
	// minOutageDuration separates an outage from a failover, after which senders retry within seconds.
	minOutageDuration = 10 * time.Second
	// OutageRecoveryTime is the time after an outage in which senders can still retry the batches that it refused.
	OutageRecoveryTime = 50 * time.Second
)

// Outage describes the last period in which some shard did not report. Its times are on the lease clock.
type Outage struct {
	Start time.Duration `cbor:"1,keyasint,omitempty"`
	End   time.Duration `cbor:"2,keyasint,omitempty"` // Zero if there was none.
	// AdvancedAt is when the oldest report last changed, or zero until every shard has reported.
	AdvancedAt time.Duration `cbor:"3,keyasint,omitempty"`
}

// IsRecovering reports whether e was sealed during an outage, or within OutageRecoveryTime after it.
func (e *Epoch) IsRecovering() bool {
	return e.Outage.End != 0 && e.LeaseTime-e.Outage.End <= OutageRecoveryTime
}

// trackOutage sets e.Outage, once e has its reports. previous is nil for the first epoch.
func (e *Epoch) trackOutage(previous *Epoch, hasOldestReportChanged bool) {
	if previous == nil {
		return
	}
	e.Outage = previous.Outage
	switch outage := &e.Outage; {
	case hasOldestReportChanged:
		outage.AdvancedAt = e.LeaseTime
	case outage.AdvancedAt != 0 && e.LeaseTime-outage.AdvancedAt > minOutageDuration:
		if !e.IsRecovering() {
			outage.Start = outage.AdvancedAt
		}
		outage.End = e.LeaseTime
	}
}
