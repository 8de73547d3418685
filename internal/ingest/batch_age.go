package ingest

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// minBackfillAge is how much older than their stream the records of a backfill are. A live sender can lag by any time,
// but its records follow its first batch.
const minBackfillAge = 5 * time.Minute

// batchAge is what a leader knows about the times of a batch before it decodes it.
type batchAge struct {
	isKnown, isBackfill bool
	age                 time.Duration // Of its watermark, or else of the newest record of its stream.
	lag                 time.Duration // age, without the time for which a sender without watermarks can have been idle.
}

func (a batchAge) isLive() bool { return a.isKnown && !a.isBackfill }

// estimateAge returns the age of a batch at now. getStream returns the state of its stream, or nil.
func estimateAge(metadata *shard.Metadata, now time.Time, getStream func() *shard.Stream) batchAge {
	watermarkAge := max(now.Sub(time.Unix(0, metadata.Watermark)), 0)
	if metadata.IsDeclared && watermarkAge <= minBackfillAge {
		return batchAge{isKnown: true, age: watermarkAge, lag: watermarkAge}
	}
	stream := getStream()
	isBackfill := func(timeNanos int64) bool { return stream == nil || timeNanos < stream.StartTime-int64(minBackfillAge) }
	switch {
	case metadata.IsDeclared:
		return batchAge{isKnown: true, isBackfill: isBackfill(metadata.Watermark), age: watermarkAge, lag: watermarkAge}
	case stream == nil || stream.NewestRecordTime == 0:
		return batchAge{}
	}
	newest := stream.NewestRecordTime
	return batchAge{
		isKnown: !stream.IsShared, isBackfill: isBackfill(newest), // A shared stream has the progress of its fastest sender.
		age: max(now.Sub(time.Unix(0, newest)), 0), lag: time.Duration(max(stream.ReceiveTime-newest, 0)),
	}
}

// getBatchAge returns the zero value for the batches that the store writes itself.
func (s *Service) getBatchAge(id model.ShardID, metadata *shard.Metadata) batchAge {
	if metadata.IsDerived || isInternal(metadata.Stream.Tenant) {
		return batchAge{}
	}
	return estimateAge(metadata, s.options.Clock.GetTime(), func() *shard.Stream {
		return s.options.Shards.FindStream(id, metadata.Stream)
	})
}
