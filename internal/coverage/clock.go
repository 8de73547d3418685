package coverage

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// maxReportAge is the age of a shard's last report above which the shard is cut off.
const maxReportAge = 5 * time.Second

// clock is the moment at which origins are classified. Later batches never count as progress, because earlier ones of the
// same sender can be missing.
type clock struct {
	Time       int64         `cbor:"1,keyasint"`
	Tick       progress.Tick `cbor:"2,keyasint"`
	IsStalled  bool          `cbor:"3,keyasint,omitempty"` // A shard is cut off, or has just been.
	IsRefusing bool          `cbor:"4,keyasint,omitempty"` // A refused batch can be in backoff.
	// HasNodeOutage is that of the epoch.
	HasNodeOutage bool `cbor:"5,keyasint,omitempty"`
}

// epochClock is the moment up to which an epoch has every batch of every shard.
type epochClock struct {
	Reported clock `cbor:"1,keyasint"`
	// Silence is the clock of each signal for all that is inferred from silence. It stays at the start of the store's
	// own outage or refusals until senders have retried. Only declared watermarks hold beyond it.
	Silence [model.SignalCount]clock `cbor:"2,keyasint"`
}

func newClock(snapshot catalog.Snapshot) epochClock {
	return newClockAt(snapshot, slices.Min(snapshot.Epoch.ReportedAt))
}

func newClockAt(snapshot catalog.Snapshot, reportedAt int64) (result epochClock) {
	epoch := snapshot.Epoch
	age := time.Duration(max(epoch.SealedAt-reportedAt, 0))
	result.Reported = clock{
		Time: epoch.SealedAt - int64(age), Tick: progress.ToTick(epoch.LeaseTime - age),
		IsStalled: age > maxReportAge || epoch.IsRecovering(), HasNodeOutage: epoch.HasNodeOutage(),
	}
	for _, signal := range model.Signals {
		silence := result.Reported
		if refusals, exists := epoch.FindRefusals(snapshot.Tenant, signal); exists {
			silence.stopAt(epoch, refusals)
			silence.IsRefusing = true
			// A sender that is refused for longer has dropped its older requests.
			silence.Time = max(silence.Time, result.Reported.Time-int64(maxRetryAge))
			silence.Tick = max(silence.Tick, result.Reported.Tick-progress.ToTick(maxRetryAge))
		}
		if epoch.IsRecovering() {
			silence.stopAt(epoch, epoch.Outage)
		}
		result.Silence[signal] = silence
	}
	return result
}

func (c *clock) stopAt(epoch *catalog.Epoch, outage catalog.Outage) {
	c.Time, c.Tick = min(c.Time, epoch.GetStartTime(outage)), min(c.Tick, progress.ToTick(outage.Start))
}

func (c clock) getAge(timeNanos int64) time.Duration { return time.Duration(c.Time - timeNanos) }

func (c clock) getWallTime(tick progress.Tick) int64 { return c.Time - int64(c.Tick.Sub(tick)) }

// getClockLead returns the time by which timeNanos follows the delivery of the last batch, or zero unless that shows a clock
// that was ahead. Progress never decreases, so such a time hides that of the later batches.
func (c clock) getClockLead(timeNanos int64, delivery progress.Tick) time.Duration {
	if deliveryTime := c.getWallTime(delivery); delivery != 0 && timeNanos > deliveryTime+int64(shard.MaxTimelyDelay) {
		return time.Duration(timeNanos - deliveryTime)
	}
	return 0
}
