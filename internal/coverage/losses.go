package coverage

import (
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxLostBacklog is the assumed maximum age of a lost record at its arrival. A loss can have arrival times, and a sender can
	// have been catching up after an outage.
	maxLostBacklog = time.Hour
	// maxLostLead bounds the time by which a lost record can follow its loss: ingest accepts clocks that are that far ahead.
	maxLostLead = time.Hour
)

// windowLoss relates a window to the periods in which a recovery or a restore has lost batches.
type windowLoss struct {
	// StartTime is the time from which any service can lack records of the window, or zero.
	StartTime int64 `cbor:"1,keyasint,omitempty"`
	// IsPossible is Assumptions.HasPossibleLoss.
	IsPossible bool `cbor:"2,keyasint,omitempty"`
	// PrecedingEnd is the end of the last period within maxLostLead before the window, or zero.
	PrecedingEnd int64 `cbor:"3,keyasint,omitempty"`
}

func (s *Service) findLoss(snapshot catalog.Snapshot, window model.TimeRange) (loss windowLoss) {
	for _, period := range s.options.Catalog.State().ListLosses(snapshot.Epoch, snapshot.Tenant) {
		if period.Start -= int64(maxLostBacklog); period.Overlaps(window) {
			return windowLoss{StartTime: max(period.Start, 1)}
		}
		loss.IsPossible = window.Start-int64(maxLostLead) < period.End
		if loss.IsPossible && period.End <= window.Start {
			loss.PrecedingEnd = period.End
		}
	}
	return loss
}

// applyLoss marks c as lost if the lost batches can have had records of window. Those of a sender whose clock is ahead follow
// their period by up to clockLead.
func (c *Coverage) applyLoss(loss windowLoss, window model.TimeRange, clockLead time.Duration) {
	c.HasPossibleLoss, c.IsEstimated = loss.IsPossible, c.IsEstimated || loss.IsPossible
	lossTime := loss.StartTime
	if loss.PrecedingEnd != 0 && time.Duration(window.Start-loss.PrecedingEnd) < clockLead {
		lossTime = loss.PrecedingEnd
	}
	if lossTime == 0 {
		return
	}
	c.Status = StatusLost
	for _, coveredTime := range [...]*int64{
		&c.CoveredThrough, &c.DeliveredThrough, &c.CoveredWithoutStops, &c.DeliveredWithoutStops, &c.CoveredByOwnOrigins,
	} {
		*coveredTime = min(*coveredTime, lossTime)
	}
}
