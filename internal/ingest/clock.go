package ingest

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const clockTimeout, clockPollInterval = 3 * time.Second, 20 * time.Millisecond

// waitForClock returns nil once the cluster time is known, unless the batch names its source and declares its
// watermark. The coverage of any other depends on its receive time, and findFormerRoute needs the catalog.
// A restarted node can lead a shard before it reaches the catalog.
func (s *Service) waitForClock(ctx context.Context, metadata *shard.Metadata) error {
	if s.options.Clock.IsKnown() || (metadata.IsDeclared && !metadata.IsAnonymous) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	for !s.options.Clock.IsKnown() {
		if admission.Sleep(ctx, clockPollInterval) != nil {
			return errNoReplicatedClock
		}
	}
	return nil
}

// canDateRecords reports whether a record without a timestamp may get receiveTime: it is the cluster's time, and not
// past retention, as it is when most clocks have stepped far back.
func (s *Service) canDateRecords(stream *model.StreamKey, receiveTime int64, isClockKnown bool, retentionTime int64) bool {
	if !isClockKnown || receiveTime >= retentionTime {
		return isClockKnown
	}
	retention := s.getTenant(stream.Tenant).SignalRetention.ListPeriods()[stream.Signal]
	return retention <= 0 || retentionTime-receiveTime < int64(retention)
}

// hasExpired reports whether retention would delete all records of batch at once. They are valid only by clocks that
// have stepped far back.
func (s *Service) hasExpired(stream *model.StreamKey, batch *shard.Batch, retentionTime int64) bool {
	times := batch.GetTimes()
	return !times.IsEmpty() && times.End < retentionTime &&
		time.Duration(retentionTime-times.End) > s.options.Catalog.GetRetention().GetPeriods(stream.Tenant)[stream.Signal]
}
