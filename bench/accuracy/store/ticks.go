package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/model"
)

// publicationDelay is the assumed time from the seal of a tick's epoch to the first snapshot with its record.
const publicationDelay = 1500 * time.Millisecond

// listSealTimes returns the times at which a cluster starts the ticks whose records it publishes in the last duration.
func (i *Input) listSealTimes(duration time.Duration) (sealTimes []time.Time) {
	end := i.Now.Add(-publicationDelay)
	for sealNanos := end.Add(-duration).UnixNano(); ; sealTimes = append(sealTimes, time.Unix(0, sealNanos)) {
		if _, sealNanos = investigate.GetTick(sealNanos); sealNanos > end.UnixNano() {
			return sealTimes
		}
	}
}

// selectArrived returns i as it was at an earlier time.
func (i *Input) selectArrived(now time.Time) *Input {
	earlier := *i
	earlier.Now, earlier.Watermarks = now, map[Stream]time.Time{}
	earlier.Batches = slices.DeleteFunc(slices.Clone(i.Batches), func(batch Batch) bool {
		return batch.ArrivalTime.After(now)
	})
	for stream, watermark := range i.Watermarks {
		earlier.Watermarks[stream] = watermark.Add(now.Sub(i.Now))
	}
	return &earlier
}

// runLiveTick is RunAnalyzer for the last two ticks, each with the batches that had arrived by its seal.
func (m *Memory) runLiveTick(ctx context.Context) error {
	var record *analysis.Record
	sealTimes := m.input.listSealTimes(time.Minute)
	for _, sealTime := range sealTimes[len(sealTimes)-2:] {
		earlier, err := LoadMemory(m.input.selectArrived(sealTime))
		if err != nil {
			return err
		} else if err := earlier.preloadRollups(ctx); err != nil {
			return err
		}
		next, err := earlier.runTick(ctx, earlier.Snapshot, record)
		if record = cmp.Or(next, record); err != nil {
			return err
		}
	}
	m.setRecord(record)
	return m.preloadRollups(ctx)
}

func (m *Memory) preloadRollups(ctx context.Context) error {
	const maxHistory = 9 * 24 * time.Hour
	times := model.TimeRange{Start: m.input.Now.Add(-maxHistory).UnixNano(), End: m.input.Now.Add(time.Minute).UnixNano()}
	return m.Engine.Rollups.Preload(ctx, m.Snapshot, times)
}

// VisitTicks runs the ticks of the last duration, at least interval apart, and passes each record to visit. A tick can
// read all batches.
func (m *Memory) VisitTicks(ctx context.Context, duration, interval time.Duration, visit func(*analysis.Record)) error {
	if err := m.preloadRollups(ctx); err != nil {
		return err
	}
	var record *analysis.Record
	var nextTime time.Time
	for _, sealTime := range m.input.listSealTimes(duration) {
		if sealTime.Before(nextTime) {
			continue
		}
		nextTime = sealTime.Add(interval)
		snapshot := m.Snapshot
		snapshot.Epoch = new(*snapshot.Epoch)
		snapshot.Epoch.SealedAt = sealTime.UnixNano()
		next, err := m.runTick(ctx, snapshot, record)
		if err != nil {
			return err
		} else if next == nil {
			continue
		}
		record = next
		if visit(record); record.IsReviewDue() {
			content, err := m.Engine.SearchFleet(ctx, snapshot, record)
			if err != nil {
				return err
			} else if content != nil {
				record = analysis.NewRecord(content)
			}
		}
	}
	return nil
}
